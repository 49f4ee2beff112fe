#include "lab/peers/reassembler.hpp"

namespace pullwire::lab {

std::optional<std::span<std::byte>> Reassembler::locate_chunk(const ChunkHeader& chunk) {
  if (complete_.contains(chunk.index)) {
    return std::nullopt;
  }
  const auto [entry, is_new] = partial_.try_emplace(chunk.index);
  AssembledMessage& message = entry->second.message;
  if (is_new) {
    message = {chunk.index, chunk.message_size,
               std::make_unique_for_overwrite<std::byte[]>(chunk.message_size)};
  } else if (message.size != chunk.message_size) {
    return std::nullopt;
  }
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
  const std::uint32_t index = is_ordered_ ? next_index_ : last_committed_index_;
  if (!complete_.contains(index)) {
    return std::nullopt;
  }
  auto node = partial_.extract(index);
  if (!node) {
    return std::nullopt;
  }
  ++next_index_;
  return std::move(node.mapped().message);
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
