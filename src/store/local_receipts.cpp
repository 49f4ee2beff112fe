#include "store/local_receipts.hpp"

#include <algorithm>

namespace pullwire {

LocalReceiptStore::LocalReceiptStore(const UniqueId& id, ReceiptTable table)
    : id_(id), table_(std::move(table)) {
  for (const Receipt& receipt : table_.find_receipts(kEpochRecordName)) {
    latest_.epoch = std::max(latest_.epoch, receipt.sequences.end);
  }
}

Status LocalReceiptStore::change_owner(const std::string& sender_name,
                                       const UniqueId& receiver_id) {
  if (latest_.receiver_id != receiver_id) {
    const std::uint64_t epoch = latest_.epoch + 1;
    const ReceiptCompaction record{
        kEpochRecordName, {}, epoch, {{kEpochRecordName, {}, 0, {0, epoch}, Verdict::forgotten}}};
    if (Status status = commit_receipts({}, {&record, 1}); !status) {
      return status;
    }
    latest_ = {receiver_id, epoch};
  }
  const std::scoped_lock lock(table_mutex_);
  const auto [owner, is_new] = owners_.insert_or_assign(sender_name, latest_);
  owner->second.is_first_owner = is_new;
  takeover_count_ += is_new ? 0 : 1;
  return {};
}

Result<SenderReceipts> LocalReceiptStore::attach_sender(const std::string& sender_name,
                                                        const UniqueId& receiver_id) {
  const std::scoped_lock lock(attach_mutex_);
  const auto owner = owners_.find(sender_name);
  if (owner == owners_.end() || owner->second.receiver_id != receiver_id) {
    if (const Status status = change_owner(sender_name, receiver_id); !status) {
      return status.error();
    }
  }
  return load_sender(sender_name);
}

Result<SenderReceipts> LocalReceiptStore::load_sender(const std::string& sender_name) {
  const std::scoped_lock lock(table_mutex_);
  const auto found = owners_.find(sender_name);
  const Ownership owner = found == owners_.end() ? Ownership() : found->second;
  return SenderReceipts{owner.epoch, table_.find_receipts(sender_name), owner.is_first_owner};
}

Result<std::optional<std::uint64_t>> LocalReceiptStore::count_takeovers(
    const UniqueId& /*receiver_id*/) {
  const std::scoped_lock lock(table_mutex_);
  return std::optional(takeover_count_);
}

}  // namespace pullwire
