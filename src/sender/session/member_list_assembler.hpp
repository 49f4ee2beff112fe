// Reassembles the member lists that a receiver sends to one attached connection.
#pragma once

#include "wire/frames.hpp"
#include "wire/member_list.hpp"

namespace pullwire {

class MemberListAssembler {
 public:
  /// Ignores the fragments of a transfer that a later one has replaced.
  void handle_frame(const MemberListFrame& frame);
  /// Returns the latest complete list once. A malformed one is dropped.
  std::optional<MemberList> take_list() { return std::exchange(list_, std::nullopt); }

  bool is_ack_due() const { return is_ack_due_; }
  MemberListAckFrame take_ack(ConnectionId connection_id);

 private:
  std::uint64_t transfer_number_ = 0;
  std::uint32_t received_size_ = 0;
  /// Emptied when the transfer is complete.
  std::vector<std::byte> bytes_;
  std::optional<MemberList> list_;
  bool is_ack_due_ = false;
};

}  // namespace pullwire
