// A world in which a few dozen starts of a sender make the receiver evict streams.
#pragma once

#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {

class EvictionFixture : public CloneTest {
 protected:
  static constexpr std::size_t kKeptCount = 32;
  static constexpr Duration kLargeClockError = std::chrono::years(30);

  EvictionFixture() { config_.deployment.kept_stream_count = kKeptCount; }

  void restart_and_deliver(std::uint32_t sender, std::size_t start_count, Duration run_time = 1s) {
    for (std::size_t start = 0; start < start_count; ++start) {
      world_->kill_sender(sender);
      world_->start_sender(sender);
      send_messages(sender, 1, 100);
      world_->run_for(run_time);
    }
  }

  /// Returns a backup in which a message is pending that has since been delivered.
  DiskSnapshot deliver_after_backup() {
    send_messages(kOriginal, 1, 100);
    world_->run_for(2 * config_.host_model.disk_delay.high);
    DiskSnapshot backup = take_outbox_snapshot();
    world_->run_for(1s);
    return backup;
  }

  void restore_and_deliver(const DiskSnapshot& backup) {
    world_->restore_outbox(kOriginal, backup);
    restart_and_deliver(kOriginal, 1);
  }
};

}  // namespace pullwire::sim
