// Drives UplinkModel and RateSampler with a bulk transfer over the lab's link model.
#include "sender/uplink_model.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "lab/link/access_link.hpp"
#include "tests/scenario/scenario_builder.hpp"

namespace pullwire {
namespace {

constexpr std::uint32_t kPacketSize = 1500;
constexpr Duration kTick = 100us;
constexpr Instant kOrigin(1000s);
/// The receiver's clock is unrelated to the sender's.
constexpr Duration kClockOffset = -17s;

struct Outcome {
  SentPacket packet;
  std::uint64_t number = 0;
  /// When the sender learns it.
  Instant time;
  std::optional<Duration> one_way_delay;
};

struct Totals {
  double megabits_per_second = 0;
  double foreign_megabits_per_second = 0;
  double drop_fraction = 0;
  Duration max_queue_delay{};
};

class BulkTransfer {
 public:
  explicit BulkTransfer(const std::string& path_keys, const std::string& events = "")
      : link_(lab::build_scenario(
                  {"gateways.0.paths=[{" + path_keys + "}]", "events=[" + events + "]"}),
              0, 0, lab::Direction::up),
        round_trip_time_(link_.get_state(kOrigin).spec.rtt) {
    link_.set_origin(kOrigin);
  }

  /// Adds or removes a flow with Reno's window.
  void set_foreign_flow(bool is_running) { foreign_window_ = is_running ? 10 : 0; }
  void skip_time(Duration length) { now_ += length; }
  const UplinkModel& get_model() const { return model_; }

  Totals run_for(Duration length) {
    totals_ = {};
    const lab::AccessCounters before = link_.get_counters();
    for (const Instant end = now_ + length; now_ < end; now_ += kTick) {
      receive_outcomes();
      send_packets();
      run_foreign_flow();
    }
    const lab::AccessCounters& after = link_.get_counters();
    totals_.megabits_per_second /= to_seconds(length);
    totals_.foreign_megabits_per_second /= to_seconds(length);
    totals_.drop_fraction = static_cast<double>(after.buffer_drops - before.buffer_drops) /
                            static_cast<double>(after.packets - before.packets);
    return totals_;
  }

 private:
  static constexpr double kPacketMegabits = kPacketSize * 8e-6;

  /// A loss is noticed with the next ack, as the outcomes are handled in order.
  Outcome transmit_packet(const SentPacket& packet) {
    const lab::Transit transit = link_.transmit(now_, kPacketSize);
    if (transit.copy_count == 0) {
      return {packet, next_number_, now_ + round_trip_time_, std::nullopt};
    }
    return {packet, next_number_, transit.arrival + round_trip_time_ / 2, transit.arrival - now_};
  }

  void send_packets() {
    const Duration burst_time = std::clamp<Duration>(round_trip_time_ / 6, 1ms, 10ms);
    const std::uint64_t allowance = model_.get_allowance(now_, burst_time, round_trip_time_);
    for (std::uint64_t bytes = 0; bytes < allowance; bytes += kPacketSize, ++next_number_) {
      outcomes_.push_back(transmit_packet({.send_time = now_,
                                           .uplink_mark = model_.add_packet(now_, kPacketSize),
                                           .wire_size = kPacketSize}));
    }
    model_.mark_limited();
  }

  void receive_outcomes() {
    for (; !outcomes_.empty() && outcomes_.front().time <= now_; outcomes_.pop_front()) {
      const Outcome& outcome = outcomes_.front();
      if (!outcome.one_way_delay) {
        model_.handle_lost(outcome.packet, false);
        continue;
      }
      model_.handle_acked(outcome.packet);
      sampler_.count_acked_packet();
      model_.add_feedback(now_, sampler_.add_arrival(now_, outcome.packet, outcome.number,
                                                     *outcome.one_way_delay + kClockOffset));
      totals_.megabits_per_second += kPacketMegabits;
      totals_.max_queue_delay =
          std::max(totals_.max_queue_delay, *outcome.one_way_delay - round_trip_time_ / 2);
    }
  }

  void run_foreign_flow() {
    for (; !foreign_.empty() && foreign_.front().time <= now_; foreign_.pop_front()) {
      if (foreign_window_ == 0) {
        continue;
      }
      if (foreign_.front().one_way_delay) {
        foreign_window_ += 1 / foreign_window_;
        totals_.foreign_megabits_per_second += kPacketMegabits;
      } else if (foreign_.front().packet.send_time > foreign_backoff_time_) {
        foreign_window_ = std::max(2.0, foreign_window_ / 2);
        foreign_backoff_time_ = now_;
      }
    }
    while (static_cast<double>(foreign_.size()) < foreign_window_) {
      foreign_.push_back(transmit_packet({.send_time = now_}));
    }
  }

  lab::AccessLink link_;
  Duration round_trip_time_;
  Instant now_ = kOrigin;
  UplinkModel model_;
  RateSampler sampler_;
  std::deque<Outcome> outcomes_;
  std::uint64_t next_number_ = 0;
  std::deque<Outcome> foreign_;
  double foreign_window_ = 0;
  Instant foreign_backoff_time_;
  Totals totals_;
};

TEST(UplinkModelTest, FindsAnUnknownRateAndKeepsTheQueueShort) {
  for (const int megabits : {1, 20, 100, 1000}) {
    SCOPED_TRACE(megabits);
    BulkTransfer transfer("rtt_ms=40, buffer_ms=2000, mbit=" + std::to_string(megabits));
    transfer.run_for(3s);
    const Totals totals = transfer.run_for(12s);
    EXPECT_GT(totals.megabits_per_second, 0.93 * megabits);
    EXPECT_LT(totals.max_queue_delay, megabits == 1 ? 50ms : 20ms);
    EXPECT_EQ(totals.drop_fraction, 0);
  }
}

TEST(UplinkModelTest, ToleratesRandomLossAndJitter) {
  BulkTransfer transfer("rtt_ms=50, mbit=40, loss=0.04, loss_burst=3, jitter_ms=5, buffer_ms=100");
  transfer.run_for(2s);
  EXPECT_GT(transfer.run_for(10s).megabits_per_second, 0.85 * 40);
}

TEST(UplinkModelTest, FitsABufferMuchShorterThanTheRoundTrip) {
  BulkTransfer transfer("rtt_ms=80, mbit=50, buffer_ms=2");
  transfer.run_for(5s);
  const Totals totals = transfer.run_for(10s);
  EXPECT_GT(totals.megabits_per_second, 0.7 * 50);
  EXPECT_LT(totals.drop_fraction, 0.07);
}

TEST(UplinkModelTest, FollowsARateThatFallsAndRecovers) {
  BulkTransfer transfer("rtt_ms=40, mbit=50, buffer_ms=1000",
                        "{at_s=2, for_s=4, kind='set_path', mbit=5}");
  transfer.run_for(4s);
  EXPECT_LT(transfer.run_for(2s).max_queue_delay, 30ms);
  transfer.run_for(1s);
  EXPECT_GT(transfer.run_for(1s).megabits_per_second, 45);
}

TEST(UplinkModelTest, KeepsItsEstimateWhileIdle) {
  BulkTransfer transfer("rtt_ms=20, mbit=300");
  transfer.run_for(1s);
  transfer.skip_time(60s);
  transfer.run_for(50ms);
  EXPECT_NEAR(transfer.get_model().get_rate() * 8e-6, 300, 30);
}

TEST(UplinkModelTest, SharesWithALossBasedFlowAndThenDrainsTheQueue) {
  BulkTransfer transfer("rtt_ms=20, mbit=20, buffer_ms=80");
  transfer.set_foreign_flow(true);
  transfer.run_for(10s);
  const Totals shared = transfer.run_for(30s);
  EXPECT_GT(shared.megabits_per_second, 0.25 * 20);
  EXPECT_GT(shared.foreign_megabits_per_second, 0.25 * 20);

  transfer.set_foreign_flow(false);
  transfer.run_for(5s);
  EXPECT_LT(transfer.run_for(5s).max_queue_delay, 20ms);
}

TEST(UplinkModelTest, ImpossibleDelayDoesNotBlockTheUplink) {
  UplinkModel model;
  const UplinkMark mark = model.add_packet(kOrigin, kPacketSize);
  model.add_feedback(kOrigin + 20ms,
                     {.send_time = kOrigin, .sent_bytes = mark.sent_bytes, .queue_delay = 1h});
  EXPECT_GT(model.get_allowance(kOrigin + 30ms, 1ms, 20ms), 0);
}

}  // namespace
}  // namespace pullwire
