#include "receive/partial_file_writers.hpp"

#include <algorithm>

namespace pullwire::tool {

bool PartialFileWriters::add_part(const Message& message, const IncomingPart& part) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  const FileKey key(message.sender_name(), part.partial_name);
  auto& writers = writers_[key];
  // A writer that appears in the middle of the file may have begun it at any time.
  const Writer initial{.start_time = part.offset == 0 ? now : Instant::min()};
  Writer& writer = writers.try_emplace(message.id().stream_id, initial).first->second;
  writer.last_time = now;
  if (part.is_abort) {
    StreamId aborted_stream_id;
    std::copy_n(part.digest.begin(), aborted_stream_id.bytes.size(),
                aborted_stream_id.bytes.begin());
    if (aborted_stream_id != message.id().stream_id) {
      writers.erase(aborted_stream_id);
    }
    // A sender of an earlier release does not state whose attempt it aborts.
    if (writers.size() > 1 && (part.offset != 0 || aborted_stream_id != StreamId())) {
      abort_times_.try_emplace(key, now);
      return true;
    }
  }
  // A part that a full disk refuses is retried even if its sender is dead.
  if (!part.is_retry || part.is_last) {
    abort_times_.erase(key);
  }
  return std::ranges::any_of(writers, [&](const auto& other) {
    return &other.second != &writer && other.second.last_time > writer.start_time;
  });
}

void PartialFileWriters::remove_writer(const Message& message, const IncomingPart& part) {
  const std::lock_guard lock(mutex_);
  writers_[{message.sender_name(), part.partial_name}].erase(message.id().stream_id);
}

void PartialFileWriters::remove_all_writers(const Message& message, const IncomingPart& part) {
  const std::lock_guard lock(mutex_);
  const FileKey key(message.sender_name(), part.partial_name);
  writers_.erase(key);
  abort_times_.erase(key);
}

void PartialFileWriters::remove_idle_writers(Duration age) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  for (auto& [key, writers] : writers_) {
    std::erase_if(writers, [&](const auto& entry) { return now - entry.second.last_time > age; });
  }
  std::erase_if(writers_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(abort_times_, [&](const auto& entry) { return !writers_.contains(entry.first); });
}

void PartialFileWriters::remove_aborted_files(
    Duration timeout,
    const std::function<void(const std::string&, const std::string&)>& remove_file) {
  // The lock keeps a new part from being written to a file that is being deleted.
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  std::erase_if(abort_times_, [&](const auto& entry) {
    const auto& [key, abort_time] = entry;
    if (now - abort_time < timeout) {
      return false;
    }
    remove_file(key.first, key.second);
    writers_.erase(key);
    return true;
  });
}

}  // namespace pullwire::tool
