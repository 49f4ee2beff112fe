#include "store/fleet/member_rows.hpp"

namespace pullwire {

std::string make_member_key() {
  return {static_cast<char>(RowKind::members)};
}

std::optional<MemberRow> take_member_row(CachedRow& cached) {
  if (cached.is_damaged) {
    return std::nullopt;
  }
  auto* row = cached.find_content<MemberRow>();
  return row != nullptr ? std::move(*row) : MemberRow();
}

Result<AttachBatchResult> attach_with_members(ReceiptStore& store,
                                              std::span<const AttachOperation> operations) {
  AttachBatchResult result;
  if (std::ranges::any_of(operations, [](const AttachOperation& operation) {
        return operation.request.member_list_digest.has_value();
      })) {
    const Status status = run_transaction(
        store, TransactionKind::read, [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
          CachedRow& cached = cache.request_row(make_member_key());
          Status loaded = cache.load_rows();
          result.members = take_member_row(cached);
          return loaded;
        });
    if (!status) {
      return status.error();
    }
  }
  auto attaches = attach_connections(store, operations);
  if (!attaches) {
    return attaches.error();
  }
  result.attaches = std::move(*attaches);
  return result;
}

}  // namespace pullwire
