// The failovers and promotions of a world with `has_replays`.
#include "lab/sim/loss_oracle.hpp"
#include "lab/sim/world.hpp"

namespace pullwire::sim {

Replica World::take_replica() const {
  return {stores_[0]->take_backup(), oracle_.get_replays()->get_discarded_tags()};
}

void World::fail_over_database(RowMap replica, const FailoverOptions& options) {
  stop_former_primary();
  environment_.trace("the database fails over, and {} receivers stay on the former primary",
                     options.stranded_receivers.size());
  ReplayOracle& replays = *oracle_.get_replays();
  replays.record_failover(options.discarded_tags,
                          options.keeps_identity && !replica.contains(kGenerationRowKey));
  former_primary_ = stores_[0]->clone_server(environment_.make_random());
  former_primary_->set_observer([this, &replays](std::span<const StoredRow> rows, bool is_whole) {
    oracle_.get_store(0).record_former_rows(rows);
    replays.record_rows(false, rows, is_whole);
  });
  for (const std::uint32_t index : options.stranded_receivers) {
    receivers_[index].switch_database(former_primary_, true);
  }
  oracle_.get_store(0).set_former_primary(!options.stranded_receivers.empty());
  stores_[0]->set_needs_promotion(!options.keeps_identity);
  restore_database(0, std::move(replica));
}

Status World::promote_database(PromotionMode mode) {
  Status status = stores_[0]->promote(mode, environment_.read_wall_clock());
  environment_.trace("promote with {}: {}", mode == PromotionMode::replay ? "replay" : "discard",
                     status ? "done" : status.error().message);
  oracle_.get_replays()->record_promotion(mode == PromotionMode::discard,
                                          static_cast<bool>(status));
  return status;
}

void World::stop_former_primary() {
  oracle_.get_store(0).set_former_primary(false);
  for (ObservedReceiver& receiver : receivers_) {
    if (former_primary_ && receiver.get_host().get_config().shared_store == former_primary_) {
      environment_.trace("R{} moves to the primary", receiver.get_host().get_config().index);
      receiver.switch_database(stores_[0], false);
    }
  }
}

std::optional<std::string> World::find_replay_problem(std::uint32_t sender) {
  const SenderHost& host = senders_[sender].get_host();
  if (!host.get_process().is_alive()) {
    return std::nullopt;
  }
  std::uint64_t retained_bytes = 0;
  for (const ConnectionStatistics& connection :
       host.get_core().get_statistics(host.read_clock()).connections) {
    if (connection.replay_pending_messages != 0) {
      return "replay: the replay does not finish";
    }
    retained_bytes += connection.retained_bytes;
  }
  if (retained_bytes > host.get_config().max_outbox_size / 4) {
    return fmt::format("replay: {} retained bytes exceed a quarter of max_size", retained_bytes);
  }
  const Result<std::vector<LostMessages>> losses = list_losses(*stores_[0]);
  return losses ? find_wrong_loss(config_.scenario, *losses, oracle_.get_store(0),
                                  *oracle_.get_replays(), oracle_.get_log(), sender,
                                  host.get_config().name)
                : "replay: list_losses failed: " + losses.error().message;
}

}  // namespace pullwire::sim
