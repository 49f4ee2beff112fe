#include "store/receipts/loss_rows.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::size_t kRowsPerTransaction = 4096;

Status delete_losses(RowCache& cache, std::span<const LostMessages> losses) {
  std::vector<CachedRow*> rows;
  for (const LostMessages& loss : losses) {
    rows.push_back(&cache.request_locked_row(make_loss_key(loss)));
  }
  Status status = cache.load_rows();
  for (CachedRow* row : rows) {
    row->delete_content();
  }
  return status;
}

}  // namespace

Status store_losses(RowCache& cache, std::span<const LostMessages> losses) {
  std::vector<CachedRow*> rows;
  for (const LostMessages& loss : losses) {
    rows.push_back(&cache.request_row(make_loss_key(loss)));
  }
  Status status = cache.load_rows();
  for (std::size_t index = 0; index < losses.size(); ++index) {
    if (rows[index]->find_content<LossRow>() == nullptr) {
      rows[index]->change_content<LossRow>() = {losses[index].previous_tag, losses[index].max_tag};
    }
  }
  return status;
}

Result<std::vector<LostMessages>> list_losses(ReceiptStore& store) {
  std::vector<LostMessages> losses;
  RowRange range = make_prefix_range({static_cast<char>(RowKind::loss)}, kRowsPerTransaction);
  while (true) {
    const auto transaction = store.begin_transaction(TransactionKind::read);
    const auto rows = transaction ? list_ranges(**transaction, {&range, 1}) : transaction.error();
    if (!rows) {
      return rows.error();
    }
    for (const StoredRow& row : rows->front()) {
      LostMessages& loss = losses.emplace_back(decode_loss_key(row.key));
      // A damaged row still names its messages.
      if (const std::optional<RowContent> content = decode_row(row.key, row)) {
        loss.previous_tag = std::get<LossRow>(*content).previous_tag;
        loss.max_tag = std::get<LossRow>(*content).max_tag;
      }
    }
    if (rows->front().size() < range.max_count) {
      break;
    }
    range.begin = rows->front().back().key + '\0';
  }
  std::ranges::sort(losses, {}, [](const LostMessages& loss) {
    return std::tie(loss.key, loss.generation, loss.range.sequences.begin);
  });
  return losses;
}

Status acknowledge_losses(ReceiptStore& store, std::span<const LostMessages> losses) {
  Status status;
  while (status && !losses.empty()) {
    const std::span batch = losses.first(std::min(losses.size(), kRowsPerTransaction));
    status = run_transaction(store, TransactionKind::write,
                             [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
                               return delete_losses(cache, batch);
                             });
    losses = losses.subspan(batch.size());
  }
  return status;
}

}  // namespace pullwire
