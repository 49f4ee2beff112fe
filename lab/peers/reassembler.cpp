#include "lab/peers/reassembler.hpp"

namespace pullwire::lab {

std::uint64_t Reassembler::skip_messages(const ChunkHeader& chunk) {
  if (complete_.find_absent(chunk.skipped_from) >= chunk.index) {
    return 0;
  }
  std::uint64_t discarded_bytes = 0;
  std::erase_if(partial_, [&](const auto& entry) {
    const auto& [index, partial] = entry;
    if (index < chunk.skipped_from || index >= chunk.index || complete_.contains(index)) {
      return false;
    }
    discarded_bytes += partial.received_bytes;
    reserved_bytes_ -= partial.message.size;
    return true;
  });
  complete_.insert({chunk.skipped_from, chunk.index});
  return discarded_bytes;
}

std::optional<std::span<std::byte>> Reassembler::locate_chunk(const ChunkHeader& chunk) {
  if (complete_.contains(chunk.index)) {
    return std::nullopt;
  }
  const auto [entry, is_new] = partial_.try_emplace(chunk.index);
  AssembledMessage& message = entry->second.message;
  if (is_new) {
    message = {chunk.index, chunk.message_size,
               std::make_unique_for_overwrite<std::byte[]>(chunk.message_size + chunk.saved_size),
               false, chunk.saved_size};
    reserved_bytes_ += message.size;
  } else if (message.size != chunk.message_size) {
    return std::nullopt;
  }
  message.is_resent |= chunk.is_resent != 0;
  return message.get_payload().subspan(chunk.offset, chunk.length);
}

std::uint64_t Reassembler::commit_chunk(const ChunkHeader& chunk) {
  PartialMessage& partial = partial_.at(chunk.index);
  const std::uint64_t new_bytes =
      partial.received.insert({chunk.offset, chunk.offset + chunk.length});
  partial.received_bytes += new_bytes;
  if (partial.received_bytes == partial.message.size) {
    complete_.insert_value(chunk.index);
  }
  last_committed_index_ = chunk.index;
  return new_bytes;
}

std::optional<AssembledMessage> Reassembler::pop_message() {
  const auto entry = is_ordered_ ? partial_.begin() : partial_.find(last_committed_index_);
  if (entry == partial_.end() ||
      complete_.find_absent(is_ordered_ ? 0 : entry->first) <= entry->first) {
    return std::nullopt;
  }
  reserved_bytes_ -= entry->second.message.size;
  return std::move(partial_.extract(entry).mapped().message);
}

void Reassembler::record_ack(const AckFrame& ack) {
  settled_.insert_value(ack.index);
  if (ack.is_rejected != 0) {
    rejected_.insert_value(ack.index);
  }
}

std::optional<AckFrame> Reassembler::find_ack(std::uint32_t index) const {
  if (!settled_.contains(index)) {
    return std::nullopt;
  }
  return AckFrame{index, rejected_.contains(index) ? 1U : 0U};
}

}  // namespace pullwire::lab
