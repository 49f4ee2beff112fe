// What the receipt stores that only one process can open have in common.
#pragma once

#include <mutex>

#include "store/receipt_table.hpp"

namespace pullwire {

/// Answers reads from memory, so that they never wait for a disk. The epoch is constant.
class LocalReceiptStore : public ReceiptStore {
 public:
  LocalReceiptStore(const UniqueId& id, ReceiptTable table) : id_(id), table_(std::move(table)) {}

  UniqueId get_id() const final { return id_; }

  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& /*receiver_id*/) final {
    return load_sender(sender_name);
  }

  Result<SenderReceipts> load_sender(const std::string& sender_name) final {
    const std::scoped_lock lock(table_mutex_);
    return SenderReceipts{.epoch = 1, .receipts = table_.find_receipts(sender_name)};
  }

 protected:
  void apply_changes(const ReceiptChanges& changes) {
    const std::scoped_lock lock(table_mutex_);
    table_.apply_changes(changes);
  }

  /// The caller must exclude concurrent calls of `apply_changes`.
  const ReceiptTable& get_table() const { return table_; }

 private:
  UniqueId id_;
  std::mutex table_mutex_;
  ReceiptTable table_;
};

}  // namespace pullwire
