// A shard's answer to an IncomingHandshake.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace pullwire {

struct HandshakeReply {
  std::uint64_t handshake_id = 0;
  std::vector<std::byte> bytes;
  /// As given to `ReceiverShard::attach_sender`.
  std::uint32_t server_index = 0;
};

}  // namespace pullwire
