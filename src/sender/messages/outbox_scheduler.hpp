// Decides what a sender asks of its outbox next, and passes the responses to its connections.
#pragma once

#include "sender/messages/message_ledger.hpp"

namespace pullwire {

/// One request is out at a time. Commits and reads take turns, except that those of urgent lanes go
/// first.
class OutboxScheduler {
 public:
  OutboxScheduler(SenderContext& context, RecoveredOutbox recovered);

  /// Returns what the outbox holds for `name`, which from now on counts as connected.
  RecoveredConnection take_recovered_connection(const std::string& name);
  /// Ledgers are added in the order of their connection indexes, and must stay valid.
  void add_ledger(MessageLedger& ledger);
  /// The name of a report-only connection still counts as not connected.
  void add_report_only_ledger(MessageLedger& ledger);
  /// Keeps the ledger's state for `take_recovered_connection`.
  void remove_report_only_ledger(const MessageLedger& ledger);
  /// The next poll visits the connection, in case the caller changes the ledger.
  MessageLedger& get_ledger(std::uint32_t connection_index) {
    MessageLedger& ledger = *ledgers_.at(connection_index);
    context_.poll_schedule.mark_connection(connection_index);
    return ledger;
  }

  /// Returns null if no request is due or one is still out. It is valid until `handle_response`.
  const OutboxRequest* take_request(Instant now);
  void handle_response(Instant now, const OutboxResponse& response);
  /// Asks for `OutboxStore::repair_journal` once no other request is due.
  void request_repair() { is_repair_due_ = true; }
  /// Returns whether records are waiting for, or in, a request.
  bool has_records() const { return context_.outbox.has_records(); }
  /// Returns whether a closed sender will never write to its outbox again.
  bool is_finished() const;
  bool has_unstored_messages() const { return context_.outbox.get_unstored_charge() != 0; }
  bool has_failed() const { return context_.storage_health.has_failed(); }
  /// Reports a request that hangs. Returns the time of the next call, which is after `now`.
  Instant run_timers(Instant now);

  const std::vector<std::string>& get_recovered_names() const { return recovered_names_; }
  const std::map<std::string, RecoveredConnection>& get_unconnected() const { return unconnected_; }
  /// Describes each name that is not connected and has pending messages.
  std::vector<ConnectionStatistics> list_unconnected_names(Instant now) const;
  /// Implements `Sender::remove_from_outbox`, up to the wait for its commit.
  Status remove_entries(Instant now, const std::string& name, std::uint64_t end_sequence);
  bool has_unsynced_removal() const { return unsynced_removal_count_ != 0; }
  /// The application has got every `storage_damaged` event so far.
  void acknowledge_damage_report(Instant now);

  /// Gives an outcome to each message that is neither stored nor in the request that is out.
  void close();
  /// Follows `close` if the disk hangs or fails: withdraws the remaining messages that are not
  /// stored, and gives them the outcome `unknown`.
  void abandon_messages();
  /// Returns the withdrawn messages that a restart may find on the disk without their cancellation.
  std::vector<Withdrawal> list_withdrawals() const;

 private:
  struct NameUsage {
    std::uint64_t charge = 0;
    /// Null while the name is not connected.
    MessageLedger* ledger = nullptr;
  };

  void store_clock(Instant now);
  /// Returns whether it has put a read for a connection with `priority` into `request_`.
  bool prepare_read(Instant now, Priority priority);
  /// Returns whether it has put a read into `request_`, which then precedes a commit that is due.
  bool choose_read(Instant now, bool is_commit_due);
  void handle_commit(Instant now, const OutboxResponse& response);
  void handle_read(Instant now, const OutboxRead& read, const OutboxResponse& response);
  /// The names that `usage` lacks keep their values.
  void update_usage(const OutboxUsage& usage);

  SenderContext& context_;
  std::vector<MessageLedger*> ledgers_;
  std::map<std::string, MessageLedger*> report_only_ledgers_;
  std::map<std::string, RecoveredConnection> unconnected_;
  std::vector<std::string> recovered_names_;
  std::map<std::string, NameUsage> usage_;
  OutboxRequest request_;
  /// When the request that is out was taken.
  std::optional<Instant> request_time_;
  /// The connection of the last read.
  std::size_t read_index_ = 0;
  /// By Priority, the connection of the last read.
  std::array<std::size_t, 2> class_read_indexes_{};
  /// Between the reads of the normal class and the requests that pass them.
  PriorityShare share_;
  /// By connection index, when a read that has failed is tried again.
  std::map<std::size_t, Instant> read_retry_times_;
  /// By connection index, how many reads in a row have failed.
  std::map<std::size_t, std::int64_t> read_failure_counts_;
  std::size_t unsynced_removal_count_ = 0;
  /// The names of those removals.
  std::set<std::string> removal_names_;
  bool has_damage_report_ = false;
  bool is_repair_due_ = false;
};

}  // namespace pullwire
