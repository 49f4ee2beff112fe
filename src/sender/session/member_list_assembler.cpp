#include "sender/session/member_list_assembler.hpp"

namespace pullwire {

void MemberListAssembler::handle_frame(const MemberListFrame& frame) {
  if (frame.transfer_number < transfer_number_) {
    return;
  }
  if (std::exchange(transfer_number_, frame.transfer_number) != frame.transfer_number) {
    received_size_ = 0;
    bytes_.clear();
  }
  is_ack_due_ = true;
  if (frame.offset != received_size_ || frame.bytes.empty()) {
    return;
  }
  bytes_.insert(bytes_.end(), frame.bytes.begin(), frame.bytes.end());
  received_size_ += static_cast<std::uint32_t>(frame.bytes.size());
  if (received_size_ == frame.list_size) {
    if (Result<MemberList> list = decode_member_list(std::exchange(bytes_, {}))) {
      list_ = std::move(*list);
    }
  }
}

MemberListAckFrame MemberListAssembler::take_ack(ConnectionId connection_id) {
  is_ack_due_ = false;
  return {connection_id, transfer_number_, received_size_};
}

}  // namespace pullwire
