#include "store/backends/row_pages.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "store/log/crc32c.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {
namespace {

/// Only a page with a larger row exceeds this by much.
constexpr std::uint64_t kPageSize = 32_KiB;

/// Returns the distance between the two copies of `page`.
std::uint64_t get_copy_size(const PageLocation& page) {
  return (page.size + kFileBlockSize - 1) / kFileBlockSize * kFileBlockSize;
}

std::uint64_t get_last_copy_offset(const PageLocation& page) {
  return page.offset + (page.is_mirrored ? get_copy_size(page) : 0);
}

Interval get_extent(const PageLocation& page) {
  return {page.offset, get_last_copy_offset(page) + get_copy_size(page)};
}

/// Returns whether `page` differs only in the values of its rows from the one with `checksum`. A
/// value ends with a CRC of the page's polynomial, so with that recomputed, no change of the value
/// changes the page's CRC. A changed key, or a block that has kept an earlier page, still does.
bool has_intact_keys(const RowPages::Page& page, std::uint32_t checksum) {
  std::vector<std::byte> bytes = page.bytes;
  for (const auto& [key, version, value] : page.rows) {
    if (value.size() > sizeof(checksum) && key != kRevocationRowKey) {
      const std::string_view body = value.substr(0, value.size() - sizeof(checksum));
      const std::uint32_t row_checksum = compute_checksum(key, version, body);
      const std::ptrdiff_t offset = std::as_bytes(std::span(body)).data() - page.bytes.data();
      std::memcpy(bytes.data() + offset + body.size(), &row_checksum, sizeof(row_checksum));
    }
  }
  return extend_crc32c(0, bytes) == checksum;
}

std::uint64_t estimate_size(const RowView& row) {
  return row.key.size() + row.value.size() + 4;
}

}  // namespace

void write_row(const RowView& row, FrameBody& body) {
  body.write_string(row.key);
  body.write_varint(row.version);
  body.write_string(row.value);
}

RowView read_row(ByteReader& reader) {
  return {reader.read_string(kMaxRowKeySize), reader.read_varint(), reader.read_string(SIZE_MAX)};
}

PageMap::const_iterator RowPages::find_page(std::string_view key) const {
  return std::prev(pages_.upper_bound(key));
}

Status RowPages::open_file(Directory& directory) {
  if (end_offset_ == 0) {
    return {};
  }
  auto file = directory.open_file(kPageFileName);
  if (!file) {
    return file.error();
  }
  for (const auto& [first_key, page] : pages_) {
    if (page.size != 0 && !page.is_mirrored) {
      unprotected_keys_.insert(first_key);
    }
  }
  file_ = std::move(*file);
  return check_file();
}

Status RowPages::check_file() const {
  const Result<std::uint64_t> size = file_ ? file_->get_size() : 0;
  if (size && *size < end_offset_) {
    return Error{ErrorCode::corrupt_storage,
                 fmt::format("{} has {} bytes, but the receipt log refers to {}", kPageFileName,
                             *size, end_offset_)};
  }
  if (!size) {
    return size.error();
  }
  return file_ ? file_->check_path() : Status();
}

Result<RowPages::Page> RowPages::read_copy(const PageLocation& location,
                                           std::uint64_t offset) const {
  Page page{.bytes = std::vector<std::byte>(location.size)};
  if (location.size != 0) {
    if (const Status status = file_->read_bytes(offset, page.bytes); !status) {
      return status.error();
    }
  }
  ByteReader reader(page.bytes);
  while (reader.get_remaining() > 0) {
    page.rows.push_back(read_row(reader));
  }
  page.has_damaged_values = extend_crc32c(0, page.bytes) != location.checksum;
  page.is_damaged =
      !reader.is_valid() || (page.has_damaged_values && !has_intact_keys(page, location.checksum));
  return page;
}

Result<RowPages::Page> RowPages::read_page(const PageMap::value_type& entry) const {
  const auto& [first_key, location] = entry;
  Result<Page> page = read_copy(location, location.offset);
  if (location.is_mirrored && (!page || page->has_damaged_values)) {
    Result<Page> mirror = read_copy(location, get_last_copy_offset(location));
    if (mirror && !mirror->has_damaged_values) {
      unprotected_keys_.insert(first_key);
      return mirror;
    }
    // A read error may be transient, so it is returned rather than the other copy's damage.
    if (page && (!mirror || page->is_damaged)) {
      return mirror;
    }
  }
  return page;
}

std::set<std::string> RowPages::take_unprotected_keys(std::size_t max_count) {
  std::set<std::string> keys;
  while (keys.size() < max_count && !unprotected_keys_.empty()) {
    keys.insert(unprotected_keys_.extract(unprotected_keys_.begin()));
  }
  return keys;
}

Status RowPages::rewrite_page(Directory& directory, const std::string& first_key,
                              std::span<const RowView> changes, PageMap& written) {
  if (!file_) {
    auto file = directory.create_file(kPageFileName);
    if (Status status = file ? directory.sync_entries() : file.error(); !status) {
      return status;
    }
    file_ = std::move(*file);
  }
  const Result<Page> page = read_page(*find_page(first_key));
  if (!page || page->is_damaged) {
    return page ? Status() : page.error();
  }
  std::vector<RowView> rows;
  std::ranges::set_union(changes, page->rows, std::back_inserter(rows), {}, &RowView::key,
                         &RowView::key);
  std::erase_if(rows, [](const RowView& row) { return row.value.empty(); });
  std::uint64_t total_size = 0;
  for (const RowView& row : rows) {
    total_size += estimate_size(row);
  }
  const std::uint64_t even_size = total_size / (total_size / kPageSize + 1);
  std::string_view key = first_key;
  FrameBody body;
  std::uint64_t size = 0;
  for (const RowView& row : rows) {
    if (size > even_size) {
      if (Status status = write_page(std::exchange(key, row.key), std::exchange(body, {}), written);
          !status) {
        return status;
      }
      size = 0;
    }
    write_row(row, body);
    size += estimate_size(row);
  }
  return write_page(key, body, written);
}

Status RowPages::write_page(std::string_view first_key, const FrameBody& body, PageMap& written) {
  std::vector<ByteSpan> pieces;
  body.append_pieces(pieces);
  PageLocation page{.size = count_bytes(pieces), .is_mirrored = true};
  for (const ByteSpan piece : pieces) {
    page.checksum = extend_crc32c(page.checksum, piece);
  }
  if (page.size != 0) {
    page.offset = std::ranges::find_if(free_space_, [&](const Interval& space) {
                    return space.end - space.begin >= 2 * get_copy_size(page);
                  })->begin;
    free_space_.erase(get_extent(page));
  }
  written.emplace(first_key, page);
  if (page.size == 0) {
    return {};
  }
  const Status status = file_->write_bytes(page.offset, pieces);
  return status ? file_->write_bytes(get_last_copy_offset(page), pieces) : status;
}

void RowPages::replace_pages(const PageMap& pages) {
  // Pages are only split, so the first of each group has the key of the one that it replaces.
  for (const auto& [first_key, page] : pages) {
    pages_.insert_or_assign(first_key, page);
    end_offset_ = std::max({end_offset_, page.size, get_last_copy_offset(page) + page.size});
  }
}

void RowPages::reclaim_space() {
  std::vector<Interval> extents;
  for (const auto& [first_key, page] : pages_) {
    extents.push_back(get_extent(page));
  }
  std::ranges::sort(extents, {}, &Interval::begin);
  free_space_.clear();
  std::uint64_t offset = 0;
  for (const Interval& extent : extents) {
    free_space_.insert({offset, extent.begin});
    offset = std::max(offset, extent.end);
  }
  free_space_.insert({offset, UINT64_MAX});
}

}  // namespace pullwire
