// The rows of a receipt directory that are kept on disk only. journal/receipt-directory.md gives
// the reasons.
#pragma once

#include <set>

#include "base/interval_set.hpp"
#include "store/backends/row_map.hpp"
#include "store/log/log_frame.hpp"

namespace pullwire {

inline constexpr const char* kPageFileName = "receipts.pages";

/// The sorted rows of one range of keys.
struct PageLocation {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint32_t checksum = 0;
  /// Whether a second copy begins in the file block after the first one's last.
  bool is_mirrored = false;
};
/// By the first key of the page's range, which ends where the next one begins.
using PageMap = std::map<std::string, PageLocation, std::less<>>;

/// Refers to the bytes that it was read from.
struct RowView {
  std::string_view key;
  std::uint64_t version = 0;
  std::string_view value;
};

/// Pages and log records encode a row alike.
void write_row(const RowView& row, FrameBody& body);
RowView read_row(ByteReader& reader);

/// A file of pages. A page is never overwritten: new pages take over its range when the log has
/// committed their locations, and only then is its space used again. Not thread-safe.
class RowPages {
 public:
  struct Page {
    std::vector<std::byte> bytes;
    std::vector<RowView> rows;
    bool is_damaged = false;
    bool has_damaged_values = false;
  };

  const PageMap& get_pages() const { return pages_; }
  PageMap::const_iterator find_page(std::string_view key) const;
  /// Opens the file if there are pages.
  Status open_file(Directory& directory);

  /// Fails if the file was deleted, moved, replaced or cut short.
  Status check_file() const;

  /// Reads an intact copy, or else one whose damage is confined to values. Those then fail their
  /// own checksums.
  Result<Page> read_page(const PageMap::value_type& entry) const;
  bool has_unprotected_keys() const { return !unprotected_keys_.empty(); }
  /// Returns, once each, the first keys of up to `max_count` pages that are known to lack a second
  /// intact copy.
  std::set<std::string> take_unprotected_keys(std::size_t max_count);
  /// Writes the rows of page `first_key` with `changes` to free space, without a sync, and adds the
  /// new pages to `written`. An empty value deletes a row. A damaged page stays as it is.
  Status rewrite_page(Directory& directory, const std::string& first_key,
                      std::span<const RowView> changes, PageMap& written);
  Status sync_pages() { return file_->sync_data(); }
  /// Puts `pages` in the place of those whose ranges they cover.
  void replace_pages(const PageMap& pages);
  /// Makes all space outside the current pages available.
  void reclaim_space();

 private:
  Result<Page> read_copy(const PageLocation& location, std::uint64_t offset) const;
  Status write_page(std::string_view first_key, const FrameBody& body, PageMap& written);

  std::unique_ptr<File> file_;
  /// No page has rows of two kinds. Every attach reads a horizon row and a report row, which seldom
  /// exist, so a damaged page that covered their keys would refuse all senders.
  PageMap pages_{{"", {}}, {"h", {}}, {"i", {}}, {"r", {}}, {"s", {}}};
  /// No page ends above this.
  std::uint64_t end_offset_ = 0;
  /// In bytes, at multiples of kFileBlockSize.
  IntervalSet free_space_;
  mutable std::set<std::string> unprotected_keys_;
};

}  // namespace pullwire
