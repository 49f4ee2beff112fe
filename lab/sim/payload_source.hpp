// The payloads of a simulation.
#pragma once

#include <algorithm>
#include <cstring>

#include "lab/load/payload.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire::sim {

/// A random payload costs no time to generate: it is a view into one buffer, at an offset that
/// depends on its message.
class PayloadSource {
 public:
  static constexpr std::uint64_t kSeed = 1;

  explicit PayloadSource(std::uint32_t max_size, lab::PayloadKind kind = lab::PayloadKind::random)
      : kind_(kind), buffer_(lab::generate_payload(kSeed, {}, max_size + kOffsetCount)) {}

  /// Makes the random payloads shrink by factors from 1 to over 1,000. Call it before any other.
  void make_compressible() {
    const auto bytes =
        std::make_shared<std::vector<std::byte>>(buffer_.bytes.begin(), buffer_.bytes.end());
    for (std::size_t offset = kOffsetCount / 8; offset < bytes->size(); ++offset) {
      if (offset % (offset < kOffsetCount / 2 ? 16 : offset < kOffsetCount ? 512 : 16'384) > 3) {
        (*bytes)[offset] = {};
      }
    }
    buffer_ = {*bytes, bytes};
    is_compressible_ = true;
  }
  bool is_compressible() const { return is_compressible_; }

  SharedPayload get_payload(lab::MessageKey key, std::uint32_t size) const {
    return kind_ == lab::PayloadKind::random ? SharedPayload{get_bytes(key, size), buffer_.owner}
                                             : lab::generate_payload(kSeed, key, size, kind_);
  }

  bool is_payload_of(lab::MessageKey key, std::uint32_t size,
                     std::span<const std::byte> payload) const {
    if (kind_ != lab::PayloadKind::random) {
      return payload.size() == size && lab::verify_payload(kSeed, key, payload, kind_);
    }
    return payload.size() == size &&
           (size == 0 || std::memcmp(payload.data(), get_bytes(key, size).data(), size) == 0);
  }

 private:
  static constexpr std::uint32_t kOffsetCount = 64 * 1024;

  std::span<const std::byte> get_bytes(lab::MessageKey key, std::uint32_t size) const {
    lab::SeededRandom random(key.gateway, {key.aggregator, key.index});
    return buffer_.bytes.subspan(random.draw_below(kOffsetCount), size);
  }

  lab::PayloadKind kind_;
  SharedPayload buffer_;
  bool is_compressible_ = false;
};

}  // namespace pullwire::sim
