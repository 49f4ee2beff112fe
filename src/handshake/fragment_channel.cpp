#include "handshake/fragment_channel.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

void FragmentChannel::write_bytes(std::span<const std::byte> bytes) {
  fragment_size_sum_ += bytes.size();
  while (!bytes.empty()) {
    const auto part = bytes.first(std::min(bytes.size(), kMaxFragmentSize));
    outgoing_.try_emplace(written_count_++, part.begin(), part.end());
    bytes = bytes.subspan(part.size());
  }
}

std::optional<Fragment> FragmentChannel::find_fragment(std::uint16_t index) const {
  const auto entry = outgoing_.lower_bound(index);
  if (entry == outgoing_.end() || entry->first >= outgoing_.begin()->first + kFragmentWindowSize) {
    return std::nullopt;
  }
  return Fragment{entry->first, entry->second};
}

bool FragmentChannel::handle_acknowledgement(const FragmentAcknowledgement& acknowledgement) {
  const std::size_t previous_count = outgoing_.size();
  const auto end = outgoing_.lower_bound(std::min(acknowledgement.next_index, written_count_) +
                                         kFragmentWindowSize);
  for (auto entry = outgoing_.begin(); entry != end;) {
    const int distance = entry->first - acknowledgement.next_index;
    if (distance < 0 || (acknowledgement.bitmap & (1U << static_cast<unsigned>(distance))) != 0) {
      fragment_size_sum_ -= entry->second.size();
      entry = outgoing_.erase(entry);
    } else {
      ++entry;
    }
  }
  return outgoing_.size() < previous_count;
}

bool FragmentChannel::handle_fragment(const Fragment& fragment) {
  if (fragment.bytes.empty() || fragment.index < next_input_index_ ||
      fragment.index >= std::min<int>(next_input_index_ + kFragmentWindowSize, kMaxFragmentCount) ||
      !out_of_order_.try_emplace(fragment.index, fragment.bytes.begin(), fragment.bytes.end())
           .second) {
    return false;
  }
  fragment_size_sum_ += fragment.bytes.size();
  while (const auto node = out_of_order_.extract(next_input_index_)) {
    input_.insert(input_.end(), node.mapped().begin(), node.mapped().end());
    fragment_size_sum_ -= node.mapped().size();
    ++next_input_index_;
  }
  return true;
}

FragmentAcknowledgement FragmentChannel::get_acknowledgement() const {
  FragmentAcknowledgement acknowledgement{next_input_index_};
  for (const auto& [index, bytes] : out_of_order_) {
    acknowledgement.bitmap |= 1U << static_cast<unsigned>(index - next_input_index_);
  }
  return acknowledgement;
}

std::vector<std::byte> FragmentChannel::take_input() {
  return std::exchange(input_, {});
}

}  // namespace pullwire
