#include "sender/session/session_writer.hpp"

#include <cmath>

namespace pullwire {
namespace {

/// See StatusFrame::path_keep_alive_delay. `path` may be null.
Duration get_keep_alive_delay(const SenderPath* path) {
  const Duration interval = path != nullptr ? path->get_keep_alive().get_interval() : Duration();
  return std::chrono::ceil<std::chrono::seconds>(
      std::max(interval - kKeepAliveInterval, Duration()));
}

}  // namespace

PacketBuilder SessionWriter::start_packet(const SenderPath& path, std::size_t max_size,
                                          TransmitQueue& output) const {
  return {output, max_size, id_, path.get_index(), path.get_next_packet_number()};
}

void SessionWriter::finish_packet(Instant now, SenderPath& path, PacketBuilder& builder,
                                  SentPacket packet) {
  if (packet.is_unscheduled) {
    builder.mark_unscheduled();
  }
  ack_verifiers_[path.get_index()].add_packet(
      builder.commit_packet(protector_, path.get_route(), packet.is_mtu_probe));
  packet.send_time = now;
  packet.wire_size =
      static_cast<std::uint32_t>(builder.get_size() + path.get_route().get_header_size());
  path.add_packet(packet,
                  path.get_ack_timeout(state_.paths.get_reply_path(), state_.get_ack_delay()));
  if (path.is_usable() && !packet.is_mtu_probe) {
    send_time_ = now;
  }
  // A working path may have its next keep-alive long after the probes of a dead one.
  if (path.is_usable() || state_.paths.get_control_path() == nullptr) {
    unanswered_time_ = std::min(unanswered_time_, now);
  }
}

void SessionWriter::write_status(Instant now, const SenderPath& path, ByteWriter& writer,
                                 bool is_probe) {
  const PathSet& paths = state_.paths;
  const Instant answer_time =
      std::min(now, unanswered_time_) + paths.get_round_trip_time() + state_.get_ack_delay();
  lease_time_ = std::max(lease_time_, std::min(now, answer_time));
  status_ = {.number = status_.number + 1,
             .timestamp = now - start_time_,
             .spent = state_.credit.get_spent(),
             .forfeited = state_.credit.get_forfeited(),
             .backlog = state_.get_demand(),
             .rate = static_cast<std::uint64_t>(std::ceil(paths.get_offered_rate())),
             .round_trip_time = paths.get_round_trip_time(),
             .reply_path = paths.get_reply_path().get_index(),
             .unsent_age = state_.connections.get_unsent_age(now),
             .unscheduled_target = state_.unscheduled.get_target(),
             .overdue_time = now - lease_time_,
             .path_keep_alive_delay = get_keep_alive_delay(&path),
             .session_keep_alive_delay = get_keep_alive_delay(paths.get_control_path())};
  // The roles of the paths change only after the first packet of a message.
  if (status_.session_keep_alive_delay != Duration() && state_.connections.is_waiting()) {
    status_.session_keep_alive_delay = {};
  }
  for (const auto& other : paths) {
    status_.burst_counts.exposed += other->get_exposure().get_counts().exposed;
    status_.burst_counts.displaced += other->get_exposure().get_counts().displaced;
  }
  if (status_.number == 1) {
    write_grease_frame(writer, state_.context.random.draw_value<std::uint32_t>());
  }
  write_frame(writer, status_);
  state_.connections.write_statuses(now, writer, state_.get_limiter(),
                                    is_status_due_ || is_repeat_due_);
  for (const auto& other : paths) {
    if (const std::optional<WriteOffFrame> write_off = other->take_write_off()) {
      write_frame(writer, *write_off);
    }
  }
  is_status_due_ &= is_probe;
  is_repeat_due_ &= is_probe;
}

}  // namespace pullwire
