// Small operations on standard containers.
#pragma once

#include <iterator>
#include <vector>

namespace pullwire {

/// Appends `source` to `target` and leaves it empty. Neither capacity is freed.
template <typename T>
void move_elements(std::vector<T>& source, std::vector<T>& target) {
  if (target.empty()) {
    target.swap(source);
    return;
  }
  target.insert(target.end(), std::make_move_iterator(source.begin()),
                std::make_move_iterator(source.end()));
  source.clear();
}

}  // namespace pullwire
