#include "store/receipts/tag_ranges.hpp"

#include "store/receipts/row_cache.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxRangeCount = 16;
/// An owner that has crashed never releases its reservation. The oldest one becomes a range.
constexpr std::size_t kMaxReservationCount = 8;

/// Merges the two ranges of the older half that add the fewest tags, so that the gaps between the
/// tags of different programs remain.
void merge_nearest_ranges(std::vector<TagRange>& ranges) {
  std::tuple<std::uint64_t, std::size_t, std::size_t> nearest{UINT64_MAX, 1, 0};
  for (std::size_t later = 1; later < ranges.size() / 2; ++later) {
    for (std::size_t earlier = 0; earlier < later; ++earlier) {
      const std::uint64_t gap_begin = std::min(ranges[earlier].max_tag, ranges[later].max_tag);
      const std::uint64_t gap_end = std::max(ranges[earlier].min_tag, ranges[later].min_tag);
      nearest = std::min(nearest, {gap_end - std::min(gap_begin, gap_end), later, earlier});
    }
  }
  const auto [gap, later, earlier] = nearest;
  ranges[earlier].widen(ranges[later]);
  ranges[earlier].stream_id = {};
  ranges.erase(ranges.begin() + static_cast<std::ptrdiff_t>(later));
}

}  // namespace

void TagRow::add_range(TagRange range) {
  if (const auto found = std::ranges::find(ranges, range.stream_id, &TagRange::stream_id);
      found != ranges.end()) {
    range.widen(*found);
    ranges.erase(found);
  }
  ranges.push_back(range);
  if (ranges.size() > kMaxRangeCount) {
    merge_nearest_ranges(ranges);
  }
}

void TagRow::set_reservation(const UniqueId& owner_token, const std::optional<TagRange>& range) {
  std::erase_if(reservations,
                [&](const TagReservation& other) { return other.owner_token == owner_token; });
  if (range) {
    reservations.push_back({owner_token, *range});
  }
  if (reservations.size() > kMaxReservationCount) {
    add_range(reservations.front().range);
    reservations.erase(reservations.begin());
  }
}

void TagRow::close_stream(std::optional<std::uint64_t> max_tag) {
  const StreamId stream_id = std::exchange(open_stream, std::nullopt).value().stream_id;
  const std::optional<TagRange> range = find_range(stream_id);
  // A merge or a restore may have removed the lowest tag. A stream that uses no tags has only 0.
  if (max_tag > (range ? range->max_tag : 0)) {
    add_range({stream_id, range ? range->min_tag : 0, *max_tag});
  }
}

std::optional<TagRange> TagRow::find_range(const StreamId& stream_id) const {
  const auto found = std::ranges::find(ranges, stream_id, &TagRange::stream_id);
  return found != ranges.end() ? std::optional(*found) : std::nullopt;
}

std::vector<TagRange> TagRow::list_ranges() const {
  std::vector<TagRange> all = ranges;
  std::ranges::transform(reservations, std::back_inserter(all), &TagReservation::range);
  return all;
}

std::optional<std::uint64_t> TagRow::find_max_tag() const {
  const std::vector<TagRange> all = list_ranges();
  return all.empty() ? std::nullopt
                     : std::optional(std::ranges::max(all, {}, &TagRange::max_tag).max_tag);
}

bool TagRow::covers_tag(const StreamId& stream_id, std::uint64_t tag) const {
  const auto has_tag = [&](const TagRange& range) {
    return (range.stream_id == stream_id || range.stream_id == StreamId()) &&
           range.min_tag <= tag && tag <= range.max_tag;
  };
  return (open_stream && open_stream->stream_id == stream_id) ||
         std::ranges::any_of(ranges, has_tag) ||
         std::ranges::any_of(reservations, has_tag, &TagReservation::range);
}

void ForeignTags::add_row(const TagRow& row, const StreamId& own_stream_id) {
  for (const TagRange& range : row.list_ranges()) {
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
            rows[index]->is_changed = true;
            for (const TagRange& range : operations[index].ranges) {
              row->add_range(range);
            }
            row->set_reservation(operations[index].owner_token, operations[index].reservation);
            result = *row;
          }
        }
        return loaded;
      });
  return status ? Result(std::move(results)) : status.error();
}

}  // namespace pullwire
