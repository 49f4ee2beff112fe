#include "lab/fake_disk/paged_bytes.hpp"

#include <algorithm>
#include <cstring>

namespace pullwire::lab {
namespace {

constexpr std::array<std::byte, PagedBytes::kPageSize> kZeroPage{};

}  // namespace

PagedBytes::PagedBytes(std::span<const std::byte> bytes) {
  resize(bytes.size());
  write_bytes(0, bytes);
}

const PagedBytes::Page& PagedBytes::get_page(std::size_t index) const {
  return pages_[index] ? *pages_[index] : kZeroPage;
}

void PagedBytes::resize(std::size_t size) {
  if (size < size_ && size % kPageSize != 0) {
    write_bytes(size, std::span(kZeroPage).subspan(size % kPageSize));
  }
  pages_.resize((size + kPageSize - 1) / kPageSize);
  size_ = size;
}

void PagedBytes::read_bytes(std::size_t offset, std::span<std::byte> output) const {
  while (!output.empty()) {
    const std::size_t count = std::min(output.size(), kPageSize - offset % kPageSize);
    std::memcpy(output.data(), &get_page(offset / kPageSize)[offset % kPageSize], count);
    output = output.subspan(count);
    offset += count;
  }
}

void PagedBytes::write_bytes(std::size_t offset, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const std::size_t count = std::min(bytes.size(), kPageSize - offset % kPageSize);
    const Page& current = get_page(offset / kPageSize);
    if (std::memcmp(&current[offset % kPageSize], bytes.data(), count) != 0) {
      std::shared_ptr<Page>& page = pages_[offset / kPageSize];
      if (page.use_count() != 1) {
        page = std::make_shared<Page>(current);
      }
      std::memcpy(&(*page)[offset % kPageSize], bytes.data(), count);
    }
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void PagedBytes::copy_range(const PagedBytes& source, std::size_t offset, std::size_t size) {
  if (pages_[offset / kPageSize] != source.pages_[offset / kPageSize]) {
    write_bytes(offset,
                std::span(source.get_page(offset / kPageSize)).subspan(offset % kPageSize, size));
  }
}

void PagedBytes::share_page(const PagedBytes& other, std::size_t offset) {
  const std::size_t index = offset / kPageSize;
  if (pages_[index] != other.pages_[index] &&
      std::memcmp(get_page(index).data(), other.get_page(index).data(), kPageSize) == 0) {
    pages_[index] = other.pages_[index];
  }
}

}  // namespace pullwire::lab
