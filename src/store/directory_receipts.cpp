#include "store/directory_receipts.hpp"

#include <condition_variable>
#include <utility>

#include "crypto/system_random.hpp"
#include "store/local_receipts.hpp"
#include "store/log.hpp"

namespace pullwire {
namespace {

constexpr LogFormat kReceiptFormat{.name = "receipts", .magic = {'P', 'W', 'R', 'C'}, .version = 2};

/// Calls that arrive during a sync share the next one, which one of them performs for all.
/// The table holds only what is durable.
class DirectoryReceiptStore final : public LocalReceiptStore {
 public:
  DirectoryReceiptStore(Log log, ReceiptTable table)
      : LocalReceiptStore(log.get_id(), std::move(table)), log_(std::move(log)) {}

  bool is_durable() const override { return true; }

  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    Request request{.changes = {receipts, compactions}};
    std::unique_lock lock(queue_mutex_);
    queue_.push_back(&request);
    group_finished_.wait(lock, [&] { return request.result || !is_writing_; });
    if (request.result) {
      return *request.result;
    }
    is_writing_ = true;
    const std::vector<Request*> group = std::exchange(queue_, {});
    lock.unlock();
    Status status = commit_group(group);
    lock.lock();
    for (Request* member : group) {
      member->result = status;
    }
    is_writing_ = false;
    group_finished_.notify_all();
    return status;
  }

 private:
  struct Request {
    ReceiptChanges changes;
    std::optional<Status> result;
  };

  Status commit_group(const std::vector<Request*>& group) {
    FrameBody changes;
    for (const Request* member : group) {
      encode_receipt_changes(member->changes, changes);
    }
    Status status =
        log_.commit_changes(changes, get_table().estimate_encoded_size(),
                            [this](FrameBody& body) { get_table().encode_state(body); });
    if (status) {
      for (const Request* member : group) {
        apply_changes(member->changes);
      }
    }
    return status;
  }

  /// Used only by the thread that set `is_writing_`.
  Log log_;
  std::mutex queue_mutex_;
  std::condition_variable group_finished_;
  std::vector<Request*> queue_;
  bool is_writing_ = false;
};

}  // namespace

Result<std::shared_ptr<ReceiptStore>> open_directory_receipts(
    FileSystem& file_system, RandomSource& random, const std::filesystem::path& directory,
    const LogOptions& options) {
  ReceiptTable table;
  Result<Log> log = Log::open(file_system, random, directory, kReceiptFormat, options,
                              std::bind_front(&ReceiptTable::replay_frame, &table));
  if (!log) {
    return log.error();
  }
  return std::shared_ptr<ReceiptStore>(
      std::make_shared<DirectoryReceiptStore>(std::move(*log), std::move(table)));
}

Result<ReceiptInspection> inspect_receipts(FileSystem& file_system,
                                           const std::filesystem::path& directory) {
  ReceiptTable table;
  const auto description = inspect_log(file_system, directory, kReceiptFormat,
                                       std::bind_front(&ReceiptTable::replay_frame, &table));
  if (!description) {
    return description.error();
  }
  ReceiptInspection inspection{*description, table.export_senders()};
  inspection.senders.erase(kEpochRecordName);
  return inspection;
}

Result<std::shared_ptr<ReceiptStore>> ReceiptStore::in_directory(
    const std::filesystem::path& directory) {
  SystemRandom random;
  return open_directory_receipts(get_posix_file_system(), random, directory);
}

}  // namespace pullwire
