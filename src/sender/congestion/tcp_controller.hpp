// The UplinkController of a TCP path.
#pragma once

#include "sender/sender_context.hpp"

namespace pullwire {

/// The kernel controls congestion. This class passes on the socket's back-pressure, so that credit
/// is spent only shortly before its bytes leave.
class TcpController final : public UplinkController {
 public:
  TcpController(const SenderContext& context, std::function<SendState()> get_send_state)
      : context_(context), get_send_state_(std::move(get_send_state)) {}

  /// Each backlogged session has a connection of its own on the uplink.
  double get_rate() const override {
    return get_send_state_().rate * std::max(1U, context_.backlogged_count);
  }
  double get_pacing_rate() const override { return kProbingGain * get_rate(); }
  Duration get_queue_delay(Instant now) const override {
    const SendState state = get_send_state_();
    return std::max(state.drain_time, now) - now +
           from_seconds(static_cast<double>(get_unwritten_bytes(now)) / state.rate);
  }

  std::uint64_t get_allowance(Instant now, Duration /*burst_time*/,
                              Duration /*round_trip_time*/) const override {
    return get_send_state_().is_writable
               ? kWriteSize - std::min(kWriteSize, get_unwritten_bytes(now))
               : 0;
  }
  Instant get_next_send_time(Duration /*burst_time*/, Duration /*round_trip_time*/) const override {
    return get_send_state_().is_writable ? poll_time_ : kNever;
  }

  UplinkMark add_packet(Instant now, std::uint32_t wire_size) override {
    unwritten_bytes_ = get_unwritten_bytes(now) + wire_size;
    poll_time_ = now;
    sent_bytes_ += wire_size;
    return {sent_bytes_, now, sent_bytes_ - unwritten_bytes_, get_queue_delay(now)};
  }
  void mark_limited() override {}
  void remove_from_flight(const SentPacket& /*packet*/) override {}
  void handle_acked(const SentPacket& /*packet*/) override {}
  void handle_lost(const SentPacket& /*packet*/) override {}
  void add_feedback(Instant /*now*/, UplinkFeedback /*feedback*/) override {}

 private:
  static constexpr std::uint64_t kWriteSize = 32_KiB;
  /// The receiver grants at the pacing rate, and the kernel must be able to find a higher one.
  static constexpr double kProbingGain = 1.5;

  /// The packets of one poll reach the socket, and so the SendState, only after it.
  std::uint64_t get_unwritten_bytes(Instant now) const {
    return now == poll_time_ ? unwritten_bytes_ : 0;
  }

  const SenderContext& context_;
  const std::function<SendState()> get_send_state_;
  Instant poll_time_;
  std::uint64_t unwritten_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
};

}  // namespace pullwire
