// Hosts with observed applications, the faults that can hit them, and the final checks.
#pragma once

#include <deque>

#include "lab/sim/host_configs.hpp"
#include "lab/sim/observed_applications.hpp"

namespace pullwire::sim {

enum class ReceiptMode : std::uint8_t {
  memory,
  directory,
  /// The application's database, written by the library after `consume`.
  database,
  /// The application's database, written in the transaction that applies the message.
  transaction,
};

struct WorldConfig {
  /// Supplies the seed, the hosts, the links and the network events. `durable` selects the
  /// outboxes. The load and the other events are not applied.
  lab::Scenario scenario;
  DeploymentOptions deployment;
  HostModel host_model;
  ReceiptMode receipt_mode = ReceiptMode::memory;
  /// If true, all aggregators use the same database, if they use one.
  bool has_one_database = false;
  /// This receiver gets a database of its own, which the oracle does not see. So any outcome from
  /// it is a violation.
  std::optional<std::uint32_t> foreign_store_receiver;
  /// As in SenderOptions. Without it, the senders must resubmit nothing.
  bool has_increasing_tags = true;
  /// If true, the last gateway has the name of gateway 0 and is not started.
  bool has_clone_host = false;
  TraceLevel trace_level = TraceLevel::none;
  /// If true, each message has its own codec or none, and some are malformed.
  bool has_compression = false;
};

/// The default is an empty disk.
struct DiskSnapshot {
  lab::DiskImage image;
  /// The oracle's model of a sender's disk.
  OutboxModel outbox;
};

/// Every process starts at t=0. A process that cannot open its store tries again.
class World {
 public:
  explicit World(WorldConfig config);

  const WorldConfig& get_config() const { return config_; }
  Environment& get_environment() { return environment_; }
  const std::vector<MessageHistory>& get_messages() const { return oracle_.get_messages(); }
  const Oracle& get_oracle() const { return oracle_; }
  std::deque<ObservedSender>& get_senders() { return senders_; }
  std::deque<ObservedReceiver>& get_receivers() { return receivers_; }
  /// Null unless the receipts are in the application's database.
  ApplicationStore* get_store(std::uint32_t aggregator) { return stores_[aggregator].get(); }

  void run_for(Duration duration);
  /// Runs until each sender that is running or due to start has all its outcomes and reports.
  /// Reports a violation after `timeout`, or once any of them has heard no outcome for a minute.
  /// Returns the longest time without an outcome.
  Duration finish_work(Duration timeout = Duration::max());
  /// `finish_work` does not wait for this sender.
  void excuse_sender(std::uint32_t index) { excused_senders_.insert(index); }
  bool is_sender_excused(std::uint32_t index) const { return excused_senders_.contains(index); }
  void require_sender(std::uint32_t index) { excused_senders_.erase(index); }
  /// Closes every running sender, and requires each receiver's budget to become whole.
  void close_and_check_budgets();

  /// Each of these does nothing if the process is already in that state.
  void start_sender(std::uint32_t index);
  void kill_sender(std::uint32_t index);
  /// Closes the sender with no time to drain. The process exits once its outbox is written.
  void close_sender(std::uint32_t index);
  /// Ends a suspend that the sender's clock does not count.
  void end_sender_suspend(std::uint32_t index);
  void start_receiver(std::uint32_t index);
  void kill_receiver(std::uint32_t index);

  DiskSnapshot take_snapshot(const lab::FakeDisk& disk);
  /// Each kills the process first.
  void restore_outbox(std::uint32_t sender, const DiskSnapshot& snapshot);
  void restore_receipts(std::uint32_t receiver, const DiskSnapshot& snapshot);
  /// Continues the process and the disk that `sender` has in `snapshot`, which must outlive this
  /// world. See SenderHost::resume_snapshot.
  void revert_sender(std::uint32_t sender, World& snapshot, Duration clock_skew);
  /// The receivers keep running. An empty `backup` wipes the database.
  void restore_database(std::uint32_t aggregator, RowMap backup, bool ends_incarnation = true);
  /// Gives the last gateway a snapshot of gateway 0.
  void clone_outbox(const DiskSnapshot& snapshot);
  void clone_receipts(std::uint32_t source, std::uint32_t target);

 private:
  void create_stores();
  void create_receivers();
  /// Returns whether to try again.
  bool handle_start_result(const std::string& name, const Status& status);
  void wait_for_sender_exit(std::uint32_t index);

  WorldConfig config_;
  Environment environment_;
  PayloadSource payloads_;
  Oracle oracle_;
  std::vector<std::shared_ptr<ApplicationStore>> stores_;
  std::deque<ObservedReceiver> receivers_;
  std::deque<ObservedSender> senders_;
  /// The senders that were started and not stopped since, even if opening the outbox failed.
  std::set<std::uint32_t> enabled_senders_;
  std::set<std::uint32_t> excused_senders_;
};

}  // namespace pullwire::sim
