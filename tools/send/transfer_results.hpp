// Acts on each file's outcome: prints it, deletes the file, or schedules another attempt.
#pragma once

#include <map>

#include "send/option_records.hpp"
#include "send/removal_space.hpp"
#include "send/send_settings.hpp"
#include "send/source_records.hpp"
#include "send/transfer_ledger.hpp"

namespace pullwire::tool {

class TransferResults {
 public:
  TransferResults(const SendSettings& settings, InputQueue& inputs, const Output& output)
      : settings_(settings), inputs_(inputs), output_(output) {}

  /// Counts a file of an earlier run as a failure until some attempt delivers it with its
  /// headers. `transfer` must have an identity.
  void expect_file(const std::shared_ptr<const Transfer>& transfer) {
    incomplete_identities_.emplace(transfer->identity.value(), transfer);
  }
  /// Reads the SourceRecords. Call it once the outbox is open, if that is a directory.
  void open_records(const std::string& connection_name) {
    records_.emplace(settings_.sender.outbox);
    receiver_hash_ = hash_fields({connection_name});
  }
  /// Adds the `pending` record of `transfer`, which has a last part and no input.
  void expect_source(const Transfer& transfer, const SourceKey& key,
                     const std::optional<UniqueId>& options_hash);
  /// Returns the record that an earlier attempt has left for `input`, which has `state`, or null.
  const SourceRecord* claim_record(const InputFile& input, const SourceState& state);
  /// Call it when each input has had an attempt. Only the first call has an effect.
  void erase_old_records();
  void finish_transfer(Transfer& transfer);
  /// Takes the `ranges` of EventKind::receipts_lost.
  void handle_lost_receipts(const std::vector<StreamRange>& ranges);
  /// A probe waits for a connection, whose attach reports the receipts that are lost.
  void set_connected(bool is_connected) { is_connected_ = is_connected; }
  /// For a file that is not sent yet because it is open for writing, with --watch.
  void wait_for_writer(InputFile input);
  /// Deletes a file that has `input.delivered_state`, queues its probe, or reports why it stays.
  void remove_file(InputFile input);
  SpaceReserve& get_space_reserve() { return space_reserve_; }
  bool has_waiting_probes() const { return !waiting_probes_.empty(); }
  /// Probes share one entry, so those of another directory wait until that is unused.
  bool can_start_probe() const;
  /// Returns the transfer of the next probe, or null after reporting a failure.
  /// It also returns null after removing a raw file that needs only the connection.
  std::shared_ptr<Transfer> start_probe();
  /// Queues the removals that lacked disk space again, if another one has succeeded since.
  void retry_blocked_removals();
  /// Makes the removals so far durable, with one sync per directory, and then the records of the
  /// sources that stay. Returns whether the outbox may forget the outcomes so far.
  bool sync_results();
  /// Counts each delivered file whose receipt is lost as a failure, and names it.
  void report_lost_files();
  /// Reports each input that is still waiting as `not_sent`, or as not removed.
  void report_waiting_files(std::string_view reason);
  /// From now on, no file is queued again.
  void stop_retrying() { may_retry_ = false; }

  std::size_t get_delivered_count() const { return delivered_count_; }
  std::size_t get_failed_count() const { return failed_count_ + incomplete_identities_.size(); }
  /// Delivered files that --remove had to leave.
  std::size_t get_unremoved_count() const { return unremoved_count_; }
  /// With --watch, which keeps no list of delivered files, any lost receipt counts.
  bool may_have_lost_files() const { return settings_.is_watching && !lost_ranges_.empty(); }

 private:
  struct DeliveredFile {
    MessageId last_part_id;
    std::string label;
    bool is_lost = false;
  };

  bool is_in_lost_range(const MessageId& id) const;
  /// Updates the records with the outcome of `transfer`.
  void record_outcome(Transfer& transfer);
  void sync_removals();
  /// Erases the entries of `incomplete_identities_` that `transfer` decides: its own, and if it is
  /// delivered, those of other attempts that are not known to have other headers.
  void erase_expected_files(const Transfer& transfer);
  void finish_probe(const Transfer& transfer);
  void report_unremoved_file(const InputFile& input, std::string_view reason);
  void handle_removal_error(InputFile input, const std::runtime_error& error);
  void handle_failure(Transfer& transfer);
  void print_transfer(const Transfer& transfer) const;
  void defer_with_backoff(InputFile input);

  const SendSettings& settings_;
  InputQueue& inputs_;
  const Output& output_;
  bool may_retry_ = true;
  bool is_connected_ = false;
  std::size_t delivered_count_ = 0;
  std::size_t failed_count_ = 0;
  std::size_t unremoved_count_ = 0;
  std::deque<InputFile> waiting_probes_;
  std::weak_ptr<ProbeEntry> probe_entry_;
  std::filesystem::path probe_directory_;
  /// Without --watch, the removals that lacked disk space, with their errors.
  std::vector<std::pair<InputFile, std::string>> blocked_removals_;
  SpaceReserve space_reserve_;
  bool has_freed_space_ = false;
  /// The removed files of each directory that has not been synced.
  std::map<std::filesystem::path, std::vector<InputFile>> unsynced_removals_;
  std::optional<SourceRecords> records_;
  UniqueId options_hash_ = hash_options(settings_.is_raw, settings_.headers);
  UniqueId receiver_hash_;
  bool has_erased_old_records_ = false;
  bool has_record_error_ = false;
  /// Empty with --watch.
  std::vector<DeliveredFile> delivered_files_;
  std::vector<StreamRange> lost_ranges_;
  /// Files that the outbox held a part of, and that this run has not delivered.
  std::multimap<std::uint64_t, std::shared_ptr<const Transfer>> incomplete_identities_;
};

}  // namespace pullwire::tool
