#include "store/backends/directory_rows.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "store/backends/memory_receipts.hpp"

namespace pullwire {
namespace {

/// The values are stored and must not change.
enum class RecordType : std::uint8_t {
  /// Versions 1 and 2.
  legacy_receipt = 1,
  /// Versions 1 and 2. Deletes the receipts of one stream that end at or below a sequence.
  legacy_erasure = 2,
  row = 3,
  /// Precedes the rows of its frame.
  page = 4,
  incarnation = 5,
  /// Like `page`.
  mirrored_page = 6,
};

constexpr const char* kStampFileName = "receipts.stamp";
constexpr std::size_t kMaxCachedRowCount = 32768;
/// For the logged rows, and again for the cached ones. A row of rejections or replies is large.
constexpr std::uint64_t kMaxRowMemory = 16_MiB;
/// Bounds the delay of a commit, however many pages there are.
constexpr std::size_t kMaxRewrittenPageCount = 128;
constexpr std::size_t kMaxRepairedPageCount = 16;
/// No page is rewritten only for its second copy unless this much is free, which the log may need.
constexpr std::uint64_t kMinRepairSpace = 32_MiB;
constexpr std::uint64_t kPageRecordSize = 48;

std::uint64_t estimate_record_size(const RowMap::value_type& row) {
  return row.first.size() + row.second.value.size() + 6;
}

}  // namespace

void encode_changes(const PageMap& pages, const RowMap& rows,
                    const std::optional<Incarnation>& incarnation, FrameBody& body) {
  if (incarnation) {
    body.write_fixed(RecordType::incarnation);
    body.write_fixed(*incarnation);
  }
  for (const auto& [first_key, page] : pages) {
    body.write_fixed(page.is_mirrored ? RecordType::mirrored_page : RecordType::page);
    body.write_string(first_key);
    body.write_varint(page.offset);
    body.write_varint(page.size);
    body.write_fixed(page.checksum);
  }
  for (const auto& [key, row] : rows) {
    body.write_fixed(RecordType::row);
    write_row({key, row.version, row.value}, body);
  }
}

void DirectoryRows::replay_frame(FrameKind kind, ByteReader& body) {
  if (kind == FrameKind::checkpoint) {
    *this = {};
  }
  RowChanges changes;
  while (body.get_remaining() > 0) {
    const auto type = body.read_fixed<RecordType>();
    if (type == RecordType::row) {
      const RowView row = read_row(body);
      changes.rows[std::string(row.key)] = {row.version, std::string(row.value)};
    } else if (type == RecordType::page || type == RecordType::mirrored_page) {
      PageLocation& page = changes.pages[std::string(body.read_string(kMaxRowKeySize))];
      page = {body.read_varint(INT64_MAX), body.read_varint(UINT32_MAX),
              body.read_fixed<std::uint32_t>(), type == RecordType::mirrored_page};
    } else if (type == RecordType::incarnation) {
      changes.incarnation = body.read_fixed<Incarnation>();
    } else if (type == RecordType::legacy_receipt) {
      replay_legacy_receipt(body);
    } else if (type == RecordType::legacy_erasure) {
      replay_legacy_erasure(body);
    } else {
      body.mark_invalid();
    }
  }
  apply_changes(std::move(changes));
}

void DirectoryRows::replay_legacy_receipt(ByteReader& body) {
  const LegacyReceipt receipt{
      .sender_name = std::string(body.read_string(kMaxRowKeySize / 2)),
      .stream_id = body.read_fixed<StreamId>(),
      .stream_index = body.read_varint(),
      .sequences = {body.read_varint(), body.read_varint()},
      .verdict = static_cast<Verdict>(body.read_varint(static_cast<int>(Verdict::forgotten))),
      .tag = read_optional(body),
      .rejection_code = static_cast<std::uint32_t>(body.read_varint(UINT32_MAX)),
      .rejection_reason = std::string(body.read_string(SIZE_MAX))};
  // The empty name held the latest epoch.
  if (!receipt.sender_name.empty()) {
    legacy_receipts_.try_emplace(
        {receipt.sender_name, receipt.stream_id, receipt.sequences.begin, receipt.sequences.end},
        receipt);
  }
}

void DirectoryRows::replay_legacy_erasure(ByteReader& body) {
  const std::string name(body.read_string(SIZE_MAX));
  const auto stream_id = body.read_fixed<StreamId>();
  const std::uint64_t below = body.read_varint();
  const auto end = legacy_receipts_.upper_bound({name, stream_id, below, UINT64_MAX});
  for (auto entry = legacy_receipts_.lower_bound({name, stream_id, 0, 0}); entry != end;) {
    entry = entry->second.sequences.end <= below ? legacy_receipts_.erase(entry) : std::next(entry);
  }
}

Status DirectoryRows::finish_replay(Directory& directory) {
  std::vector<LegacyReceipt> receipts;
  for (auto& [key, receipt] : std::exchange(legacy_receipts_, {})) {
    receipts.push_back(std::move(receipt));
  }
  MemoryReceiptStore migrated({});
  if (Status status = import_legacy_receipts(migrated, receipts); !status) {
    return status;
  }
  apply_changes({.rows = migrated.copy_rows()});
  return pages_.open_file(directory);
}

Result<Incarnation> DirectoryRows::renew_incarnation(Directory& directory) const {
  const auto former_file = directory.open_file(kStampFileName);
  if (!former_file) {
    return former_file.error();
  }
  const Result<std::uint64_t> former_stamp = *former_file ? (*former_file)->get_change_stamp() : 0;
  const auto file = former_stamp ? directory.create_file(kStampFileName) : former_stamp.error();
  Status status = file ? (*file)->sync_data() : file.error();
  status = status ? directory.sync_entries() : status;
  const Result<std::uint64_t> stamp = status ? (*file)->get_change_stamp() : status.error();
  if (!stamp) {
    return stamp.error();
  }
  const bool continues = incarnation_ && incarnation_->stamp == *former_stamp;
  return Incarnation{
      continues ? incarnation_->number : incarnation_.value_or(Incarnation()).number + 1, *stamp};
}

void DirectoryRows::apply_changes(RowChanges changes) {
  incarnation_ = changes.incarnation ? changes.incarnation : incarnation_;
  pages_.replace_pages(changes.pages);
  for (const auto& [first_key, page] : changes.pages) {
    const auto next = pages_.get_pages().upper_bound(first_key);
    for (auto row = logged_rows_.lower_bound(first_key);
         row != logged_rows_.end() &&
         (next == pages_.get_pages().end() || row->first < next->first);
         row = logged_rows_.erase(row)) {
      logged_size_ -= estimate_record_size(*row);
    }
  }
  for (auto& [key, row] : changes.rows) {
    const auto [entry, is_new] = logged_rows_.try_emplace(key);
    if (is_new) {
      if (const auto cached = cached_rows_.find(key); cached != cached_rows_.end()) {
        cached_size_ -= estimate_record_size(*cached);
        cached_rows_.erase(cached);
      }
    } else {
      logged_size_ -= estimate_record_size(*entry);
    }
    entry->second = std::move(row);
    logged_size_ += estimate_record_size(*entry);
  }
}

void DirectoryRows::encode_state(FrameBody& body) const {
  encode_changes(pages_.get_pages(), logged_rows_, incarnation_, body);
}

std::uint64_t DirectoryRows::estimate_state_size() const {
  return logged_size_ + kPageRecordSize * pages_.get_pages().size();
}

Result<PageMap> DirectoryRows::write_pages(Directory& directory, std::size_t max_row_count) {
  PageMap written;
  const bool is_log_too_large = logged_size_ > kMaxRowMemory;
  const bool is_log_full = is_log_too_large || logged_rows_.size() > max_row_count;
  const bool can_repair = !is_log_full && pages_.has_unprotected_keys() && [&] {
    const Result<std::uint64_t> space = directory.get_free_space();
    return !space || *space >= kMinRepairSpace;
  }();
  std::set<std::string> unprotected_keys =
      pages_.take_unprotected_keys(can_repair ? kMaxRepairedPageCount : 0);
  if (!is_log_full && unprotected_keys.empty()) {
    return written;
  }
  struct PageChanges {
    PageMap::const_iterator page;
    std::vector<RowView> rows;
    std::uint64_t size = 0;
  };
  std::vector<PageChanges> changes;
  for (const auto& [key, row] : logged_rows_) {
    const auto page = pages_.find_page(key);
    if (changes.empty() || changes.back().page != page) {
      if (!is_log_full && unprotected_keys.erase(page->first) == 0) {
        continue;
      }
      changes.push_back({page});
    }
    changes.back().rows.push_back({key, row.version, row.value});
    changes.back().size += row.value.size();
  }
  for (const std::string& key : unprotected_keys) {
    changes.push_back({pages_.find_page(key)});
  }
  // The pages with the most changes free the most memory for each write.
  std::ranges::stable_sort(changes, std::greater(), [&](const PageChanges& page) {
    return is_log_too_large ? page.size : page.rows.size();
  });
  changes.resize(std::min(changes.size(), kMaxRewrittenPageCount));
  pages_.reclaim_space();
  for (const auto& [page, rows, size] : changes) {
    if (const Status status = pages_.rewrite_page(directory, page->first, rows, written); !status) {
      return status.error();
    }
  }
  const Status status = pages_.sync_pages();
  return status ? Result(std::move(written)) : status.error();
}

Result<VersionedValue> DirectoryRows::find_row(const std::string& key) {
  for (const RowMap* rows : {&logged_rows_, &cached_rows_}) {
    if (const auto found = rows->find(key); found != rows->end()) {
      return found->second;
    }
  }
  const Result<RowPages::Page> page = pages_.read_page(*pages_.find_page(key));
  if (!page) {
    return page.error();
  }
  if (page->is_damaged) {
    return VersionedValue{1, kDamagedValue};
  }
  const auto found = std::ranges::lower_bound(page->rows, key, {}, &RowView::key);
  if (found == page->rows.end() || found->key != key) {
    return VersionedValue();
  }
  if (cached_rows_.size() >= kMaxCachedRowCount || cached_size_ > kMaxRowMemory) {
    cached_rows_.clear();
    cached_size_ = 0;
  }
  const auto cached =
      cached_rows_.try_emplace(key, found->version, std::string(found->value)).first;
  cached_size_ += estimate_record_size(*cached);
  return cached->second;
}

Result<std::vector<StoredRow>> DirectoryRows::list_rows(const RowRange& range,
                                                        std::vector<const RowMap*> layers) const {
  layers.push_back(&logged_rows_);
  std::vector<StoredRow> rows;
  RowPages::Page page;
  auto next_page = pages_.find_page(range.begin);
  for (std::string from = range.begin; rows.size() < range.max_count;) {
    // Of the rows with the lowest key at or above `from`, that of the first layer holds.
    RowView lowest{range.end};
    for (const RowMap* layer : layers) {
      if (const auto row = layer->lower_bound(from);
          row != layer->end() && row->first < lowest.key) {
        lowest = {row->first, row->second.version, row->second.value};
      }
    }
    const auto row = std::ranges::lower_bound(page.rows, from, {}, &RowView::key);
    if (row != page.rows.end()) {
      lowest = row->key < lowest.key ? *row : lowest;
    } else if (next_page != pages_.get_pages().end() && next_page->first < lowest.key) {
      auto loaded = pages_.read_page(*next_page);
      if (!loaded) {
        return loaded.error();
      }
      if (loaded->is_damaged) {
        rows.push_back({std::max(from, next_page->first), 1, kDamagedValue});
        loaded->rows.clear();
      }
      ++next_page;
      page = std::move(*loaded);
      continue;
    }
    if (lowest.key == range.end) {
      break;
    }
    if (!lowest.value.empty()) {
      rows.push_back({std::string(lowest.key), lowest.version, std::string(lowest.value)});
    }
    from = std::string(lowest.key) + '\0';
  }
  return rows;
}

Result<RowMap> DirectoryRows::export_rows() const {
  RowMap rows = logged_rows_;
  for (const auto& entry : pages_.get_pages()) {
    const Result<RowPages::Page> page = pages_.read_page(entry);
    if (!page) {
      return page.error();
    }
    if (page->is_damaged) {
      return Error{ErrorCode::corrupt_storage, fmt::format("the page at offset {} of {} is damaged",
                                                           entry.second.offset, kPageFileName)};
    }
    for (const RowView& row : page->rows) {
      rows.try_emplace(std::string(row.key), row.version, std::string(row.value));
    }
  }
  std::erase_if(rows, [](const auto& row) { return row.second.value.empty(); });
  return rows;
}

}  // namespace pullwire
