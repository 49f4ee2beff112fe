// Memory for large message buffers. See journal/message-buffers.md.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "base/process_bound.hpp"

namespace pullwire {

/// A best-fit allocator over huge-page regions. Freed space merges with its neighbours and serves
/// any later size, so the pages that were ever touched stay close to the peak in use.
/// Thread-safe. Its buffers keep it alive.
class BufferArena : public ProcessBound, public std::enable_shared_from_this<BufferArena> {
 public:
  /// An unused region goes back to the system only while more than `max_spare_bytes` are free.
  explicit BufferArena(std::size_t max_spare_bytes) : max_spare_bytes_(max_spare_bytes) {}
  ~BufferArena();
  BufferArena(const BufferArena&) = delete;
  BufferArena& operator=(const BufferArena&) = delete;

  /// Returns `size` uninitialised bytes; `size` is not 0. Throws std::bad_alloc, like `new`.
  std::shared_ptr<std::byte[]> allocate_bytes(std::size_t size);
  /// Adds a region whose pages are touched, so that its buffers take no page fault. It may take
  /// long.
  void add_resident_region();
  std::size_t get_free_size() const;
  /// Returns the total size of the regions.
  std::size_t get_mapped_size() const;

 private:
  using ExtentMap = std::map<std::byte*, std::size_t>;

  std::byte* take_extent(std::size_t size);
  void free_extent(std::byte* begin, std::size_t size);
  void add_region(std::span<std::byte> region);
  void insert_free(std::byte* begin, std::size_t size);
  /// Returns the extent's size.
  std::size_t erase_free(ExtentMap::iterator extent);

  const std::size_t max_spare_bytes_;
  mutable std::mutex mutex_;
  ExtentMap regions_;
  /// The free extents, twice. None spans two regions.
  ExtentMap free_by_address_;
  std::set<std::pair<std::size_t, std::byte*>> free_by_size_;
  std::size_t free_bytes_ = 0;
};

}  // namespace pullwire
