// The faults that revert a sender's memory, disk and clock to a snapshot.
#include "lab/sim/fault_injector.hpp"

namespace pullwire::sim {

void FaultInjector::schedule_reverts(SeededSource random, const ReplayFunction& replay_until) {
  Environment& environment = world_.get_environment();
  const Duration duration = world_.get_config().scenario.duration;
  Duration snapshot_time{};
  for (std::uint32_t count = random.draw_choice({1U, 1U, 2U, 3U}); count > 0; --count) {
    if (snapshot_time == Duration() || random.draw_chance(0.7)) {
      snapshot_time = random.draw_duration(duration / 10, duration * 9 / 10);
    }
    const Duration revert_time =
        snapshot_time + random.draw_log_duration(1ms, duration - snapshot_time - 1ms);
    const Duration recovery_time =
        std::min(revert_time + random.draw_log_duration(1ms, 3s), duration - 1ms);
    // Messages are pending in the snapshot, and both runs give the next ids to others.
    const bool is_ordered = random.draw_chance(0.6);
    schedule_burst(snapshot_time - random.draw_log_duration(100us, duration / 10),
                   random.draw_choice({0U, 1U, 5U}), is_ordered);
    schedule_burst(random.draw_duration(snapshot_time + 1ns, (snapshot_time + revert_time) / 2),
                   random.draw_choice({0U, 1U, 3U, 20U, 200U}), is_ordered);
    schedule_burst(revert_time + 1ns, random.draw_choice({1U, 3U, 20U}), is_ordered);
    // If the two runs use different paths, no packet number shows the revert.
    if (random.draw_chance(0.5)) {
      schedule_path_cut({snapshot_time, revert_time}, [](std::uint32_t path) { return path != 0; });
      schedule_path_cut({revert_time, recovery_time}, [](std::uint32_t path) { return path == 0; });
    }
    const Duration clock_skew = random.draw_duration(1ns, 1ms);
    environment.schedule_at(revert_time, [this, replay_until, snapshot_time, clock_skew] {
      revert_sender(replay_until(snapshot_time), snapshot_time, clock_skew);
    });
    if (random.draw_chance(0.4)) {
      schedule_path_cut({revert_time, recovery_time}, [](std::uint32_t /*path*/) { return true; });
      environment.schedule_at(recovery_time, [this, has_copy = random.draw_chance(0.5)] {
        if (has_copy && world_.get_config().scenario.durable) {
          world_.restore_outbox(
              0, world_.take_snapshot(world_.get_senders()[0].get_host().get_disk()));
        }
        world_.kill_sender(0);
        world_.start_sender(0);
      });
    }
  }
}

void FaultInjector::schedule_burst(Duration time, std::uint32_t message_count, bool is_ordered) {
  world_.get_environment().schedule_at(time, [this, message_count, is_ordered] {
    for (std::uint32_t index = 0; index < message_count; ++index) {
      world_.get_senders()[0].send_message(
          {.size = index % 4 == 0 ? 3000U : 300U, .is_ordered = is_ordered});
    }
  });
}

void FaultInjector::schedule_path_cut(DurationRange period, PathFilter is_cut) {
  world_.get_environment().schedule_at(period.low, [this, period, is_cut] {
    const auto entry = path_cuts_.insert(path_cuts_.end(), is_cut);
    schedule_undo(period.high - period.low, [this, entry] { path_cuts_.erase(entry); });
  });
}

void FaultInjector::revert_sender(FaultInjector& snapshot, Duration snapshot_time,
                                  Duration clock_skew) {
  // The events that would undo these faults are in the snapshot's world, which runs no further.
  if (!snapshot.world_.get_senders()[0].get_host().can_resume() ||
      !snapshot.reduced_senders_.empty()) {
    return;
  }
  world_.get_environment().trace("fault revert_sender (S0 to {:.6f})", to_seconds(snapshot_time));
  ++counts_["fault.revert_sender"];
  world_.revert_sender(0, snapshot.world_, clock_skew);
}

}  // namespace pullwire::sim
