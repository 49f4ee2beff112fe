#include "store/fleet/member_loads.hpp"

namespace pullwire {
namespace {

/// Covers 64 receivers with 64 I/O threads each.
constexpr std::size_t kMaxLoadRowCount = 4096;
constexpr Duration kLoadTimeout = 3 * kLoadRepeatInterval;

/// The sum of the rows of one start of one receiver.
struct ReceiverLoad {
  std::vector<const StoredRow*> rows;
  WallTime report_time = WallTime::min();
  std::uint64_t connection_count = 0;
};

/// Returns the loads by start time, without damaged rows.
std::map<WallTime, ReceiverLoad> group_loads(const std::vector<StoredRow>& rows) {
  std::map<WallTime, ReceiverLoad> loads;
  for (const StoredRow& row : rows) {
    if (const std::optional<RowContent> content = decode_row(row.key, row)) {
      const auto& shard = std::get<MemberLoadRow>(*content);
      ReceiverLoad& load = loads[shard.start_time];
      load.rows.push_back(&row);
      load.report_time = std::max(load.report_time, shard.report_time);
      load.connection_count += shard.connection_count;
    }
  }
  return loads;
}

}  // namespace

RowRange make_load_range(const std::string& member_name) {
  return make_prefix_range(make_sender_key(RowKind::member_load, member_name), kMaxLoadRowCount);
}

void add_load(const std::vector<StoredRow>& rows, MemberStatus& status) {
  for (const auto& [start_time, load] : group_loads(rows)) {
    status.connection_count += load.connection_count;
    status.report_time = std::max(status.report_time, std::optional(load.report_time));
  }
}

Status delete_stale_loads(ReceiptTransaction& transaction, RowCache& cache,
                          const std::string& member_name, const MemberLoadRow& own_load) {
  const RowRange range = make_load_range(member_name);
  const auto listed = list_ranges(transaction, {&range, 1});
  if (!listed) {
    return listed.error();
  }
  for (const auto& [start_time, load] : group_loads(listed->front())) {
    // A stored time has whole microseconds. A report time in the future is from a wrong clock.
    if (abs(start_time - own_load.start_time) >= 1us &&
        abs(load.report_time - own_load.report_time) > kLoadTimeout) {
      for (const StoredRow* row : load.rows) {
        cache.add_row(*row).delete_content();
      }
    }
  }
  return {};
}

}  // namespace pullwire
