// Claims as one appended entry for each commit. docs/contributors/receipt-log.md has the rules.
#pragma once

#include <unordered_map>

#include "base/id_hash.hpp"
#include "base/interval_set.hpp"
#include "store/receipt_log/log_entries.hpp"

namespace pullwire {

class RowCache;

/// The only writer of the claims of one log. Its transactions have a LogTable, and run one at a
/// time. Replace it with one of a new id after an error of `check_out`, and whenever one of its
/// transactions may still be running. Not thread-safe.
class PULLWIRE_API LogWriter {
 public:
  /// The first `check_out` creates the log.
  explicit LogWriter(const LogId& id);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  ~LogWriter();

  const LogId& get_id() const { return id_; }

  /// Returns whether its memory grants all of `receipts`. Otherwise, call `check_out`.
  bool grant_claims(std::span<const Receipt> receipts);
  /// Returns those of `receipts` whose streams it lacks, or has with another ownership.
  std::vector<Receipt> list_missing_claims(std::span<const Receipt> receipts) const;
  /// Reads the recalls, checks out the streams that it lacks, commits `transaction`, and then
  /// decides the claims. `receipts` may be empty once the log exists.
  Result<std::vector<ClaimResult>> check_out(ReceiptTransaction& transaction,
                                             std::span<const Receipt> receipts);

  /// Takes the receipts of the latest decision, which has granted them all. They stay granted only
  /// if this succeeds; otherwise call `handle_failed_append`.
  Status append_claims(ReceiptTransaction& transaction, std::span<const Receipt> receipts);
  /// Follows `append_claims` in its transaction, and takes the same receipts with their replies.
  Status append_replies(ReceiptTransaction& transaction, std::span<const Receipt> receipts);
  /// Without this call, the transaction of `append_claims` counts as rolled back.
  void handle_commit();
  void handle_failed_append() { needs_checkout_ = true; }

  /// Returns the `last_index` for `fold_log`. Call it between two transactions.
  std::uint64_t prepare_fold();
  /// Returns the size of the entries that it has appended since `prepare_fold`.
  std::size_t get_unfolded_size() const { return unfolded_size_; }
  /// Returns the sorted row keys of the connections whose lock waits for `append_claims`.
  const std::vector<std::string>& get_connection_keys() const { return connection_keys_; }

 private:
  struct Stream {
    ConnectionKey connection;
    Ownership ownership;
    IntervalSet settled;
    /// The key of its index row, until that exists.
    std::optional<std::string> missing_index_key;
  };

  ClaimResult decide_claim(const Receipt& receipt) const;
  /// Adds the granted claims to the memory, until `discard_open_claims`.
  std::vector<ClaimResult> decide_claims(std::span<const Receipt> receipts);
  void discard_open_claims();
  /// Appends an entry, forgets the streams that were recalled before it, and returns its index.
  Result<std::uint64_t> read_recalls(LogTable& table);
  /// Requires that the connections of `receipts` are locked.
  Status check_out_streams(RowCache& cache, std::span<const Receipt> receipts);
  Status append_entry(ReceiptTransaction& transaction, std::string bytes);

  const LogId id_;
  ClaimEncoder encoder_;
  /// Set once the log exists.
  std::optional<std::uint64_t> incarnation_;
  /// Of its latest committed entry.
  std::uint64_t last_index_ = 0;
  std::size_t unfolded_size_ = 0;
  bool needs_checkout_ = false;
  std::unordered_map<StreamId, Stream, IdHash> streams_;
  std::vector<std::string> connection_keys_;
  /// These three are of the transaction that has not committed.
  std::vector<std::pair<Stream*, SequenceRange>> open_claims_;
  std::vector<Stream*> newly_indexed_streams_;
  std::uint64_t open_entry_count_ = 0;
};

}  // namespace pullwire
