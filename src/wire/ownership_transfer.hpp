// What the two receivers of a voluntary move prove to a durable outbox. See
// docs/contributors/rollback.md.
#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace pullwire {

/// The upper limit of `TransferRequest::validity`.
inline constexpr Duration kMaxTransferValidity = 1250ms;

/// What the sender presents at each attach after it has requested a drain with `nonce`.
struct TransferRequest {
  /// Drawn by the target when it admitted the move. 0 stands for none.
  std::uint32_t nonce = 0;
  /// The epoch that the source has left in the store, or 0 without a DrainNotice.
  std::uint64_t epoch = 0;
  /// For how long after the source first received `nonce` no copy of the outbox can have had the
  /// connection. It has a resolution of 1 ms.
  Duration validity{};
};

/// The source's answer to a drain request with a nonce.
struct DrainNotice {
  TransferRequest request;
  /// One past the last message that this ownership has handed over, or would have flagged.
  std::uint64_t flagged_end = 0;
};

/// The values are those on the wire.
enum class TransferResult : std::uint8_t {
  /// This receiver has not drawn the nonce, so another may still accept it.
  unknown = 0,
  /// No attach can use the nonce any more.
  invalidated = 1,
  /// Only this attach has used it, in time, and no other owner has followed the source.
  accepted = 2,
};

}  // namespace pullwire
