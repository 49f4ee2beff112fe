// The session's choice and encoding of the packets to send.
#include "sender/sender_session.hpp"

namespace pullwire {
namespace {

/// An upper bound on a data packet's wire bytes other than positions, with IPv6 and a status.
constexpr std::uint64_t kMaxPacketOverhead = 320;
constexpr std::uint64_t kMaxStatusSize = 170;
/// On a slow line every packet is a burst, and a status in each would cost 4% of the line.
constexpr std::uint64_t kStatusSpacingBytes = 12'000;
/// Flushing the queue at this size bounds its memory and keeps it in the cache.
constexpr std::size_t kMaxQueuedBytes = 256_KiB;
constexpr std::uint64_t kMaxListedPerPacket = 128;
constexpr Duration kListRepeatInterval = 1s;
/// A backlog up to this size may go ahead of other connections' bursts.
constexpr std::uint64_t kShortBacklog = 32_KiB;
constexpr Duration kAnnouncementMargin = 5ms;
constexpr Duration kAnnouncementLifetime = 100ms;

/// Includes the headers of full packets at the smallest MTU.
constexpr std::uint64_t estimate_wire_size(std::uint64_t position_count) {
  return position_count == 0 ? 0 : position_count + position_count / 16 + kMaxPacketOverhead;
}

/// Longer bursts mean fewer wake-ups, and a longer queue at the bottleneck.
Duration get_burst_time(Duration round_trip_time) {
  return std::clamp<Duration>(round_trip_time / 6, 1ms, 10ms);
}

}  // namespace

std::uint64_t SenderSession::get_sendable_end() const {
  return window_.is_open ? UINT64_MAX : queue_.get_position(window_.admitted_sequence);
}

std::uint64_t SenderSession::get_backlog() const {
  return estimate_wire_size(queue_.count_unsent(get_sendable_end()) + repairs_.get_queued_bytes());
}

std::uint64_t SenderSession::update_announcements(Instant now, Instant& deadline) {
  while (!announcements_.empty() &&
         now >= announcements_.front().due_time + kAnnouncementLifetime) {
    announcements_.pop_front();
  }
  // Asking one round trip ahead makes the grants arrive when the receiver expects them used.
  std::uint64_t bytes = 0;
  for (std::size_t index = 0; index < announcements_.size(); ++index) {
    const Instant request_time =
        announcements_[index].due_time - get_round_trip_time() - kAnnouncementMargin;
    if (request_time > now) {
      deadline = std::min(deadline, request_time);
      break;
    }
    bytes += estimate_wire_size(announcements_[index].size);
  }
  return bytes;
}

Instant SenderSession::get_poll_time() const {
  const SenderPath* path = paths_.get_control_path();
  if (path == nullptr || !queue_.has_stored_messages() ||
      std::ranges::any_of(paths_, [](const auto& candidate) {
        return candidate->is_usable() && candidate->has_unanswered_packet();
      })) {
    return kNever;
  }
  const Duration interval = std::max(
      kMinTimeout, get_round_trip_time() + path->get_delay_margin(paths_.get_reply_path()) +
                       2 * get_ack_delay());
  const Duration max_interval = std::max(kMaxPollInterval, 2 * window_.output_delay);
  return poll_base_time_ + std::min(max_interval, interval * (1U << std::min(poll_count_, 8U)));
}

bool SenderSession::is_waiting_list_due() const {
  if (window_.is_open) {
    return false;
  }
  const std::uint64_t first = std::max(window_.admitted_sequence, queue_.get_first_sequence());
  const std::uint64_t end = std::min(queue_.get_stored_sequence(), first + kMaxWaitingMessages);
  const std::uint64_t listed = std::max(first, listed_sequence_);
  // While the receiver still has a long list, new entries can wait and share a packet.
  return end > listed && end - listed >= std::min((listed - first) / 2, kMaxListedPerPacket);
}

Instant SenderSession::poll_transmit(Instant now, TransmitQueue& output) {
  const Duration ack_delay = get_ack_delay();
  for (const auto& path : paths_) {
    const bool was_usable = path->is_usable();
    path->run_timers(now, paths_.get_reply_path(), ack_delay);
    if (path->take_loss_flag() && was_usable) {
      is_status_due_ = true;
      listed_sequence_ = 0;
    }
  }
  paths_.select_paths();
  // While no path is usable the last rate stands, since the next grant is spent on a working one.
  if (const double rate = paths_.get_offered_rate(); rate != 0) {
    offered_rate_ = rate;
  }
  Instant deadline = kNever;
  announced_bytes_ = update_announcements(now, deadline);
  is_status_due_ |= credit_.forfeit_expired(now);
  is_status_due_ |=
      paths_.get_reply_path().get_index() != reported_reply_path_ && queue_.has_stored_messages();
  const bool is_poll_due = now >= get_poll_time();
  if (is_poll_due) {
    is_status_due_ = true;
    ++poll_count_;
  }
  // Probes in flight can postpone every poll, and they do not repeat a list that was ignored.
  if (is_poll_due || now >= list_repeat_time_) {
    listed_sequence_ = 0;
    list_repeat_time_ = now + kListRepeatInterval;
  }

  deadline = std::min(deadline, send_data(now, output));
  const std::uint64_t demand = get_backlog() + announced_bytes_;
  // The grant for an open request also tops up the standing credit.
  const std::uint64_t expected_limit =
      reported_demand_ + (reported_demand_ > window_.credit_limit ? window_.standing_credit : 0);
  if (demand > credit_.get_held() && credit_.get_spent() + demand > expected_limit) {
    // A lagging receiver would read several requests at once, and each adds to its load.
    const Instant request_time = status_time_ + get_receiver_lag();
    is_status_due_ |= now >= request_time;
    deadline = std::min(deadline, is_status_due_ ? kNever : request_time);
  }
  if (SenderPath* path = paths_.get_control_path()) {
    while (is_status_due_ || is_waiting_list_due()) {
      send_control_packet(now, *path, false, output);
    }
  }
  deadline = std::min(
      {deadline, send_probes(now, output), credit_.get_deadline(get_backlog()), get_poll_time()});
  for (const auto& path : paths_) {
    deadline = std::min(deadline, path->get_deadline(paths_.get_reply_path(), ack_delay));
  }
  return deadline;
}

Instant SenderSession::send_data(Instant now, TransmitQueue& output) {
  const std::uint64_t backlog = get_backlog();
  credit_.set_backlog(now, backlog);
  is_backlogged_ = backlog != 0;
  if (backlog == 0) {
    return kNever;
  }
  // On a congested link, later credit comes too slowly to need the slower paths.
  const std::uint64_t plan_bytes =
      window_.is_congested ? std::min(backlog, credit_.get_available()) : backlog;
  const Duration burst_time =
      get_burst_time(get_round_trip_time()) * (backlog <= kShortBacklog ? 3 : 1);
  Instant deadline = kNever;
  for (const PathShare& share : paths_.split_over_paths(now, plan_bytes)) {
    if (share.bytes == 0) {
      break;
    }
    SenderPath& path = *share.path;
    UplinkModel& uplink = path.get_uplink();
    const Duration round_trip_time = path.get_round_trip_time(paths_.get_reply_path());
    const std::uint64_t allowance = uplink.get_allowance(now, burst_time, round_trip_time);
    std::uint64_t sent_bytes = 0;
    while (sent_bytes < std::min(allowance, share.bytes)) {
      if (output.get_byte_count() >= kMaxQueuedBytes) {
        return now;
      }
      const std::uint32_t wire_size =
          send_data_packet(now, path, sent_bytes == 0 && is_status_useful(now), output);
      if (wire_size == 0) {
        is_backlogged_ = get_backlog() != 0;
        return kNever;
      }
      sent_bytes += wire_size;
    }
    if (sent_bytes < share.bytes) {
      uplink.mark_limited();
      deadline = std::min(deadline, uplink.get_next_send_time(burst_time, round_trip_time));
    }
  }
  is_backlogged_ = get_backlog() != 0;
  return is_backlogged_ ? std::max(deadline, now + 1us) : kNever;
}

bool SenderSession::is_status_useful(Instant now) const {
  const std::uint64_t spent = credit_.get_spent();
  return is_status_due_ || spent + get_backlog() > reported_demand_ ||
         spent >= reported_spent_ + kStatusSpacingBytes ||
         now >= status_time_ + std::min(get_round_trip_time(), kMaxPollInterval);
}

std::uint32_t SenderSession::send_data_packet(Instant now, SenderPath& path, bool with_status,
                                              TransmitQueue& output) {
  const std::uint64_t credit = credit_.get_available();
  const std::uint32_t header_size = path.get_route().remote.get_header_size();
  const std::uint64_t max_wire_size = std::min<std::uint64_t>(path.get_mtu(), credit);
  if (const std::uint32_t wire_size = send_repair_packet(now, path, max_wire_size, output)) {
    return wire_size;
  }
  const std::uint64_t backlog = get_backlog();
  // A short packet has no status, which is most of the overhead in `backlog`.
  if (backlog == 0 || credit + kMaxStatusSize <
                          std::min<std::uint64_t>(backlog, kBaseDatagramSize + kMaxStatusSize)) {
    return 0;
  }
  const RepairConditions conditions{get_round_trip_time(), path.get_loss_rate(), offered_rate_,
                                    window_.latency_target};
  PacketBuilder builder = start_packet(
      path, max_wire_size - header_size - (conditions.may_need_repair() ? kRepairHeaderExcess : 0),
      output);
  ByteWriter& writer = builder.get_writer();
  if (with_status && credit >= kBaseDatagramSize) {
    write_status(now, writer);
  }
  const std::span<std::byte> spend_frame = writer.claim_bytes(kSpendFrameSize);
  finished_sequences_.clear();
  const Interval positions =
      queue_.write_data_frames(writer, get_sendable_end(), finished_sequences_);
  PW_CHECK(positions.begin != positions.end);
  // While the receiver holds a backlog back, repair would only add to it.
  if (!finished_sequences_.empty() &&
      ((window_.is_open && !window_.is_congested) || queue_.count_unsent(UINT64_MAX) == 0)) {
    for (const std::uint64_t sequence : finished_sequences_) {
      repairs_.protect_message(now, queue_, sequence, conditions);
    }
  }
  return finish_charged_packet(now, path, builder, spend_frame, positions);
}

std::uint32_t SenderSession::send_repair_packet(Instant now, SenderPath& path, std::size_t max_size,
                                                TransmitQueue& output) {
  const std::size_t header_size = path.get_route().remote.get_header_size();
  // A frame that would have to wait for credit or a larger MTU is dropped.
  for (; const std::optional<DataFrame> frame = repairs_.peek_frame(queue_); repairs_.pop_frame()) {
    const std::size_t size = kPacketHeaderSize + kSpendFrameSize + get_header_size(*frame) +
                             frame->bytes.size() + kAuthenticationTagSize;
    if (header_size + size <= max_size) {
      PacketBuilder builder = start_packet(path, size, output);
      const std::span<std::byte> spend_frame = builder.get_writer().claim_bytes(kSpendFrameSize);
      write_frame(builder.get_writer(), *frame);
      repairs_.pop_frame();
      return finish_charged_packet(now, path, builder, spend_frame, {});
    }
  }
  return 0;
}

std::uint32_t SenderSession::finish_charged_packet(Instant now, SenderPath& path,
                                                   PacketBuilder& builder,
                                                   std::span<std::byte> spend_frame,
                                                   Interval positions) {
  const auto wire_size =
      static_cast<std::uint32_t>(builder.get_size() + path.get_route().remote.get_header_size());
  ByteWriter writer(spend_frame);
  write_frame(writer, FrameType::spend, static_cast<std::uint32_t>(path.add_spending(wire_size)));
  credit_.spend(wire_size);
  finish_packet(now, path, builder, positions);
  data_send_time_ = now;
  poll_count_ = 0;
  return wire_size;
}

Instant SenderSession::send_probes(Instant now, TransmitQueue& output) {
  const bool is_active =
      !is_presumed_reset_ && (queue_.has_stored_messages() || now < data_send_time_ + 1s);
  Instant deadline = kNever;
  for (const auto& path : paths_) {
    if (now >= path->get_probe_time(is_active, get_ack_delay())) {
      send_control_packet(now, *path, true, output);
    }
    deadline = std::min(deadline, path->get_probe_time(is_active, get_ack_delay()));
    if (!path->is_usable()) {
      continue;
    }
    MtuSearch& search = path->get_mtu_search();
    if (now >= search.get_probe_time()) {
      const Duration timeout = 3 * path->get_round_trip_time(paths_.get_reply_path()) + 20ms;
      if (const std::uint32_t size = search.start_probe(now, timeout); size != 0) {
        PacketBuilder builder =
            start_packet(*path, size - path->get_route().remote.get_header_size(), output);
        ByteWriter& writer = builder.get_writer();
        std::ranges::fill(writer.claim_bytes(writer.get_remaining()), std::byte{});
        finish_packet(now, *path, builder, {}, true);
      }
    }
    deadline = std::min(deadline, search.get_probe_time());
  }
  return deadline;
}

void SenderSession::send_control_packet(Instant now, SenderPath& path, bool is_probe,
                                        TransmitQueue& output) {
  PacketBuilder builder = start_packet(path, kBaseDatagramSize, output);
  ByteWriter& writer = builder.get_writer();
  if (is_probe) {
    writer.write_fixed(FrameType::ping);
    path.mark_probe_sent(now);
    if (const auto token = std::exchange(path.pending_challenge, std::nullopt)) {
      write_frame(writer, FrameType::path_response, *token);
    }
  }
  const bool was_status_due = is_status_due_;
  write_status(now, writer);
  if (is_probe) {
    // The path may be dead, so its status does not replace one that is due.
    is_status_due_ = was_status_due;
  } else if (is_waiting_list_due()) {
    write_waiting_list(writer);
  }
  finish_packet(now, path, builder, {});
}

void SenderSession::send_close(Instant now, const Error& error, TransmitQueue& output) {
  for (const auto& path : paths_) {
    if (!path->is_retired()) {
      PacketBuilder builder = start_packet(*path, kBaseDatagramSize, output);
      write_status(now, builder.get_writer());
      write_frame(builder.get_writer(), CloseFrame{.error = error});
      finish_packet(now, *path, builder, {});
    }
  }
}

void SenderSession::write_status(Instant now, ByteWriter& writer) {
  const std::uint64_t first_sequence = queue_.get_first_sequence();
  const StatusFrame status{.number = ++status_number_,
                           .timestamp = now - start_time_,
                           .spent = credit_.get_spent(),
                           .forfeited = credit_.get_forfeited(),
                           .backlog = get_backlog() + announced_bytes_,
                           .rate = static_cast<std::uint64_t>(offered_rate_),
                           .round_trip_time = get_round_trip_time(),
                           .reply_path = paths_.get_reply_path().get_index(),
                           .outcome_index = outcome_index_,
                           .completed_sequence = first_sequence,
                           .window_epoch = window_.window_epoch,
                           .oldest_age = first_sequence == queue_.get_next_sequence()
                                             ? Duration()
                                             : now - queue_.get_message(first_sequence).submit_time,
                           .limiter = get_limiter()};
  write_frame(writer, status);
  for (const auto& path : paths_) {
    if (const std::optional<WriteOffFrame> write_off = path->take_write_off()) {
      write_frame(writer, *write_off);
    }
  }
  status_time_ = now;
  reported_spent_ = status.spent;
  reported_demand_ = status.spent + status.backlog;
  reported_reply_path_ = status.reply_path;
  is_status_due_ = false;
}

void SenderSession::write_waiting_list(ByteWriter& writer) {
  const std::uint64_t first = std::max(window_.admitted_sequence, queue_.get_first_sequence());
  WaitingFrame frame{.first_sequence = std::max(first, listed_sequence_)};
  listed_sequence_ = std::min({queue_.get_stored_sequence(), first + kMaxWaitingMessages,
                               frame.first_sequence + kMaxListedPerPacket});
  for (std::uint64_t sequence = frame.first_sequence; sequence < listed_sequence_; ++sequence) {
    frame.sizes.push_back(queue_.get_message(sequence).size);
  }
  write_frame(writer, frame);
}

PacketBuilder SenderSession::start_packet(const SenderPath& path, std::size_t max_size,
                                          TransmitQueue& output) {
  return {output, max_size, id_, path.get_index(), path.get_next_packet_number()};
}

void SenderSession::finish_packet(Instant now, SenderPath& path, PacketBuilder& builder,
                                  Interval positions, bool is_mtu_probe) {
  builder.commit_packet(*peer_.protector, path.get_route(), is_mtu_probe);
  path.add_packet(
      now, positions,
      static_cast<std::uint32_t>(builder.get_size() + path.get_route().remote.get_header_size()),
      is_mtu_probe);
  if (path.is_usable() && !is_mtu_probe) {
    poll_base_time_ = now;
  }
  unanswered_time_ = std::min(unanswered_time_, now);
}

}  // namespace pullwire
