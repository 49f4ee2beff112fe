#include "lab/peers/message_queue.hpp"

#include <algorithm>

namespace pullwire::lab {

bool MessageQueue::push_message(std::uint32_t index, const SharedPayload& payload,
                                std::uint32_t saved_size) {
  if (!has_room(payload.bytes.size())) {
    return false;
  }
  const Entry& entry =
      messages_.emplace_hint(messages_.end(), index, Entry{payload, saved_size})->second;
  unsent_.insert(get_priority(index, entry));
  total_bytes_ += entry.get_size();
  unsent_bytes_ += entry.get_size();
  return true;
}

bool MessageQueue::erase_message(std::uint32_t index) {
  const auto node = messages_.extract(index);
  if (!node) {
    return false;
  }
  unsent_.erase(get_priority(index, node.mapped()));
  total_bytes_ -= node.mapped().get_size();
  unsent_bytes_ -= node.mapped().get_remainder();
  return true;
}

void MessageQueue::rewind_messages() {
  for (auto& [index, entry] : messages_) {
    const bool was_unsent = unsent_.erase(get_priority(index, entry)) > 0 && entry.sent_bytes == 0;
    entry.is_resent |= !was_unsent;
    entry.sent_bytes = 0;
    unsent_.insert(get_priority(index, entry));
  }
  unsent_bytes_ = total_bytes_;
}

std::optional<ChunkHeader> MessageQueue::peek_chunk() const {
  if (unsent_.empty()) {
    return std::nullopt;
  }
  const std::uint32_t index = unsent_.begin()->second;
  const Entry& entry = messages_.at(index);
  return ChunkHeader{index, entry.get_size(), entry.sent_bytes,
                     std::min(entry.get_remainder(), kMaxChunkLength)};
}

void MessageQueue::pop_chunk() {
  auto node = unsent_.extract(unsent_.begin());
  const std::uint32_t index = node.value().second;
  Entry& entry = messages_.at(index);
  const std::uint32_t length = std::min(entry.get_remainder(), kMaxChunkLength);
  entry.sent_bytes += length;
  unsent_bytes_ -= length;
  if (entry.get_remainder() > 0) {
    node.value() = get_priority(index, entry);
    unsent_.insert(unsent_.begin(), std::move(node));
  }
}

ChunkHeader MessageQueue::complete_header(ChunkHeader chunk) const {
  const auto entry = messages_.find(chunk.index);
  chunk.skipped_from = entry == messages_.begin() ? 0 : std::prev(entry)->first + 1;
  chunk.is_resent = entry->second.is_resent ? 1 : 0;
  chunk.saved_size = entry->second.saved_size;
  return chunk;
}

std::span<const std::byte> MessageQueue::get_bytes(const ChunkHeader& chunk) const {
  return messages_.at(chunk.index).payload.bytes.subspan(chunk.offset, chunk.length);
}

std::uint64_t MessageQueue::get_backlog_bytes() const {
  return is_ordered_ || unsent_.empty() ? unsent_bytes_ : unsent_.begin()->first;
}

}  // namespace pullwire::lab
