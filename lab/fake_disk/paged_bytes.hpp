// The contents of a simulated file.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

namespace pullwire::lab {

/// Pages of zeros take no memory, and copies share their pages until one of them writes. Thousands
/// of preallocated outboxes therefore fit in memory.
class PagedBytes {
 public:
  PagedBytes() = default;
  explicit PagedBytes(std::span<const std::byte> bytes);

  std::size_t size() const { return size_; }
  /// New bytes are zeros.
  void resize(std::size_t size);
  /// Both ranges lie within `size()`.
  void read_bytes(std::size_t offset, std::span<std::byte> output) const;
  void write_bytes(std::size_t offset, std::span<const std::byte> bytes);
  /// Copies a range that lies within one page of both objects.
  void copy_range(const PagedBytes& source, std::size_t offset, std::size_t size);
  /// Frees the page at `offset` if `other` has an equal one.
  void share_page(const PagedBytes& other, std::size_t offset);

  static constexpr std::size_t kPageSize = 4096;

 private:
  using Page = std::array<std::byte, kPageSize>;

  const Page& get_page(std::size_t index) const;

  /// Null for a page of zeros. The bytes of the last page beyond `size_` are zeros.
  std::vector<std::shared_ptr<Page>> pages_;
  std::size_t size_ = 0;
};

}  // namespace pullwire::lab
