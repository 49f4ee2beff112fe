// The durable state of a receipt directory, and its encoding in log frames.
#pragma once

#include <tuple>

#include "store/backends/row_pages.hpp"

namespace pullwire {

/// Stands for the rows of a damaged page, and fails their checksum.
inline constexpr const char* kDamagedValue = "damaged";

/// An incarnation of a directory lasts until it is restored or copied.
struct Incarnation {
  std::uint64_t number = 0;
  /// Of the stamp file, which each open creates again. No backup can bring that stamp back.
  std::uint64_t stamp = 0;
};

/// What one commit of the log changes, in this order.
struct RowChanges {
  /// They contain the rows that the log held in their ranges.
  PageMap pages;
  /// An empty value, with version 0, deletes a row.
  RowMap rows;
  std::optional<Incarnation> incarnation;
};

void encode_changes(const PageMap& pages, const RowMap& rows,
                    const std::optional<Incarnation>& incarnation, FrameBody& body);

/// Recently written rows are in the log and in memory, and all others in pages. Not thread-safe.
class DirectoryRows {
 public:
  /// A ReplayCallback.
  void replay_frame(FrameKind kind, ByteReader& body);
  /// Follows the replay. Migrates the receipts of a log of version 1 or 2, in memory.
  Status finish_replay(Directory& directory);

  /// Renews the stamp file, and returns the incarnation that the next commit must record.
  Result<Incarnation> renew_incarnation(Directory& directory) const;

  void apply_changes(RowChanges changes);
  /// Writes records that rebuild this object.
  void encode_state(FrameBody& body) const;
  /// Returns about how many bytes `encode_state` writes.
  std::uint64_t estimate_state_size() const;

  /// If the log holds more than `max_row_count` rows or 16 MiB, durably writes some of them to new
  /// pages, and otherwise rewrites pages that lack a second copy. Returns the new pages, which must
  /// be applied before the next call.
  Result<PageMap> write_pages(Directory& directory, std::size_t max_row_count);

  Status check_page_file() const { return pages_.check_file(); }

  /// A key in a damaged page has a row that fails its checksum.
  Result<VersionedValue> find_row(const std::string& key);
  /// `layers` are changes that have not been applied yet, the newest first. A damaged page
  /// yields one such row.
  Result<std::vector<StoredRow>> list_rows(const RowRange& range,
                                           std::vector<const RowMap*> layers) const;
  /// Returns all rows, or `corrupt_storage` if a page is damaged.
  Result<RowMap> export_rows() const;

 private:
  /// The sender, the stream, and the begin and end of the sequences.
  using LegacyKey = std::tuple<std::string, StreamId, std::uint64_t, std::uint64_t>;

  void replay_legacy_receipt(ByteReader& body);
  void replay_legacy_erasure(ByteReader& body);

  std::optional<Incarnation> incarnation_;
  RowPages pages_;
  RowMap logged_rows_;
  std::uint64_t logged_size_ = 0;
  /// Rows of pages that were read lately. Each write of a receipt reads its connection's row.
  RowMap cached_rows_;
  std::uint64_t cached_size_ = 0;
  std::map<LegacyKey, LegacyReceipt> legacy_receipts_;
};

}  // namespace pullwire
