#include "store/row_pages.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "store/crc32c.hpp"

namespace pullwire {
namespace {

/// Only a page with a larger row exceeds this by much.
constexpr std::uint64_t kPageSize = 32_KiB;

Interval get_extent(const PageLocation& page) {
  return {page.offset,
          page.offset + (page.size + kFileBlockSize - 1) / kFileBlockSize * kFileBlockSize};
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

Result<RowPages::Page> RowPages::read_page(const PageLocation& location) const {
  Page page{.bytes = std::vector<std::byte>(location.size)};
  if (location.size != 0) {
    if (const Status status = file_->read_bytes(location.offset, page.bytes); !status) {
      return status.error();
    }
  }
  ByteReader reader(page.bytes);
  if (extend_crc32c(0, page.bytes) != location.checksum) {
    reader.mark_invalid();
  }
  while (reader.get_remaining() > 0) {
    page.rows.push_back(read_row(reader));
  }
  page.is_damaged = !reader.is_valid();
  return page;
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
  const Result<Page> page = read_page(pages_.at(first_key));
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
  PageLocation page{.size = count_bytes(pieces)};
  for (const ByteSpan piece : pieces) {
    page.checksum = extend_crc32c(page.checksum, piece);
  }
  if (page.size != 0) {
    page.offset = std::ranges::find_if(free_space_, [&](const Interval& space) {
                    return space.end - space.begin >= page.size;
                  })->begin;
    free_space_.erase(get_extent(page));
  }
  written.emplace(first_key, page);
  return page.size == 0 ? Status() : file_->write_bytes(page.offset, pieces);
}

void RowPages::replace_pages(const PageMap& pages) {
  // Pages are only split, so the first of each group has the key of the one that it replaces.
  for (const auto& [first_key, page] : pages) {
    pages_.insert_or_assign(first_key, page);
    end_offset_ = std::max({end_offset_, page.size, page.offset + page.size});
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
