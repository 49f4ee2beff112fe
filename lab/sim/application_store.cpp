#include "lab/sim/application_store.hpp"

#include "store/memory_receipts.hpp"

namespace pullwire::sim {
namespace {

Error make_unavailable_error() {
  return {ErrorCode::storage, "the application's database is unavailable"};
}

}  // namespace

ApplicationStore::ApplicationStore(RandomSource& random)
    : receipts_(make_memory_receipts(random)) {}

Result<SenderReceipts> ApplicationStore::attach_sender(const std::string& sender_name,
                                                       const UniqueId& receiver_id) {
  Ownership& ownership = owners_[sender_name];
  if (is_available_ && ownership.receiver_id != receiver_id) {
    ownership = {receiver_id, ownership.epoch + 1};
  }
  return load_sender(sender_name);
}

Result<SenderReceipts> ApplicationStore::load_sender(const std::string& sender_name) {
  if (!is_available_) {
    return make_unavailable_error();
  }
  return SenderReceipts{owners_[sender_name].epoch, receipts_->load_sender(sender_name)->receipts};
}

Result<std::optional<std::uint64_t>> ApplicationStore::count_takeovers(
    const UniqueId& receiver_id) {
  if (!is_available_) {
    return make_unavailable_error();
  }
  std::uint64_t count = 0;
  for (const auto& [name, ownership] : owners_) {
    count += ownership.epoch - (ownership.receiver_id == receiver_id ? 1 : 0);
  }
  return std::optional(count);
}

Status ApplicationStore::commit_receipts(std::span<const Receipt> receipts,
                                         std::span<const ReceiptCompaction> compactions) {
  return is_available_ ? receipts_->commit_receipts(receipts, compactions)
                       : make_unavailable_error();
}

Status ApplicationStore::commit_transaction(const Receipt& receipt, std::uint64_t epoch) {
  if (is_available_ && owners_[receipt.sender_name].epoch != epoch) {
    return Error{ErrorCode::fenced, "another receiver owns " + receipt.sender_name};
  }
  return commit_receipts({&receipt, 1}, {});
}

}  // namespace pullwire::sim
