#include "store/tag_ranges.hpp"

#include "store/row_cache.hpp"
#include "store/store_requests.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxRangeCount = 16;

void widen_range(TagRange& range, const TagRange& other) {
  range.min_tag = std::min(range.min_tag, other.min_tag);
  range.max_tag = std::max(range.max_tag, other.max_tag);
}

}  // namespace

void TagRow::add_range(TagRange range) {
  if (const auto found = std::ranges::find(ranges, range.stream_id, &TagRange::stream_id);
      found != ranges.end()) {
    widen_range(range, *found);
    ranges.erase(found);
  }
  ranges.push_back(range);
  if (ranges.size() > kMaxRangeCount) {
    widen_range(ranges[1], ranges[0]);
    ranges[1].stream_id = {};
    ranges.erase(ranges.begin());
  }
}

std::optional<std::uint64_t> TagRow::find_max_tag() const {
  return ranges.empty() ? std::nullopt
                        : std::optional(std::ranges::max(ranges, {}, &TagRange::max_tag).max_tag);
}

void ForeignTags::add_row(const TagRow& row, const StreamId& own_stream_id) {
  for (const TagRange& range : row.ranges) {
    if (range.stream_id != own_stream_id) {
      tags_.insert({clamp_tag(range.min_tag), clamp_tag(range.max_tag) + 1});
    }
  }
}

Result<std::vector<std::optional<TagRow>>> write_tags(ReceiptStore& store,
                                                      std::span<const TagOperation> operations) {
  std::vector<std::optional<TagRow>> results;
  // No connection row is locked, so it never waits for a transaction of the application.
  const Status status = run_transaction(
      store, TransactionKind::takeover,
      [&](ReceiptTransaction& /*transaction*/, RowCache& cache) -> Status {
        std::vector<CachedRow*> rows;
        for (const TagOperation& operation : operations) {
          rows.push_back(&cache.request_locked_row(make_tag_key(operation.key)));
        }
        Status loaded = cache.load_rows();
        for (std::size_t index = 0; loaded && index < rows.size(); ++index) {
          std::optional<TagRow>& result = results.emplace_back();
          if (auto* row = rows[index]->find_content<TagRow>()) {
            rows[index]->change_content<TagRow>().add_range(operations[index].range);
            result = *row;
          }
        }
        return loaded;
      });
  return status ? Result(std::move(results)) : status.error();
}

}  // namespace pullwire
