// Receipts in the application's own database, which a primary and its standby share.
#pragma once

#include <map>

#include "base/random.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire::sim {

/// Survives every process, and fences by epoch as the PostgreSQL and SQLite stores do.
class ApplicationStore final : public ReceiptStore {
 public:
  explicit ApplicationStore(RandomSource& random);

  UniqueId get_id() const override { return receipts_->get_id(); }
  bool is_durable() const override { return true; }
  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& receiver_id) override;
  Result<SenderReceipts> load_sender(const std::string& sender_name) override;
  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& receiver_id) override;
  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override;

  /// The application's transaction. Returns `fenced` unless `epoch` is the sender's current one.
  Status commit_transaction(const Receipt& receipt, std::uint64_t epoch);
  /// While false, every call fails.
  void set_available(bool is_available) { is_available_ = is_available; }

 private:
  struct Ownership {
    UniqueId receiver_id;
    std::uint64_t epoch = 0;
  };

  std::shared_ptr<ReceiptStore> receipts_;
  std::map<std::string, Ownership> owners_;
  bool is_available_ = true;
};

}  // namespace pullwire::sim
