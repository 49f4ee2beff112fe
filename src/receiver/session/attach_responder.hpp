// The receiver's side of the attaches that arrive over one open session.
#pragma once

#include "path/attach_exchange.hpp"

namespace pullwire {

struct IncomingAttach {
  ConnectionId connection_id = 0;
  std::vector<std::byte> request;
};

/// Yields each connection id's request at most once, and holds a bounded number of bytes. It has no
/// retransmission timer: it answers each frame of the sender with one frame.
class AttachResponder {
 public:
  void handle_frame(Instant now, const AttachFrame& frame);
  std::optional<IncomingAttach> take_request();
  /// Does nothing if the sender has abandoned the attach.
  void set_reply(ConnectionId connection_id, std::vector<std::byte> reply);
  /// For an attach whose reply the sender has, or no longer expects.
  void remove_attach(ConnectionId connection_id);
  /// Removes the attaches that the sender has stopped polling.
  void remove_expired_attaches(Instant now);

  bool is_frame_due() const;
  /// Writes at most one frame.
  void write_due_frame(ByteWriter& writer);

 private:
  struct Entry {
    AttachExchange exchange;
    Instant receive_time;
  };

  Entry* find_entry(ConnectionId connection_id);
  bool can_start_attach(const AttachFrame& frame) const;

  std::vector<Entry> entries_;
  /// The handshake has used id 0.
  IntervalSet used_ids_ = [] {
    IntervalSet ids;
    ids.insert_value(0);
    return ids;
  }();
};

}  // namespace pullwire
