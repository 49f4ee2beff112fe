#include "store/receipts/record_attempts.hpp"

namespace pullwire {
namespace {

/// Each crash leaves one attempt in the row. Beyond this many, the oldest is dropped.
constexpr std::size_t kMaxStoredAttemptCount = 1024;

bool apply_operation(const AttemptOperation& operation, std::vector<DeliveryAttempt>& attempts) {
  for (const DeliveryAttempt& attempt : operation.finished_attempts) {
    std::erase(attempts, attempt);
  }
  if (!operation.new_attempt) {
    return true;
  }
  if (std::ranges::count(attempts, operation.new_attempt->message_id,
                         &DeliveryAttempt::message_id) >= operation.max_attempt_count) {
    return false;
  }
  if (attempts.size() >= kMaxStoredAttemptCount) {
    attempts.erase(attempts.begin());
  }
  attempts.push_back(*operation.new_attempt);
  return true;
}

}  // namespace

Result<bool> record_attempts(ReceiptStore& store, std::span<const AttemptOperation> operations) {
  bool is_accepted = false;
  const Status status = run_transaction(
      store, TransactionKind::write, [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
        CachedRow& cached = cache.request_locked_row({static_cast<char>(RowKind::attempts)});
        Status loaded = cache.load_rows();
        if (loaded) {
          is_accepted =
              apply_operation(operations.front(), cached.change_content<AttemptRow>().attempts);
        }
        return loaded;
      });
  return status ? Result<bool>(is_accepted) : status.error();
}

}  // namespace pullwire
