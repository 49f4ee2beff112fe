#include "store/fleet/member_rows.hpp"

#include "store/fleet/member_loads.hpp"

namespace pullwire {
namespace {

Result<std::optional<MemberRow>> load_member_row(ReceiptStore& store) {
  std::optional<MemberRow> row;
  const Status status = run_transaction(
      store, TransactionKind::read, [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
        const CachedRow& cached = cache.request_row(make_member_key());
        Status loaded = cache.load_rows();
        row = read_member_row(cached);
        return loaded;
      });
  return status ? Result(std::move(row)) : status.error();
}

}  // namespace

std::string make_member_key() {
  return {static_cast<char>(RowKind::members)};
}

std::optional<MemberRow> read_member_row(const CachedRow& cached) {
  if (cached.is_damaged) {
    return std::nullopt;
  }
  const auto* row = std::get_if<MemberRow>(&cached.content);
  return row != nullptr ? *row : MemberRow();
}

Error make_damaged_members_error() {
  return {ErrorCode::corrupt_storage,
          "the member lists of the store are damaged; add each member again, with its addresses"};
}

Result<AttachBatchResult> attach_with_members(ReceiptStore& store,
                                              std::span<const AttachOperation> operations) {
  AttachBatchResult result;
  if (std::ranges::any_of(operations, [](const AttachOperation& operation) {
        return operation.request.member_list_digest.has_value();
      })) {
    auto members = load_member_row(store);
    if (!members) {
      return members.error();
    }
    result.members = std::move(*members);
  }
  auto attaches = attach_connections(store, operations);
  if (!attaches) {
    return attaches.error();
  }
  result.attaches = std::move(*attaches);
  return result;
}

Result<std::vector<MemberStatus>> list_group_members(ReceiptStore& store) {
  const auto row = load_member_row(store);
  if (!row || !*row) {
    return row ? make_damaged_members_error() : row.error();
  }
  std::vector<MemberStatus> statuses;
  std::vector<RowRange> ranges;
  for (const GroupList& group : (*row)->groups) {
    for (const GroupMember& member : group.list.members) {
      statuses.push_back({group.group_name, member});
      ranges.push_back(make_load_range(member.name));
    }
  }
  const auto transaction = store.begin_transaction(TransactionKind::read);
  const auto loads = transaction ? list_ranges(**transaction, ranges) : transaction.error();
  if (!loads) {
    return loads.error();
  }
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    add_load((*loads)[index], statuses[index]);
  }
  return statuses;
}

}  // namespace pullwire
