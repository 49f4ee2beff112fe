#include "receive/sender_clocks.hpp"

#include <algorithm>
#include <thread>

#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr std::size_t kMaxStreamCount = 65'536;
constexpr Duration kReportTimeout = 1s;
constexpr Duration kReportPollInterval = 10ms;

Instant read_boot_time() {
  return read_clock() + read_suspended_time();
}

/// Returns how far the sender's clock is ahead, or 0, if it showed `send_time` `age` ago.
std::int64_t compute_offset(std::int64_t send_time, Duration age) {
  const std::int64_t time = (std::chrono::system_clock::now().time_since_epoch() - age) / 1ns;
  return send_time - std::clamp<std::int64_t>(time, 0, send_time);
}

}  // namespace

std::int64_t SenderClocks::convert_version_time(const StreamKey& stream,
                                                const SourceAttributes& source) {
  const std::optional<ClockSample> sample = obtain_sample(stream, source);
  if (!sample) {
    return 0;
  }
  return source.version_time -
         std::max(compute_offset(sample->send_time, read_boot_time() - sample->boot_time),
                  compute_offset(source.send_time, 0s));
}

std::optional<SenderClocks::ClockSample> SenderClocks::obtain_sample(
    const StreamKey& stream, const SourceAttributes& source) {
  std::unique_lock lock(mutex_);
  if (const auto entry = samples_.find(stream); entry != samples_.end()) {
    return entry->second;
  }
  lock.unlock();
  const Duration age = measure_max_age(stream);
  if (age == 0s) {
    return std::nullopt;
  }
  const ClockSample sample{source.send_time, read_boot_time() - age};
  lock.lock();
  if (samples_.size() >= kMaxStreamCount) {
    samples_.clear();
  }
  return samples_[stream] = sample;
}

Duration SenderClocks::measure_max_age(const StreamKey& stream) const {
  // The message is unconfirmed, so it has waited at most as long as the oldest such one of its
  // connection. It can arrive before the first report of that age.
  for (const Instant deadline = make_deadline(kReportTimeout);;) {
    const auto connections = list_connections_();
    const auto connection = std::ranges::find_if(connections, [&](const auto& item) {
      return item.peer_name == stream.first && item.stream_id == stream.second;
    });
    if (connection == connections.end()) {
      return 0s;
    }
    if (connection->oldest_queued_age > 0s || read_clock() >= deadline) {
      return connection->oldest_queued_age;
    }
    std::this_thread::sleep_for(kReportPollInterval);
  }
}

}  // namespace pullwire::tool
