#include "sqlite_checkpoint_markers.hpp"

#include <algorithm>
#include <set>

#include "sqlite_wal_index.hpp"

namespace pullwire::sqlite {
namespace {

/// It exceeds the size of any result of `list_spared_numbers`.
constexpr std::int64_t kMarkerCount = 12;

constexpr const char* kFindTable =
    "SELECT 1 FROM main.sqlite_master WHERE name = 'pullwire_markers'";
constexpr const char* kCreateTable = R"(
  CREATE TABLE IF NOT EXISTS main.pullwire_markers (
    slot INTEGER PRIMARY KEY, commit_number INTEGER, number_sum INTEGER,
    wal_salt INTEGER, wal_frame_count INTEGER, padding BLOB))";
constexpr const char* kInsertMarkers = R"(
  WITH RECURSIVE slots(slot) AS (SELECT 1 UNION ALL SELECT slot + 1 FROM slots WHERE slot < $2)
  INSERT INTO main.pullwire_markers
  SELECT slot, slot, slot * (slot + 1) / 2, 0, 0, zeroblob($1 / 2) FROM slots)";
constexpr const char* kSelectMarkers = R"(
  SELECT slot, commit_number, number_sum, wal_salt, wal_frame_count
  FROM main.pullwire_markers ORDER BY commit_number)";
constexpr const char* kUpdateMarker = R"(
  UPDATE main.pullwire_markers
  SET padding = zeroblob($1 / 2), commit_number = $3, number_sum = $4,
      wal_salt = $5, wal_frame_count = $6
  WHERE slot = $2)";

struct Marker {
  std::int64_t slot = 0;
  std::int64_t commit_number = 0;
  /// Modulo 2^64, since a damaged row may have any value.
  std::uint64_t number_sum = 0;
  /// The WAL as the transaction found it. Its commit may have started another one.
  std::int64_t wal_salt = 0;
  std::int64_t wal_frame_count = 0;
};

/// Returns the markers by ascending `commit_number`.
Result<std::vector<Marker>> read_markers(const StatementRunner& run_statement) {
  const auto rows = run_statement({kSelectMarkers});
  if (!rows) {
    return rows.error();
  }
  std::vector<Marker> markers;
  for (const sql::Row& row : *rows) {
    markers.push_back({get_integer(row, 0), get_integer(row, 1),
                       static_cast<std::uint64_t>(get_integer(row, 2)), get_integer(row, 3),
                       get_integer(row, 4)});
  }
  return markers;
}

bool has_expected_sum(const std::vector<Marker>& markers) {
  std::uint64_t sum = 0;
  for (const Marker& marker : markers) {
    sum += static_cast<std::uint64_t>(marker.commit_number);
  }
  return markers.empty() || sum == markers.back().number_sum;
}

/// A checkpoint stops at a reader's mark or at the WAL's end, and a new mark is at that end.
std::set<std::int64_t> list_spared_numbers(const std::vector<Marker>& markers,
                                           const volatile std::uint32_t* header) {
  std::vector<std::int64_t> frame_counts{0, header[kFrameCountIndex]};
  // In the order in which a concurrent checkpoint passes a value on.
  for (std::size_t index = 0; index < kWalReadLockCount; ++index) {
    frame_counts.push_back(header[kFirstWalReadMarkIndex + index]);
  }
  frame_counts.push_back(header[kAttemptedCountIndex]);
  frame_counts.push_back(header[kCheckpointedCountIndex]);
  const std::int64_t salt = read_wal_salt(header);
  std::set<std::int64_t> numbers{markers.back().commit_number};
  for (const std::int64_t frame_count : frame_counts) {
    const auto last = std::find_if(markers.rbegin(), markers.rend(), [&](const Marker& marker) {
      return marker.wal_salt != salt || marker.wal_frame_count < frame_count;
    });
    if (last != markers.rend()) {
      numbers.insert(last->commit_number);
    }
  }
  return numbers;
}

}  // namespace

Result<bool> has_consistent_markers(const StatementRunner& run_statement) {
  const auto tables = run_statement({kFindTable});
  if (!tables || tables->empty()) {
    return tables ? Result(true) : tables.error();
  }
  const auto markers = read_markers(run_statement);
  return markers ? Result(has_expected_sum(*markers)) : markers.error();
}

Result<bool> write_marker(const volatile std::uint32_t* header, const sql::Value& page_size,
                          const StatementRunner& run_statement) {
  auto rows = run_statement({kCreateTable});
  auto markers = rows ? read_markers(run_statement) : rows.error();
  if (markers && markers->empty()) {
    rows = run_statement({kInsertMarkers, {page_size, kMarkerCount}});
    markers = rows ? read_markers(run_statement) : rows.error();
  }
  if (!markers) {
    return markers.error();
  }
  if (markers->empty() || !has_expected_sum(*markers)) {
    return false;
  }
  const std::set<std::int64_t> spared_numbers = list_spared_numbers(*markers, header);
  const auto replaced = std::ranges::find_if(*markers, [&](const Marker& marker) {
    return !spared_numbers.contains(marker.commit_number);
  });
  if (replaced == markers->end()) {
    return false;
  }
  const std::uint64_t number = static_cast<std::uint64_t>(markers->back().commit_number) + 1;
  const std::uint64_t sum =
      markers->back().number_sum + number - static_cast<std::uint64_t>(replaced->commit_number);
  rows = run_statement({kUpdateMarker,
                        {page_size, replaced->slot, static_cast<std::int64_t>(number),
                         static_cast<std::int64_t>(sum), read_wal_salt(header),
                         std::int64_t{header[kFrameCountIndex]}}});
  return rows ? Result(true) : rows.error();
}

}  // namespace pullwire::sqlite
