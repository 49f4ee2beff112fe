#include "sender/session/sender_path.hpp"

#include "sender/congestion/tcp_controller.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kWriteOffRepeats = 3;
/// The packets of the message that stands for all when loss is weighed against delay.
constexpr double kTypicalPacketCount = 8;
constexpr Duration kTimerGranularity = 1ms;
/// A receiver closes a TCP connection that is silent for kReceiverIdleTimeout.
constexpr Duration kMaxTcpKeepAliveInterval = kReceiverIdleTimeout - kKeepAliveInterval;

}  // namespace

SenderPath::SenderPath(std::uint8_t index, const Route& route, SenderContext& context,
                       PacketObserver& data_observer, Duration initial_round_trip_time)
    : index_(index),
      route_(route),
      context_(context),
      data_observer_(data_observer),
      uplink_(context.uplinks[route.socket_index]),
      initial_round_trip_time_(initial_round_trip_time),
      mtu_search_(route.get_header_size()),
      keep_alive_(context.idle_budget, context.random),
      write_off_{.path_index = index} {
  select_controller();
}

void SenderPath::select_controller() {
  if (!route_.is_tcp) {
    controller_ = {uplink_, uplink_->controller.get()};
    return;
  }
  controller_ = std::make_shared<TcpController>(
      context_, std::bind_front(uplink_->config.get_tcp_state, route_.remote));
  // It counts as down until it answers, so that it does not hide the silence of a session.
  timeout_count_ = kTimeoutsOfOutage + 1;
  send_time_ = Instant::min();
}

SenderPath::~SenderPath() {
  write_off_flight(event_time_);
}

void SenderPath::retire(Instant now) {
  write_off_flight(now);
  is_retired_ = true;
  keep_alive_.set_role(now, PathRole::active);
}

void SenderPath::reassign(Instant now, const Route& route) {
  route_ = route;
  uplink_ = context_.uplinks[route.socket_index];
  forward_delay_ = return_delay_ = {};
  losses_ = {};
  rate_sampler_ = {};
  mtu_search_ = MtuSearch(route.get_header_size());
  reassign_time_ = now;
  timeout_count_ = 0;
  acked_bytes_ = 0;
  is_retired_ = has_worked_ = false;
  select_controller();
}

Duration SenderPath::get_round_trip_time(const SenderPath& reply_path) const {
  if (forward_delay_.get_sample_count() == 0 || reply_path.return_delay_.get_sample_count() == 0) {
    return initial_round_trip_time_;
  }
  return std::clamp<Duration>(forward_delay_.get_mean() + reply_path.return_delay_.get_mean(), 10us,
                              kMaxRoundTripTime);
}

Duration SenderPath::get_delivery_time(const SenderPath& reply_path) const {
  // Each packet needs loss / (1 - loss) retransmissions, of one round trip each.
  const double loss = losses_.get_expected_rate();
  return from_seconds(to_seconds(get_round_trip_time(reply_path)) *
                      (1 + kTypicalPacketCount * loss / (1 - std::min(loss, 0.9))));
}

Duration SenderPath::get_ack_timeout(const SenderPath& reply_path, Duration ack_delay) const {
  const auto sample_count = static_cast<std::int64_t>(forward_delay_.get_sample_count());
  const Duration round_trip_time = get_round_trip_time(reply_path);
  // TCP repairs a loss by itself, and delivers nothing meanwhile.
  const Duration repair_time = route_.is_tcp ? round_trip_time * 3 / 2 : 0ns;
  const Duration margin =
      4 * (forward_delay_.get_deviation() + reply_path.return_delay_.get_deviation()) +
      round_trip_time / (1 + sample_count) + repair_time;
  return round_trip_time + std::min(kMaxRoundTripTime, margin) + ack_delay + kTimerGranularity;
}

Duration SenderPath::get_step_threshold() const {
  return std::max(kMinTimeout, rate_sampler_.get_minimum_round_trip_time());
}

void SenderPath::add_packet(SentPacket packet, Duration ack_timeout) {
  // A probe that is too large never enters the bottleneck.
  if (!packet.is_mtu_probe) {
    packet.uplink_mark = get_uplink().add_packet(packet.send_time, packet.wire_size);
    bytes_in_flight_ += packet.wire_size;
    exposure_.add_packet(packet);
  }
  packet.ack_deadline = packet.send_time + packet.uplink_mark.expected_delay + ack_timeout;
  sent_packets_.add_packet(packet);

  send_time_ = packet.send_time;
  // TCP acknowledges the reply, and its first segment may be a SYN.
  keep_alive_.add_bytes(packet.wire_size + (route_.is_tcp ? 2 * route_.get_header_size() : 0));
  ++statistics_.packets;
  statistics_.bytes += packet.wire_size;
  ++context_.statistics.packets_sent;
}

void SenderPath::handle_reply(Instant now, Duration one_way_delay) {
  if (!is_retired_) {
    return_delay_.add_sample(now, one_way_delay, get_step_threshold());
    can_reply_ = true;
  }
}

bool SenderPath::handle_ack(Instant now, const AckFrame& frame, Instant arrival_time,
                            const SenderPath& reply_path) {
  event_time_ = now;
  const std::optional<SentPacket> highest =
      sent_packets_.handle_ack(now, frame, get_round_trip_time(reply_path), *this);
  if (!highest || is_retired_ || highest->send_time < reassign_time_) {
    return false;
  }
  is_usable_ |= frame.ranges[0].end >= overdue_end_;
  timeout_count_ = 0;
  has_worked_ = true;
  uplink_->is_down = false;
  ack_time_ = now;
  if (highest->is_mtu_probe) {
    return false;
  }
  const Duration one_way_delay = arrival_time - highest->send_time;
  const UplinkFeedback feedback =
      rate_sampler_.add_arrival(now, *highest, frame.ranges[0].end - 1, one_way_delay);
  // Behind a packet that was late in a queue, overdue ones still fill it though not in flight.
  is_usable_ |=
      !route_.is_tcp && feedback.queue_delay < highest->uplink_mark.expected_delay + kMinTimeout;
  // A wrong rate estimate must not make a path look faster than its fastest packet.
  const Duration unqueued_delay =
      one_way_delay -
      std::min(highest->uplink_mark.expected_delay, feedback.excess_delay + kTimerGranularity);
  forward_delay_.add_sample(now, unqueued_delay, get_step_threshold());
  excess_delay_ = std::max(0ns, unqueued_delay - forward_delay_.get_mean());
  get_uplink().add_feedback(now, feedback);
  return true;
}

void SenderPath::handle_trimmed(Instant now, const TrimmedFrame& frame) {
  event_time_ = now;
  for (std::uint32_t offset = 0; offset < frame.count; ++offset) {
    sent_packets_.declare_lost(frame.truncated_number + offset, *this);
  }
}

void SenderPath::handle_packet_acked(const SentPacket& packet) {
  mtu_search_.handle_packet_acked(event_time_, packet.wire_size, packet.is_mtu_probe);
  rate_sampler_.count_acked_packet();
  if (packet.is_mtu_probe) {
    return;
  }
  if (packet.state == SentPacket::State::in_flight) {
    bytes_in_flight_ -= packet.wire_size;
    get_uplink().remove_from_flight(packet);
    exposure_.remove_from_flight(packet);
  }
  acked_bytes_ += packet.wire_size;
  if (packet.positions.begin != packet.positions.end) {
    unscheduled_loss_count_ = 0;
  }
  exposure_.add_result(packet, false);
  get_uplink().handle_acked(packet);
  data_observer_.handle_packet_acked(packet);
  losses_.add_packet(event_time_, false);
}

void SenderPath::handle_packet_lost(const SentPacket& packet) {
  if (!packet.is_mtu_probe) {
    bytes_in_flight_ -= packet.wire_size;
    get_uplink().remove_from_flight(packet);
    exposure_.remove_from_flight(packet);
    data_observer_.handle_packet_lost(packet);
    has_new_loss_ |= is_usable_ && !packet.is_expendable();
    unscheduled_loss_count_ += packet.is_unscheduled ? 1 : 0;
    ++statistics_.lost_packets;
  }
}

void SenderPath::handle_loss_confirmed(const SentPacket& packet) {
  // What an outage lost says nothing about the path while it works.
  if (packet.is_mtu_probe || timeout_count_ > kTimeoutsOfOutage || route_.is_tcp || is_retired_ ||
      packet.send_time < reassign_time_) {
    return;
  }
  exposure_.add_result(packet, true);
  if (packet.is_exposed) {
    // It has passed the uplink.
    rate_sampler_.count_acked_packet();
    get_uplink().handle_acked(packet);
  } else {
    get_uplink().handle_lost(packet);
    mtu_search_.handle_packet_lost(event_time_, packet.wire_size);
    losses_.add_packet(event_time_, true);
  }
}

Instant SenderPath::get_timeout(const SenderPath& reply_path, Duration ack_delay,
                                std::optional<Duration> failover_time) const {
  const SentPacket* oldest = sent_packets_.find_oldest_unanswered();
  if (oldest == nullptr) {
    return kNever;
  }
  const Duration ack_timeout = get_ack_timeout(reply_path, ack_delay);
  const Duration timeout = std::max(kMinTimeout, ack_timeout + excess_delay_);
  if (timeout_count_ != 0) {
    const Duration backoff = timeout * (1U << std::min(timeout_count_ - 1, 10U));
    return oldest->send_time + std::min(backoff, std::max(timeout, kMaxPollInterval));
  }
  // While acks keep coming, a late packet is in a queue. One lost ack is tolerated.
  const Instant loss_time =
      std::max(oldest->send_time + oldest->uplink_mark.expected_delay + timeout,
               ack_time_ + ack_timeout - get_round_trip_time(reply_path) + ack_delay);
  // That time grows with the queue without bound. The deadline of the packet does not.
  return failover_time
             ? std::min(loss_time, oldest->ack_deadline + std::max(kMinTimeout, *failover_time))
             : loss_time;
}

void SenderPath::write_off_flight(Instant now) {
  event_time_ = now;
  overdue_end_ = is_usable_ ? get_next_packet_number() : overdue_end_;
  sent_packets_.declare_all_overdue(*this);
  is_usable_ = can_reply_ = false;
  if (write_off_.path_spend != spend_ || write_off_.unscheduled_spend != unscheduled_spend_) {
    write_off_ = {index_, spend_, unscheduled_spend_};
    write_off_repeat_count_ = kWriteOffRepeats;
  }
}

void SenderPath::handle_timeout(Instant now) {
  write_off_flight(now);
  if (timeout_count_++ == 0) {
    failure_time_ = now;
  }
  if (timeout_count_ == kTimeoutsOfOutage + 1 && has_worked_) {
    // The cause may be the uplink, which other sessions would notice much later.
    uplink_->outage_time = now;
    uplink_->is_down = true;
    context_.poll_schedule.request_full_poll();
  }
}

void SenderPath::detect_losses(Instant now) {
  event_time_ = now;
  sent_packets_.detect_losses(now, *this);
}

Instant SenderPath::get_probe_time(ProbeUrgency urgency, const SenderPath& reply_path,
                                   Duration ack_delay, Instant outage_time) const {
  if (is_retired_) {
    return kNever;
  }
  if (exposure_.needs_probe()) {
    return send_time_;
  }
  const bool follows_outage =
      send_time_ < outage_time ||
      (keep_alive_.get_role() == PathRole::main && send_time_ < uplink_->outage_time);
  const Duration keep_alive_interval = urgency != ProbeUrgency::idle || follows_outage
                                           ? keep_alive_.get_min_interval()
                                           : keep_alive_.get_interval();
  const Duration max_interval =
      urgency == ProbeUrgency::idle ? keep_alive_interval : kMaxPollInterval;
  if (is_usable_) {
    // Data avoids a path that has become slow or lossy, so only probes can show its recovery.
    const bool is_degraded =
        losses_.is_degraded() || get_round_trip_time(reply_path) / 2 > get_step_threshold();
    return can_reply_ ? send_time_ + (is_degraded ? max_interval : keep_alive_interval)
                      : probe_send_time_ + max_interval;
  }
  // The interval grows with the length of the outage. Losses come in runs of packets, so a path
  // that is needed does not wait for each probe's timeout.
  const Duration outage =
      timeout_count_ == 0 ? 0ns : std::max(send_time_, failure_time_) - failure_time_;
  if (urgency == ProbeUrgency::needed && timeout_count_ != 0) {
    return send_time_ + std::min(ack_delay + outage / 8, max_interval);
  }
  // The acks of packets that were late in a queue have inflated the timeout of the later probes,
  // which that queue may have dropped.
  if (urgency == ProbeUrgency::needed && has_worked_ && !route_.is_tcp && has_unanswered_packet()) {
    return std::max(send_time_, ack_time_) + max_interval;
  }
  const Duration interval = urgency == ProbeUrgency::idle ? outage : outage / 8;
  return has_unanswered_packet() ? kNever : send_time_ + std::min(interval, keep_alive_interval);
}

void SenderPath::mark_probe_sent(Instant now) {
  probe_send_time_ = now;
  keep_alive_.start_interval(
      now, route_.is_tcp && is_usable_ ? kMaxTcpKeepAliveInterval : kMaxKeepAliveInterval);
}

std::optional<WriteOffFrame> SenderPath::take_write_off() {
  if (exposure_.take_tail_loss()) {
    write_off_.unscheduled_spend = unscheduled_spend_;
    write_off_repeat_count_ = kWriteOffRepeats;
  }
  if (write_off_repeat_count_ == 0) {
    return std::nullopt;
  }
  --write_off_repeat_count_;
  return write_off_;
}

PathStatistics SenderPath::get_statistics(const SenderPath& reply_path) const {
  PathStatistics statistics = statistics_;
  statistics.index = index_;
  statistics.remote_address = to_string(route_.remote);
  statistics.uplink = uplink_->config.find_name(route_.remote).value_or("");
  statistics.tcp = route_.is_tcp;
  statistics.usable = is_usable_;
  statistics.round_trip_time = get_round_trip_time(reply_path);
  statistics.rate = static_cast<std::uint64_t>(get_uplink().get_rate());
  statistics.mtu = get_mtu();
  return statistics;
}

}  // namespace pullwire
