// Bulk flows of UplinkModel and of TCP through one access link of the lab, in virtual time.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "lab/link/access_link.hpp"
#include "sender/congestion/uplink_model.hpp"
#include "tests/rate_control/tcp_models.hpp"
#include "tests/scenario/scenario_builder.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

inline constexpr std::uint32_t kPacketSize = 1500;
inline constexpr Instant kOrigin(1000s);

/// Always has data. A loss is noticed one round trip after its packet, in order with the acks.
class BulkFlow {
 public:
  virtual ~BulkFlow() = default;
  virtual void run_tick(Instant now, lab::AccessLink& link) = 0;

  /// Since the start of `Bottleneck::run_for`.
  double megabits_per_second = 0;
  Duration max_queue_delay{};

 protected:
  struct Outcome {
    SentPacket packet;
    /// When the sender can learn it.
    Instant time;
    std::optional<Duration> one_way_delay;
    double prior_delivered_count = 0;
  };

  static Duration get_round_trip_time(Instant now, lab::AccessLink& link) {
    return link.get_state(now).spec.rtt;
  }

  void transmit_packet(lab::AccessLink& link, const SentPacket& packet) {
    const Instant now = packet.send_time;
    const Duration delay = get_round_trip_time(now, link) / 2;
    const lab::Transit transit = link.transmit(now, packet.wire_size);
    if (transit.copy_count == 0) {
      outcomes_.push_back({packet, now + 2 * delay, std::nullopt, delivered_count_});
      return;
    }
    outcomes_.push_back({packet, transit.arrival + delay, transit.arrival - now, delivered_count_});
    max_queue_delay = std::max(max_queue_delay, transit.arrival - now - delay);
  }

  /// Returns the next outcome that is due. Acks are delayed by up to `ack_delay`, losses are not.
  std::optional<Outcome> take_outcome(Instant now, Duration ack_delay) {
    if (outcomes_.empty() || outcomes_.front().time > now) {
      return std::nullopt;
    }
    if (now != ack_time_ && now < outcomes_.front().time + ack_delay &&
        outcomes_.front().one_way_delay) {
      return std::nullopt;
    }
    ack_time_ = now;
    const Outcome outcome = outcomes_.front();
    outcomes_.pop_front();
    if (outcome.one_way_delay) {
      ++delivered_count_;
      megabits_per_second += kPacketSize * 8e-6;
    }
    return outcome;
  }

  double get_flight_count() const { return static_cast<double>(outcomes_.size()); }
  double get_delivered_count() const { return delivered_count_; }

 private:
  std::deque<Outcome> outcomes_;
  Instant ack_time_;
  double delivered_count_ = 0;
};

class PullwireFlow final : public BulkFlow {
 public:
  const UplinkController& get_controller() const { return *controller_; }

  void run_tick(Instant now, lab::AccessLink& link) override {
    const Duration round_trip_time = get_round_trip_time(now, link);
    receive_ack(now, get_max_ack_delay(round_trip_time));
    // As in a session, a small packet measures the path before the transfer.
    if (number_ == 0) {
      if (get_flight_count() == 0) {
        send_packet(now, link, kProbeSize);
      }
      return;
    }
    const Duration burst_time = get_burst_time(round_trip_time);
    const std::uint64_t allowance = controller_->get_allowance(now, burst_time, round_trip_time);
    for (std::uint64_t bytes = 0; bytes < allowance; bytes += kPacketSize) {
      send_packet(now, link, kPacketSize);
    }
    controller_->mark_limited();
  }

 private:
  /// The receiver's clock is unrelated to the sender's.
  static constexpr Duration kClockOffset = -17s;
  static constexpr std::uint32_t kProbeSize = 100;

  void send_packet(Instant now, lab::AccessLink& link, std::uint32_t size) {
    transmit_packet(
        link,
        {.send_time = now, .uplink_mark = controller_->add_packet(now, size), .wire_size = size});
  }

  void receive_ack(Instant now, Duration ack_delay) {
    std::optional<Outcome> highest;
    std::uint64_t highest_number = 0;
    for (std::optional<Outcome> outcome; (outcome = take_outcome(now, ack_delay)); ++number_) {
      controller_->remove_from_flight(outcome->packet);
      if (outcome->one_way_delay) {
        controller_->handle_acked(outcome->packet);
        sampler_.count_acked_packet();
        highest = outcome;
        highest_number = number_;
      } else {
        controller_->handle_lost(outcome->packet);
      }
    }
    if (highest) {
      controller_->add_feedback(now, sampler_.add_arrival(now, highest->packet, highest_number,
                                                          *highest->one_way_delay + kClockOffset));
    }
  }

  std::unique_ptr<UplinkController> controller_ = make_uplink_controller();
  RateSampler sampler_;
  /// The number of the oldest packet without an outcome.
  std::uint64_t number_ = 0;
};

template <typename Model>
class TcpFlow final : public BulkFlow {
 public:
  void run_tick(Instant now, lab::AccessLink& link) override {
    while (const std::optional<Outcome> outcome = take_outcome(now, kAckDelay)) {
      model_.handle_outcome(
          now, {outcome->packet.send_time, !outcome->one_way_delay, outcome->prior_delivered_count,
                get_delivered_count(), get_flight_count()});
    }
    if (now < pacing_time_) {
      return;
    }
    for (pacing_time_ = std::max(pacing_time_, now - 100us);
         pacing_time_ < now + kBurstTime && get_flight_count() < model_.get_window();
         pacing_time_ += from_seconds(1 / model_.get_pacing_rate())) {
      transmit_packet(link, {.send_time = now, .wire_size = kPacketSize});
    }
  }

 private:
  static constexpr Duration kAckDelay = 500us;
  static constexpr Duration kBurstTime = 1ms;

  Model model_;
  Instant pacing_time_;
};

using CubicFlow = TcpFlow<CubicModel>;
using BbrFlow = TcpFlow<BbrModel>;

class Bottleneck {
 public:
  /// The arguments are TOML: the keys of a scenario's path, and its events.
  explicit Bottleneck(const std::string& path_keys, const std::string& events = "")
      : link_(lab::build_scenario(
                  {"gateways.0.paths=[{" + path_keys + "}]", "events=[" + events + "]"}),
              0, 0, lab::Direction::up) {
    link_.set_origin(kOrigin);
  }

  /// The flow lives until it is removed.
  template <typename Flow>
  Flow& add_flow() {
    return static_cast<Flow&>(*flows_.emplace_back(std::make_unique<Flow>()));
  }
  void remove_last_flow() { flows_.pop_back(); }
  void skip_time(Duration length) { now_ += length; }

  /// Sets each flow's figures, and returns the share of all packets that overflowed the buffer.
  double run_for(Duration length) {
    for (const auto& flow : flows_) {
      flow->megabits_per_second = 0;
      flow->max_queue_delay = {};
    }
    const lab::AccessCounters before = link_.get_counters();
    for (const Instant end = now_ + length; now_ < end; now_ += kTick) {
      // No flow is always the first at a nearly full buffer.
      const std::size_t first_index = random_.draw_bits() % flows_.size();
      for (std::size_t index = 0; index < flows_.size(); ++index) {
        flows_[(first_index + index) % flows_.size()]->run_tick(now_, link_);
      }
    }
    for (const auto& flow : flows_) {
      flow->megabits_per_second /= to_seconds(length);
    }
    const lab::AccessCounters& after = link_.get_counters();
    return static_cast<double>(after.buffer_drops - before.buffer_drops) /
           static_cast<double>(after.packets - before.packets);
  }

 private:
  static constexpr Duration kTick = 100us;

  lab::AccessLink link_;
  lab::SeededRandom random_{1, {}};
  Instant now_ = kOrigin;
  std::vector<std::unique_ptr<BulkFlow>> flows_;
};

}  // namespace pullwire
