#include "path/attach_exchange.hpp"

#include "handshake/handshake.hpp"

namespace pullwire {

void AttachExchange::set_outgoing_payload(std::vector<std::byte> payload) {
  PW_CHECK(!payload.empty() && outgoing_payload_.empty());
  outgoing_payload_ = std::move(payload);
  is_frame_due_ = true;
}

bool AttachExchange::handle_frame(const AttachFrame& frame) {
  const bool is_new_ack =
      frame.received_size > acked_size_ && frame.received_size <= outgoing_payload_.size();
  if (is_new_ack) {
    acked_size_ = frame.received_size;
    is_frame_due_ |= acked_size_ < outgoing_payload_.size();
  }
  if (incoming_size_ == 0 && frame.payload_size <= kMaxHandshakePayloadSize) {
    incoming_size_ = frame.payload_size;
  }
  // A repeated fragment may be longer than the one that arrived first.
  if (frame.payload_size != incoming_size_ || frame.offset > received_size_ ||
      frame.offset + frame.bytes.size() <= received_size_) {
    return is_new_ack;
  }
  const std::span<const std::byte> bytes = frame.bytes.subspan(received_size_ - frame.offset);
  incoming_payload_.insert(incoming_payload_.end(), bytes.begin(), bytes.end());
  received_size_ += static_cast<std::uint32_t>(bytes.size());
  is_frame_due_ |= received_size_ < incoming_size_;
  return true;
}

std::optional<std::vector<std::byte>> AttachExchange::take_incoming_payload() {
  if (incoming_size_ == 0 || incoming_payload_.size() != incoming_size_) {
    return std::nullopt;
  }
  return std::exchange(incoming_payload_, {});
}

void AttachExchange::write_fragment(ByteWriter& writer) {
  if (writer.get_remaining() <= kMaxAttachHeaderSize) {
    return;
  }
  const std::size_t size = std::min({outgoing_payload_.size() - acked_size_, kMaxFragmentSize,
                                     writer.get_remaining() - kMaxAttachHeaderSize});
  write_frame(writer, AttachFrame{connection_id_, received_size_,
                                  static_cast<std::uint32_t>(outgoing_payload_.size()), acked_size_,
                                  std::span(outgoing_payload_).subspan(acked_size_, size)});
  is_frame_due_ = false;
}

}  // namespace pullwire
