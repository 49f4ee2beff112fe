// What the receipt stores that only one process can open have in common.
#pragma once

#include <mutex>

#include "store/receipt_table.hpp"

namespace pullwire {

/// No certificate has this name. Its one receipt ends at the latest epoch of a local store.
inline constexpr const char* kEpochRecordName = "";

/// Answers reads from memory, so that they never wait for a disk. All names that one receiver
/// attaches share an epoch, so a restart costs one commit and not one for each sender.
class LocalReceiptStore : public ReceiptStore {
 public:
  LocalReceiptStore(const UniqueId& id, ReceiptTable table);

  UniqueId get_id() const final { return id_; }
  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& receiver_id) final;
  Result<SenderReceipts> load_sender(const std::string& sender_name) final;
  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& receiver_id) final;

 protected:
  void apply_changes(const ReceiptChanges& changes) {
    const std::scoped_lock lock(table_mutex_);
    table_.apply_changes(changes);
  }

  /// The caller must exclude concurrent calls of `apply_changes`.
  const ReceiptTable& get_table() const { return table_; }

 private:
  struct Ownership {
    std::optional<UniqueId> receiver_id;
    std::uint64_t epoch = 0;
    bool is_first_owner = false;
  };

  Status change_owner(const std::string& sender_name, const UniqueId& receiver_id);

  UniqueId id_;
  /// Guards `latest_`, and is held while a new epoch is committed.
  std::mutex attach_mutex_;
  Ownership latest_;
  /// Guards the members below. Changing `owners_` needs both mutexes.
  std::mutex table_mutex_;
  ReceiptTable table_;
  std::unordered_map<std::string, Ownership> owners_;
  std::uint64_t takeover_count_ = 0;
};

}  // namespace pullwire
