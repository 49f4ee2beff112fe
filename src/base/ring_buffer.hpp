// A growable FIFO with random access, which allocates only when it doubles.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

namespace pullwire {

template <typename T>
class RingBuffer {
 public:
  T& operator[](std::size_t index) { return items_[(head_ + index) & index_mask_]; }
  const T& operator[](std::size_t index) const { return items_[(head_ + index) & index_mask_]; }
  T& front() { return (*this)[0]; }
  const T& front() const { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void push_back(T item) {
    if (size_ == items_.size()) {
      std::vector<T> larger(std::max<std::size_t>(8, 2 * size_));
      for (std::size_t index = 0; index < size_; ++index) {
        larger[index] = std::move((*this)[index]);
      }
      items_ = std::move(larger);
      index_mask_ = items_.size() - 1;
      head_ = 0;
    }
    (*this)[size_++] = std::move(item);
  }

  /// The element is destroyed only when its storage is reused.
  void pop_front() {
    ++head_;
    if (--size_ == 0) {
      head_ = 0;
    }
  }

  void clear() { head_ = size_ = 0; }

 private:
  std::vector<T> items_;
  std::size_t index_mask_ = 0;
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace pullwire
