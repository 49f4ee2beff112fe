// A world whose database fails over to replicas that lack its latest commits.
#pragma once

#include "tests/sim/clone_fixture.hpp"

namespace pullwire::sim {

/// One gateway that retains its messages, and transactional receivers on one database.
/// `finish_work` waits until the primary's ledger agrees with what the gateways have heard.
class ReplayTest : public CloneTest {
 protected:
  ReplayTest() {
    config_.has_clone_host = false;
    config_.scenario.gateways.resize(1);
    config_.scenario.retention = 1h;
    config_.has_one_database = true;
    config_.has_replays = true;
  }

  /// Returns the tags that the primary has consumed, in commit order.
  std::vector<Tag> list_applied_tags() const {
    return world_->get_oracle().get_replays()->list_applied_tags();
  }

  void fail_over_and_promote(RowMap replica, PromotionMode mode = PromotionMode::replay) {
    world_->fail_over_database(std::move(replica));
    ASSERT_TRUE(world_->promote_database(mode));
  }

  /// Returns a replica that lacks `count` further messages of gateway 0, which have outcomes.
  RowMap send_unreplicated_messages(std::size_t count) {
    RowMap replica = get_database().take_backup();
    send_messages(kOriginal, count, 100);
    world_->finish_work(10s);
    return replica;
  }
};

}  // namespace pullwire::sim
