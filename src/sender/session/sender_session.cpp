#include "sender/session/sender_session.hpp"

namespace pullwire {
namespace {

constexpr Duration kMaxReceiverLag = 50ms;
constexpr Duration kCreditLifetime = 50ms;
constexpr Duration kMaxSpendingTime = 500ms;
/// A path that remembers a long delay takes many seconds for each timeout. No answer takes longer
/// than this many intervals.
constexpr Duration kSilenceInterval = 1s;
constexpr std::int64_t kMaxSilentIntervalCount = kMaxRoundTripTime / kSilenceInterval;

}  // namespace

SenderSession::SenderSession(Instant now, SenderContext& context, CompletedHandshake handshake,
                             const SessionParameters& parameters)
    : context_(context),
      id_(parameters.session_id),
      peer_(std::move(handshake.peer)),
      start_time_(now),
      receive_time_(now),
      ack_time_(now),
      keep_alive_time_(now + kKeepAliveInterval),
      state_(context, peer_.route,
             std::clamp<Duration>(handshake.round_trip_time, 100us, kMaxRoundTripTime),
             parameters.first_window),
      writer_(now, id_, *peer_.protector, state_),
      data_(state_, writer_),
      control_(now, state_, writer_) {
  context.session_start_time = now;
}

Instant SenderSession::get_silence_start() const {
  // Counting timeouts keeps a pause of the sender itself from looking like silence.
  const bool have_all_failed = std::ranges::all_of(state_.paths, [](const auto& path) {
    return path->is_retired() || path->get_timeout_count() > kTimeoutsOfOutage;
  });
  return have_all_failed || silent_interval_count_ > kMaxSilentIntervalCount
             ? std::min(writer_.get_unanswered_time(), keep_alive_time_)
             : kNever;
}

Instant SenderSession::count_silent_intervals(Instant now) {
  if (writer_.get_unanswered_time() == kNever || silent_interval_count_ > kMaxSilentIntervalCount) {
    return kNever;
  }
  const Duration interval =
      std::max(kSilenceInterval, state_.window.control_interval + state_.get_ack_delay());
  const Instant end_time = std::max(writer_.get_unanswered_time(), silence_count_time_) + interval;
  if (now < end_time) {
    return end_time;
  }
  ++silent_interval_count_;
  return silence_count_time_ = now;
}

void SenderSession::handle_duplicate(const Datagram& datagram, const PacketHeader& header) {
  using Duplicate = ReceivedPackets::Duplicate;
  const Duplicate duplicate =
      received_packets_.open_duplicate(*peer_.protector, header, datagram.bytes);
  ReceiverPacket& packet = context_.packet;
  // A packet cannot acknowledge one that was sent after its successor had arrived.
  if (duplicate == Duplicate::reused_number ||
      (duplicate == Duplicate::old_number &&
       parse_packet(get_packet_body(datagram.bytes), packet) &&
       std::ranges::any_of(packet.acks, [&](const AckFrame& ack) {
         return ack.ranges[0].end > sent_ends_[ack.path_index];
       }))) {
    reverted_end_ = RevertedEnd::receiver;
  }
}

bool SenderSession::proves_own_revert(const ReceiverPacket& packet) {
  return (packet.window && packet.window->is_sender_reverted) ||
         std::ranges::any_of(packet.acks,
                             [this](const AckFrame& ack) { return !writer_.verify_ack(ack); });
}

const ReceiverPacket* SenderSession::handle_datagram(Instant now, const Datagram& datagram) {
  const PacketHeader header = read_packet_header(datagram.bytes);
  SenderPath* arrival_path = state_.paths.find_path(header.path_index);
  ReceiverPacket& packet = context_.packet;
  const auto arrival = arrival_path == nullptr ? std::nullopt
                                               : received_packets_.open_packet(
                                                     *peer_.protector, header, datagram.bytes);
  if (!arrival && arrival_path != nullptr && received_packets_.is_duplicate(header)) {
    handle_duplicate(datagram, header);
  }
  if (!arrival || !parse_packet(get_packet_body(datagram.bytes), packet)) {
    return nullptr;
  }
  if (proves_own_revert(packet)) {
    reverted_end_ = RevertedEnd::sender;
    return nullptr;
  }
  for (const auto& path : state_.paths) {
    sent_ends_[path->get_index()] = path->get_next_packet_number();
  }
  receive_time_ = now;
  ack_time_ = packet.acks.empty() ? ack_time_ : now;
  keep_alive_time_ = now + kKeepAliveInterval + writer_.get_last_status().session_keep_alive_delay;
  arrival_path->get_keep_alive().add_bytes(datagram.bytes.size() +
                                           datagram.route.get_header_size());
  writer_.mark_answered();
  silent_interval_count_ = 0;
  control_.set_presumed_reset(false);
  if (packet.path_challenge) {
    arrival_path->pending_challenge = packet.path_challenge;
  }
  // The acks come last, as they would count the same packets as losses of the path.
  for (const TrimmedFrame& trimmed : packet.trimmed) {
    if (SenderPath* path = state_.paths.find_path(trimmed.path_index)) {
      path->handle_trimmed(now, trimmed);
    }
  }
  if (packet.window) {
    if (arrival->is_highest && packet.window->unscheduled_limit == 0 &&
        state_.window.unscheduled_limit != 0) {
      std::ranges::for_each(state_.paths, &SenderPath::expose_packets);
    }
    const Instant receiver_time = start_time_ + packet.window->timestamp;
    const Duration one_way_delay = datagram.arrival_time - receiver_time;
    state_.paths.handle_reply(now, *arrival_path, one_way_delay);
    if (clock_stop_detector_.add_delay(now, one_way_delay)) {
      context_.suspect_revert(now);
    }
    apply_acks(now, packet, receiver_time, !arrival->is_out_of_order);
    if (arrival->is_highest) {
      for (const ConnectionWindowFrame& window : packet.connection_windows) {
        apply_window(now, window);
      }
      apply_window(now, *packet.window);
    }
  }
  const ConnectionSet::Effects effects = state_.connections.handle_frames(packet);
  if (effects.needs_status || packet.has_ping) {
    writer_.request_status();
  }
  if (effects.has_progress) {
    control_.mark_progress(now);
  }
  return &packet;
}

void SenderSession::count_outcomes(Instant now, AttachedConnection& connection,
                                   const OutcomesFrame& frame, bool is_retained) {
  state_.connections.wake_connection(connection);
  if (connection.count_outcomes(frame, is_retained)) {
    control_.mark_progress(now);
  }
  if (connection.are_outcomes_unreported()) {
    writer_.request_status();
  }
}

void SenderSession::apply_acks(Instant now, const ReceiverPacket& packet, Instant receiver_time,
                               bool is_in_order) {
  for (const AckFrame& ack : packet.acks) {
    SenderPath* path = state_.paths.find_path(ack.path_index);
    // After a lost control packet, an ack is late without the receiver being slow.
    if (path != nullptr &&
        path->handle_ack(now, ack, receiver_time - ack.delay, state_.paths.get_reply_path()) &&
        is_in_order) {
      Duration& lag = state_.measured_receiver_lag;
      lag =
          std::max(std::min(ack.delay - get_max_ack_delay(get_round_trip_time()), kMaxReceiverLag),
                   lag - lag / 16);
    }
  }
}

void SenderSession::apply_window(Instant now, const ConnectionWindowFrame& window) {
  AttachedConnection* connection = state_.connections.find_connection(window.connection_id);
  if (connection == nullptr) {
    return;
  }
  if (window.admitted_sequence > connection->get_window().admitted_sequence) {
    control_.mark_progress(now);
  }
  if (const std::optional<std::uint64_t> position = connection->apply_window(window)) {
    for (const auto& path : state_.paths) {
      path->clip_positions(window.connection_id, *position);
    }
    state_.connections.wake_connection(*connection);
    writer_.request_status();
  }
}

void SenderSession::apply_window(Instant now, const WindowFrame& window) {
  control_.apply_window(now, window);
  // The expiry is on the sender's own clock, so a window that waited through a pause is stale.
  const auto held = static_cast<double>(window.credit_limit -
                                        std::min(window.credit_limit, state_.credit.get_spent()));
  const double spending_seconds =
      std::min(to_seconds(kMaxSpendingTime), held / state_.paths.get_offered_rate());
  const Instant issue_time = start_time_ + std::min(window.echoed_timestamp, now - start_time_);
  state_.credit.apply_window(window, issue_time + 3 * get_round_trip_time() + kCreditLifetime +
                                         from_seconds(spending_seconds));
  state_.unscheduled.set_limit(window.unscheduled_limit);
  state_.window = window;
}

Instant SenderSession::poll_transmit(Instant now, TransmitQueue& output) {
  const Duration ack_delay = state_.get_ack_delay();
  if (state_.paths.run_timers(now, ack_delay)) {
    writer_.request_repeat();
    state_.connections.repeat_attaches();
  }
  Instant deadline = kNever;
  state_.announced_bytes = 0;
  const auto sync_forecast = context_.outbox.predict_slow_sync(now);
  for (AttachedConnection* connection : state_.connections.get_awake_connections()) {
    state_.announced_bytes +=
        connection->update_announcements(now, get_round_trip_time(), deadline);
    if (sync_forecast) {
      state_.announced_bytes +=
          connection->count_syncing_bytes(now, get_round_trip_time(), *sync_forecast, deadline);
    }
  }
  if (state_.credit.forfeit_expired(now)) {
    writer_.request_status();
  }
  deadline = std::min(deadline, data_.send_data(now, output));
  deadline = std::min(deadline, control_.send_control(now, output));
  return std::min({deadline, state_.credit.get_deadline(state_.connections.get_backlog()),
                   state_.paths.get_deadline(now, ack_delay), count_silent_intervals(now)});
}

void SenderSession::add_statistics(ConnectionStatistics& statistics) const {
  for (const auto& path : state_.paths) {
    if (path->is_listed()) {
      statistics.paths.push_back(path->get_statistics(state_.paths.get_reply_path()));
    }
  }
}

}  // namespace pullwire
