#include "store/receipts/store_generation.hpp"

#include <algorithm>

#include "store/receipt_log/log_fold.hpp"

namespace pullwire {

Error make_damaged_generation_error() {
  return {ErrorCode::corrupt_storage,
          "the generation row of the receipt store is damaged; only a promotion with `discard` "
          "replaces it"};
}

CachedRow& request_generation_row(RowCache& cache) {
  return cache.request_row(kGenerationRowKey);
}

StoreGeneration get_store_generation(RowCache& cache) {
  const auto* row = request_generation_row(cache).find_content<StoreGeneration>();
  return row != nullptr ? *row : StoreGeneration();
}

std::uint64_t get_ownership_incarnation(RowCache& cache) {
  // A store may count its incarnations, so the generation is spread over all bits.
  constexpr std::uint64_t kOddMultiplier = 0x9e37'79b9'7f4a'7c15;
  return cache.get_transaction().get_incarnation() ^
         (get_store_generation(cache).generation * kOddMultiplier);
}

Result<StoreGeneration> commit_generation(ReceiptTransaction& transaction, PromotionMode mode,
                                          WallTime now) {
  if (mode != PromotionMode::replay && mode != PromotionMode::discard) {
    return Error{ErrorCode::invalid_argument, "mode must be `replay` or `discard`"};
  }
  RowCache cache(transaction, LogAccess::none);
  CachedRow& cached = cache.request_locked_row(kGenerationRowKey);
  if (const Status status = cache.load_rows(); !status) {
    return status.error();
  }
  // The row may have recorded a discard, which a replay would undo.
  if (cached.is_damaged && mode == PromotionMode::replay) {
    return make_damaged_generation_error();
  }
  StoreGeneration next = get_store_generation(cache);
  // Two replicas of one primary must not get the same generation, so it is no counter.
  next.generation = std::max(next.generation + 1, to_microseconds(now.time_since_epoch()));
  if (mode == PromotionMode::discard) {
    next.discard_generation = next.generation;
  }
  cached.change_content<StoreGeneration>() = next;
  Status status = cache.write_changes();
  status = status ? transaction.commit() : status;
  return status ? Result(next) : status.error();
}

Result<StoreGeneration> promote_store(ReceiptStore& store, PromotionMode mode, WallTime now) {
  const auto generation = [&]() -> Result<StoreGeneration> {
    const auto transaction = store.begin_transaction(TransactionKind::takeover);
    return transaction ? commit_generation(**transaction, mode, now) : transaction.error();
  }();
  const Status status = generation ? close_logs(store) : generation.error();
  return status ? generation : status.error();
}

Result<StoreGeneration> promote_store(ReceiptStore& store, PromotionMode mode) {
  return promote_store(store, mode, std::chrono::system_clock::now());
}

Result<StoreGeneration> read_store_generation(ReceiptStore& store) {
  StoreGeneration generation;
  const Status status = run_transaction(
      store, TransactionKind::read, [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
        const CachedRow& cached = request_generation_row(cache);
        const Status loaded = cache.load_rows();
        generation = get_store_generation(cache);
        return loaded && cached.is_damaged ? make_damaged_generation_error() : loaded;
      });
  return status ? Result(generation) : status.error();
}

}  // namespace pullwire
