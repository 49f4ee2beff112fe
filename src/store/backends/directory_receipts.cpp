#include "store/backends/directory_receipts.hpp"

#include <condition_variable>
#include <ranges>
#include <utility>

#include "crypto/system_random.hpp"
#include "store/backends/directory_rows.hpp"
#include "store/log/log.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {
namespace {

constexpr LogFormat kReceiptFormat{.name = "receipts", .magic = {'P', 'W', 'R', 'C'}, .version = 3};

/// Moves the rows of `newer` into `rows`.
void merge_rows(RowMap& newer, RowMap& rows) {
  newer.merge(rows);
  rows = std::exchange(newer, {});
}

/// One transaction runs at a time, but commits that arrive during a sync share the next one. A
/// transaction may therefore read rows that are not durable yet; its commit then covers them.
class DirectoryReceiptStore final : public ReceiptStore {
 public:
  DirectoryReceiptStore(Log log, DirectoryRows rows, const Incarnation& incarnation,
                        std::size_t max_logged_row_count)
      : id_(log.get_id()),
        incarnation_(incarnation.number),
        max_logged_row_count_(max_logged_row_count),
        log_(std::move(log)),
        rows_(std::move(rows)),
        changes_{.incarnation = incarnation} {
    // If this fails, as on a full disk, the next commit records the incarnation.
    std::unique_lock lock(mutex_);
    std::ignore = sync_queued_rows(lock);
  }

  UniqueId get_id() const override { return id_; }
  bool is_durable() const override { return true; }
  bool is_shared() const override { return false; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override;

 private:
  class Transaction;

  /// Returns when all that was queued before the call is durable, or has failed to become so.
  Status sync_queued_rows(std::unique_lock<std::mutex>& lock) {
    const std::uint64_t commit_number = started_commit_count_ + 1;
    commit_finished_.wait(lock, [&] {
      return finished_commit_count_ >= commit_number ||
             finished_commit_count_ == started_commit_count_;
    });
    if (finished_commit_count_ < commit_number) {
      ++started_commit_count_;
      commit_status_ = commit_queued_rows(lock);
      ++finished_commit_count_;
      commit_finished_.notify_all();
    }
    return commit_status_;
  }

  Status commit_queued_rows(std::unique_lock<std::mutex>& lock) {
    merge_rows(queued_rows_, changes_.rows);
    if (changes_.rows.empty() && !changes_.incarnation) {
      return {};
    }
    if (changes_.pages.empty()) {
      // If this fails, as on a full disk, the rows stay in the log.
      if (auto pages = rows_.write_pages(log_.get_directory(), max_logged_row_count_)) {
        changes_.pages = std::move(*pages);
      }
    }
    lock.unlock();
    FrameBody body;
    encode_changes(changes_.pages, changes_.rows, changes_.incarnation, body);
    Status status = log_.commit_changes(body, rows_.estimate_state_size(),
                                        [this](FrameBody& state) { rows_.encode_state(state); });
    status = status ? rows_.check_page_file() : status;
    lock.lock();
    if (status) {
      rows_.apply_changes(std::exchange(changes_, {}));
    }
    return status;
  }

  UniqueId id_;
  std::uint64_t incarnation_;
  std::size_t max_logged_row_count_;
  /// Used only by the thread that commits.
  Log log_;
  /// Guards the members below. Only the thread that commits changes `changes_` and the state of
  /// `rows_`, so it reads them without the lock.
  std::mutex mutex_;
  DirectoryRows rows_;
  /// Being committed. After a failure they may be on the disk, and are part of the next commit.
  RowChanges changes_;
  RowMap queued_rows_;
  std::uint64_t started_commit_count_ = 0;
  std::uint64_t finished_commit_count_ = 0;
  Status commit_status_;
  std::condition_variable commit_finished_;
};

class DirectoryReceiptStore::Transaction final : public ReceiptTransaction {
 public:
  explicit Transaction(DirectoryReceiptStore& store) : lock_(store.mutex_), store_(store) {}

  Status lock_rows(std::span<const std::string> /*keys*/) override { return {}; }

  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    std::vector<StoredRow> rows;
    for (const std::string& key : keys) {
      Result<VersionedValue> row = find_row(key);
      if (!row) {
        return row.error();
      }
      if (row->version != 0) {
        rows.push_back({key, row->version, std::move(row->value)});
      }
    }
    return rows;
  }

  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    std::vector<std::vector<StoredRow>> results;
    for (const RowRange& range : ranges) {
      auto rows = store_.rows_.list_rows(range, {layers_.begin(), layers_.end()});
      if (!rows) {
        return rows.error();
      }
      results.push_back(std::move(*rows));
    }
    return results;
  }

  Status write_rows(std::vector<StoredRow> rows) override {
    for (StoredRow& row : rows) {
      const Result<VersionedValue> stored = find_row(row.key);
      // A damaged page has a row for every key, which must not keep a new one from being created.
      if (!stored || (stored->version + 1 != row.version && stored->value != kDamagedValue)) {
        return stored ? make_version_conflict(row, stored->version) : stored.error();
      }
      written_rows_[std::move(row.key)] = {row.value.empty() ? 0 : row.version,
                                           std::move(row.value)};
    }
    return {};
  }

  Status commit() override {
    merge_rows(written_rows_, store_.queued_rows_);
    Status status = store_.sync_queued_rows(lock_);
    lock_.unlock();
    return status;
  }

  std::uint64_t get_incarnation() const override { return store_.incarnation_; }

 private:
  Result<VersionedValue> find_row(const std::string& key) {
    for (const RowMap* layer : layers_) {
      if (const auto found = layer->find(key); found != layer->end()) {
        return found->second;
      }
    }
    return store_.rows_.find_row(key);
  }

  std::unique_lock<std::mutex> lock_;
  DirectoryReceiptStore& store_;
  RowMap written_rows_;
  std::array<const RowMap*, 3> layers_{&written_rows_, &store_.queued_rows_, &store_.changes_.rows};
};

Result<std::unique_ptr<ReceiptTransaction>> DirectoryReceiptStore::begin_transaction(
    TransactionKind /*kind*/) {
  return std::unique_ptr<ReceiptTransaction>(std::make_unique<Transaction>(*this));
}

/// A file that was moved or restored from a backup may exist only in the page cache.
Status sync_page_file(Directory& directory) {
  const auto file = directory.open_file(kPageFileName);
  if (!file) {
    return file.error();
  }
  return *file != nullptr ? (*file)->sync_data() : Status();
}

Result<ReceiptInspection> read_directory(FileSystem& file_system,
                                         const std::filesystem::path& path) {
  DirectoryRows rows;
  const auto description = inspect_log(file_system, path, kReceiptFormat,
                                       std::bind_front(&DirectoryRows::replay_frame, &rows));
  const auto directory = description ? file_system.open_directory(path, DirectoryAccess::read_only)
                                     : description.error();
  const Status status = directory ? rows.finish_replay(**directory) : directory.error();
  Result<RowMap> exported = status ? rows.export_rows() : status.error();
  if (!exported) {
    return exported.error();
  }
  exported->erase(kRevocationRowKey);
  ReceiptInspection inspection{*description};
  // In this order, the verdict pages precede the stream rows, whose `forgotten` they override.
  std::map<StreamId, StreamReceipts> verdicts;
  for (auto& [key, row] : std::views::reverse(*exported)) {
    std::optional<RowContent> content = decode_row(key, {{}, row.version, std::move(row.value)});
    if (!content) {
      return Error{ErrorCode::corrupt_storage, path.string() + " has a damaged receipt row"};
    }
    if (const auto* page = std::get_if<VerdictPageRow>(&*content)) {
      auto& runs = verdicts[get_key_stream_id(key.substr(0, 1 + sizeof(StreamId)))].runs;
      runs.insert(runs.end(), page->runs.rbegin(), page->runs.rend());
    } else if (auto* stream = std::get_if<StreamRow>(&*content)) {
      StreamReceipts& merged = verdicts[get_key_stream_id(key)];
      std::vector<OutcomeRun> runs = std::exchange(merged.runs, {});
      std::ranges::reverse(runs);
      std::ranges::move(stream->receipts.runs, std::back_inserter(runs));
      for (const OutcomeRun& run : runs) {
        merged.add_run(run);
      }
      stream->receipts.runs = std::move(merged.runs);
      inspection.senders[stream->sender_name][get_key_stream_id(key)] = std::move(stream->receipts);
    }
  }
  return inspection;
}

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_directory_receipts(
    FileSystem& file_system, RandomSource& random, const std::filesystem::path& directory,
    const LogOptions& options, std::size_t max_logged_row_count) {
  DirectoryRows rows;
  Result<Log> log = Log::open(file_system, random, directory, kReceiptFormat, options,
                              std::bind_front(&DirectoryRows::replay_frame, &rows));
  Status status = log ? rows.finish_replay(log->get_directory()) : log.error();
  status = status ? sync_page_file(log->get_directory()) : status;
  if (status && log->get_version() != kReceiptFormat.version) {
    FrameBody state;
    rows.encode_state(state);
    status = log->upgrade_format(state);
  }
  const auto incarnation = status ? rows.renew_incarnation(log->get_directory()) : status.error();
  if (!incarnation) {
    return incarnation.error();
  }
  return std::shared_ptr<ReceiptStore>(std::make_shared<DirectoryReceiptStore>(
      std::move(*log), std::move(rows), *incarnation, max_logged_row_count));
}

Result<ReceiptInspection> inspect_receipts(FileSystem& file_system,
                                           const std::filesystem::path& directory) {
  // A running receiver may use the space of a page again after the log was read.
  constexpr int kAttemptCount = 3;
  for (int attempt = 1;; ++attempt) {
    auto inspection = read_directory(file_system, directory);
    if (inspection || inspection.error().code != ErrorCode::corrupt_storage ||
        attempt == kAttemptCount) {
      return inspection;
    }
  }
}

Result<std::shared_ptr<ReceiptStore>> ReceiptStore::in_directory(
    const std::filesystem::path& directory) {
  SystemRandom random;
  return open_directory_receipts(get_posix_file_system(), random, directory);
}

}  // namespace pullwire
