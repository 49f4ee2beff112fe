#include "receive/partial_file_writers.hpp"

#include <algorithm>

namespace pullwire::tool {

bool PartialFileWriters::add_part(const Message& message, const IncomingPart& part) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  auto& writers = writers_[{message.sender_name(), part.partial_name}];
  // A writer that appears in the middle of the file may have begun it at any time.
  const Writer initial{.start_time = part.offset == 0 ? now : Instant::min()};
  Writer& writer = writers.try_emplace(message.id().stream_id, initial).first->second;
  writer.last_time = now;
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
  writers_.erase({message.sender_name(), part.partial_name});
}

void PartialFileWriters::remove_idle_writers(Duration age) {
  const std::lock_guard lock(mutex_);
  const Instant now = read_clock();
  for (auto& [key, writers] : writers_) {
    std::erase_if(writers, [&](const auto& entry) { return now - entry.second.last_time > age; });
  }
  std::erase_if(writers_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace pullwire::tool
