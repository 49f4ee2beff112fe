// A vector that keeps its first few elements inside the object.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <type_traits>
#include <utility>

namespace pullwire {

/// Up to `kInlineCount` elements cost no allocation and no cache miss of their own.
template <typename T, std::uint32_t kInlineCount>
class SmallVector {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  SmallVector() = default;
  SmallVector(const SmallVector& other) {
    reserve(other.size_);
    std::ranges::copy(other, begin());
    size_ = other.size_;
  }
  SmallVector(SmallVector&& other) noexcept { swap(other); }
  SmallVector& operator=(SmallVector other) noexcept {
    swap(other);
    return *this;
  }
  ~SmallVector() = default;

  T* begin() { return heap_ ? heap_.get() : inline_.data(); }
  const T* begin() const { return heap_ ? heap_.get() : inline_.data(); }
  T* end() { return begin() + size_; }
  const T* end() const { return begin() + size_; }
  const T& front() const { return *begin(); }
  T& back() { return end()[-1]; }
  const T& back() const { return end()[-1]; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void clear() { size_ = 0; }
  void push_back(T value) { insert(end(), value); }

  void insert(const T* position, T value) {
    const std::ptrdiff_t index = position - begin();
    reserve(size_ + 1);
    std::copy_backward(begin() + index, end(), end() + 1);
    begin()[index] = value;
    ++size_;
  }

  void erase(T* first, T* last) {
    if (first != last) {
      size_ = static_cast<std::uint32_t>(std::copy(last, end(), first) - begin());
    }
  }

  bool operator==(const SmallVector& other) const { return std::ranges::equal(*this, other); }

 private:
  void reserve(std::uint32_t count) {
    if (count > capacity_) {
      capacity_ = std::max(count, 2 * capacity_);
      auto larger = std::make_unique_for_overwrite<T[]>(capacity_);
      std::ranges::copy(*this, larger.get());
      heap_ = std::move(larger);
    }
  }

  void swap(SmallVector& other) noexcept {
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
    heap_.swap(other.heap_);
    inline_.swap(other.inline_);
  }

  std::uint32_t size_ = 0;
  std::uint32_t capacity_ = kInlineCount;
  std::unique_ptr<T[]> heap_;
  std::array<T, kInlineCount> inline_{};
};

}  // namespace pullwire
