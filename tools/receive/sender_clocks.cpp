#include "receive/sender_clocks.hpp"

#include <algorithm>

#include "base/time.hpp"

namespace pullwire::tool {
namespace {

constexpr std::size_t kMaxStreamCount = 65'536;

/// Returns how far the sender's clock is ahead, or 0, if `source` was made `age` ago.
std::int64_t compute_offset(const SourceAttributes& source, Duration age) {
  const std::int64_t time = (std::chrono::system_clock::now().time_since_epoch() - age) / 1ns;
  return source.send_time - std::clamp<std::int64_t>(time, 0, source.send_time);
}

}  // namespace

std::int64_t SenderClocks::convert_version_time(const Message& message,
                                                const SourceAttributes& source) {
  const std::lock_guard lock(mutex_);
  const std::pair key(message.sender_name(), message.id().stream_id);
  if (const auto entry = offsets_.find(key); entry != offsets_.end()) {
    return source.version_time - std::max(entry->second, compute_offset(source, 0s));
  }
  // The message is unconfirmed, so it has waited at most as long as the oldest such one.
  Duration age{};
  for (const ConnectionStatistics& connection : receiver_.get_statistics(true).connections) {
    if (connection.peer_name == message.sender_name()) {
      age = std::max(age, connection.oldest_queued_age);
    }
  }
  if (offsets_.size() >= kMaxStreamCount) {
    offsets_.clear();
  }
  return source.version_time - (offsets_[key] = compute_offset(source, age));
}

}  // namespace pullwire::tool
