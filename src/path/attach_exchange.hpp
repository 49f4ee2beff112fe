// One end of the transfer of an attach request and its reply over an open session.
#pragma once

#include <vector>

#include "wire/frames.hpp"

namespace pullwire {

/// Each frame carries the first unacknowledged fragment, so a transfer has one packet in flight and
/// needs no link credit. Nearly every payload fits one fragment.
class AttachExchange {
 public:
  static constexpr std::size_t kMaxFragmentSize = 900;

  explicit AttachExchange(ConnectionId connection_id) : connection_id_(connection_id) {}

  ConnectionId get_connection_id() const { return connection_id_; }
  /// `payload` is not empty.
  void set_outgoing_payload(std::vector<std::byte> payload);
  /// Returns whether `frame` acknowledged or carried anything new.
  bool handle_frame(const AttachFrame& frame);
  /// Returns the peer's payload once, when it is complete.
  std::optional<std::vector<std::byte>> take_incoming_payload();
  /// Returns 0 before the peer's first fragment.
  std::uint32_t get_incoming_size() const { return incoming_size_; }

  bool is_frame_due() const { return is_frame_due_; }
  void mark_frame_due() { is_frame_due_ = true; }
  /// Writes nothing if `writer` has no room for a payload byte.
  void write_fragment(ByteWriter& writer);

 private:
  ConnectionId connection_id_;
  std::vector<std::byte> outgoing_payload_;
  std::uint32_t acked_size_ = 0;
  std::vector<std::byte> incoming_payload_;
  std::uint32_t incoming_size_ = 0;
  std::uint32_t received_size_ = 0;
  bool is_frame_due_ = false;
};

}  // namespace pullwire
