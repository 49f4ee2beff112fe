#include "store/receipts/record_attempts.hpp"

namespace pullwire {
namespace {

/// Each crash leaves one attempt in the row. Beyond this many, the oldest is dropped.
constexpr std::size_t kMaxStoredAttemptCount = 1024;

AttemptResult apply_operation(const AttemptOperation& operation,
                              std::vector<StoredAttempt>& attempts) {
  std::erase_if(attempts, [&](const StoredAttempt& stored) {
    return std::ranges::count(operation.finished_attempts, stored.attempt) != 0;
  });
  for (StoredAttempt& stored : attempts) {
    stored.has_process_ended |= stored.receiver_identity == operation.receiver_identity &&
                                std::ranges::count(operation.running_attempts, stored.attempt) == 0;
  }
  if (!operation.new_attempt) {
    return AttemptResult::recorded;
  }
  const auto is_crash = [&](const StoredAttempt& stored) {
    return stored.has_process_ended &&
           stored.attempt.message_id == operation.new_attempt->message_id;
  };
  if (std::ranges::count_if(attempts, is_crash) >= operation.max_attempt_count) {
    return AttemptResult::refused;
  }
  // Each unfinished attempt may yet turn out to be a crash.
  const auto attempt_count = std::ranges::count_if(attempts, [&](const StoredAttempt& stored) {
    return stored.attempt.message_id == operation.new_attempt->message_id;
  });
  if (attempt_count + 1 >= operation.max_attempt_count && !operation.is_exclusive) {
    return AttemptResult::needs_exclusion;
  }
  if (attempts.size() >= kMaxStoredAttemptCount) {
    attempts.erase(attempts.begin());
  }
  attempts.push_back({*operation.new_attempt, operation.receiver_identity});
  return AttemptResult::recorded;
}

}  // namespace

Result<AttemptResult> record_attempts(ReceiptStore& store,
                                      std::span<const AttemptOperation> operations) {
  AttemptResult result = AttemptResult::refused;
  const Status status = run_transaction(
      store, TransactionKind::write, [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
        CachedRow& cached = cache.request_locked_row({static_cast<char>(RowKind::attempts)});
        Status loaded = cache.load_rows();
        if (loaded) {
          result =
              apply_operation(operations.front(), cached.change_content<AttemptRow>().attempts);
        }
        return loaded;
      });
  return status ? Result(result) : status.error();
}

}  // namespace pullwire
