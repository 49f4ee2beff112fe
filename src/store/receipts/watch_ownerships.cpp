#include "store/receipts/watch_ownerships.hpp"

#include "store/fleet/member_rows.hpp"

namespace pullwire {
namespace {

std::string make_contest_key() {
  return {static_cast<char>(RowKind::contest)};
}

}  // namespace

Result<WatchResult> watch_ownerships(ReceiptStore& store,
                                     std::span<const CheckOperation> operations) {
  WatchResult result;
  const Status status = run_transaction(
      store, TransactionKind::read, [&](ReceiptTransaction& transaction, RowCache& cache) {
        CachedRow& cached = cache.request_row(make_contest_key());
        const CachedRow& members = cache.request_row(make_member_key());
        Status loaded = cache.load_rows();
        result.members = read_member_row(members);
        if (loaded && !cached.is_damaged) {
          const auto* row = cached.find_content<ContestRow>();
          result.contest_state = {transaction.get_incarnation(),
                                  row != nullptr ? row->latest_mark : UniqueId()};
        }
        return loaded;
      });
  if (!status || operations.empty()) {
    return status ? Result(std::move(result)) : status.error();
  }
  auto checks = check_ownerships(store, operations);
  if (!checks) {
    return checks.error();
  }
  result.checks = std::move(*checks);
  return result;
}

Status publish_contest(RowCache& cache, const UniqueId& mark) {
  CachedRow& cached = cache.request_locked_row(make_contest_key());
  Status status = cache.load_rows();
  cached.change_content<ContestRow>().latest_mark = mark;
  return status;
}

}  // namespace pullwire
