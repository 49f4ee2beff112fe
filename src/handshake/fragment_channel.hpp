// Two reliable byte streams, cut into numbered fragments. The owner decides when to retransmit.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "handshake/handshake.hpp"
#include "handshake/handshake_packet.hpp"

namespace pullwire {

/// The bound on unacknowledged fragments.
inline constexpr std::uint16_t kFragmentWindowSize = 16;
/// A ClientHello of this many fragments costs no more round trips than one of a single fragment.
inline constexpr std::uint16_t kMaxHelloFragmentCount = 4;
/// The bound on each stream: a payload, certificates and TLS framing.
inline constexpr std::uint16_t kMaxFragmentCount = 224;
static_assert(kMaxFragmentCount * kMaxFragmentSize > kMaxHandshakePayloadSize + 48_KiB);

class FragmentChannel {
 public:
  void write_bytes(std::span<const std::byte> bytes);
  /// Returns the first unacknowledged fragment in the window at or after `index`.
  std::optional<Fragment> find_fragment(std::uint16_t index) const;
  /// Returns whether it acknowledges anything new.
  bool handle_acknowledgement(const FragmentAcknowledgement& acknowledgement);
  bool is_acknowledged() const { return outgoing_.empty(); }

  /// Returns whether `fragment` is new, and within the window and kMaxFragmentCount.
  bool handle_fragment(const Fragment& fragment);
  FragmentAcknowledgement get_acknowledgement() const;
  bool has_input() const { return !input_.empty(); }
  /// Returns the bytes that arrived in order since the last call.
  std::vector<std::byte> take_input();

  std::size_t get_buffered_size() const { return fragment_size_sum_ + input_.size(); }

 private:
  using FragmentMap = std::map<std::uint16_t, std::vector<std::byte>>;

  FragmentMap outgoing_;
  FragmentMap out_of_order_;
  std::vector<std::byte> input_;
  std::size_t fragment_size_sum_ = 0;
  std::uint16_t written_count_ = 0;
  std::uint16_t next_input_index_ = 0;
};

}  // namespace pullwire
