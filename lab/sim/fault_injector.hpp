// Random faults of processes, disks and applications.
#pragma once

#include <list>
#include <map>
#include <string>

#include "lab/sim/world.hpp"

namespace pullwire::sim {

class FaultInjector {
 public:
  /// Each injected fault is counted in `counts`.
  FaultInjector(World& world, SeededSource& random, std::map<std::string, std::uint64_t>& counts);

  /// Draws a subset of the fault kinds, and then faults of those kinds. Few kinds at a time reach
  /// states that a mix of all would keep resetting.
  void schedule_faults();
  /// Returns the injector of an equal world that has run until the given time since t=0.
  using ReplayFunction = std::function<FaultInjector&(Duration)>;
  /// Reverts gateway 0 up to three times, each time to its state in such a world.
  void schedule_reverts(SeededSource random, const ReplayFunction& replay_until);
  /// Undoes every fault. Afterwards one sender may stay paused or greedy or have messages that
  /// always fail, and one receiver of a standby pair may stay paused.
  void heal_world();
  /// Lets those messages succeed. Returns false if there are none.
  bool end_message_failures();

 private:
  struct FaultKind {
    const char* name;
    /// Returns false if the fault does not apply to the world or to its current state.
    bool (FaultInjector::*inject)();
  };
  static std::vector<FaultKind> list_fault_kinds();
  /// Returns whether the path of gateway 0 with this index is cut.
  using PathFilter = bool (*)(std::uint32_t);

  /// Runs `undo` after a random time, or when the world heals.
  void schedule_undo(Callback undo);
  void schedule_undo(Duration delay, Callback undo);
  /// Runs `step` on the current targets after `delay`, unless the world has healed.
  void schedule_step(Duration delay, Callback step);
  void schedule_snapshots();
  void take_snapshots();
  void draw_targets();
  SenderHost& get_sender_host() { return world_.get_senders()[sender_].get_host(); }
  ReceiverHost& get_receiver_host() { return world_.get_receivers()[receiver_].get_host(); }
  std::uint32_t get_aggregator() const {
    return receiver_ % world_.get_config().scenario.aggregators.count;
  }
  std::uint32_t get_clone_index() const {
    return static_cast<std::uint32_t>(world_.get_senders().size() - 1);
  }
  void send_small_message();
  void restart_sender();
  void schedule_restarts(Duration interval, std::uint32_t count);
  void schedule_sender_start(std::uint32_t index);
  void schedule_receiver_start();
  void pause_process(Process& process);
  void disturb_flows(std::optional<DurationRange> extra_delay, Duration length);
  void isolate_sender(Duration length) { disturb_flows(std::nullopt, length); }
  void fail_disk(lab::FakeDisk& disk);
  /// Lets a few more disk operations succeed, and then calls `kill` and cuts the power.
  void cut_power(lab::FakeDisk& disk, Callback kill);
  const DiskSnapshot& draw_snapshot(const std::vector<DiskSnapshot>& snapshots);
  /// Calls `apply(host, true)` on the receiver now, and `apply(host, false)` later.
  bool change_setting(const std::function<void(ReceiverHost&, bool)>& apply);
  void make_sender_greedy();
  void set_failing_share(std::uint32_t sender, double share);
  void leave_lasting_faults();
  /// May leave a rate cap or a memory quota on the first sender name, which a clone shares.
  void leave_lasting_policy();
  /// These three concern gateway 0.
  void schedule_burst(Duration time, std::uint32_t message_count, bool is_ordered);
  void schedule_path_cut(DurationRange period, PathFilter is_cut);
  void revert_sender(FaultInjector& snapshot, Duration snapshot_time, Duration clock_skew);

  bool kill_sender();
  bool close_sender();
  bool pause_sender();
  bool cut_sender_power();
  bool fail_sender_disk();
  bool restore_outbox();
  bool clone_outbox();
  bool announce_falsely();
  bool ignore_windows();
  bool restart_repeatedly();
  bool suspend_sender();
  bool remove_uplink();
  bool change_addresses();
  bool end_sessions();
  bool kill_receiver();
  bool drain_receiver();
  bool pause_receiver();
  bool suspend_receiver();
  bool isolate_receiver();
  bool delay_packets();
  bool cut_receiver_power();
  bool fail_receipt_store();
  bool delay_store();
  bool fail_over_database();
  bool restore_receipts();
  bool clone_receipts();
  bool restore_both_ends();
  bool restore_repeatedly();
  /// Backups of one stream return after more starts than an outbox or an attach lists.
  bool restore_old_backups();
  /// A clone delivers a message after a drain, and the store then returns to its drained state.
  bool restore_drained_store();
  /// A second sender of gateway 0's name restarts many times while gateway 0 keeps running.
  bool restart_second_sender();
  bool lose_attach_reply();
  bool stall_application();
  bool fail_messages();
  bool pause_admission();
  bool restrict_sender();
  bool shrink_budget();

  World& world_;
  SeededSource& random_;
  std::map<std::string, std::uint64_t>& counts_;
  /// The targets of the fault that is being injected.
  std::uint32_t sender_ = 0;
  std::uint32_t receiver_ = 0;
  bool is_healed_ = false;
  std::map<std::uint32_t, Callback> undos_;
  std::uint32_t next_undo_id_ = 0;
  std::vector<std::vector<DiskSnapshot>> sender_snapshots_;
  std::vector<std::vector<DiskSnapshot>> receiver_snapshots_;
  /// By aggregator.
  std::vector<std::vector<RowMap>> database_backups_;
  std::optional<std::uint32_t> failing_sender_;
  /// By (sender, receiver). Nothing means that the two cannot reach each other.
  std::multimap<std::pair<std::uint32_t, std::uint32_t>, std::optional<DurationRange>>
      extra_delays_;
  std::list<PathFilter> path_cuts_;
  /// The sender processes, by host and incarnation, that lack an uplink.
  std::set<std::pair<std::uint32_t, std::uint32_t>> reduced_senders_;
};

}  // namespace pullwire::sim
