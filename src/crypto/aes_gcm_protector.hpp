// Packet protection with AES-128-GCM and key updates. See docs/handshake.md.
#pragma once

#include <memory>

#include "crypto/hmac.hpp"
#include "crypto/packet_protector.hpp"

namespace pullwire {

enum class CipherLibrary : std::uint8_t {
  /// ipsec-mb if the build has it, otherwise OpenSSL.
  preferred,
  openssl,
};

/// The default limits are those of RFC 9001, section 6.6.
struct ProtectorOptions {
  /// The sealing key is replaced after this many packets.
  std::uint64_t packets_per_key = std::uint64_t{1} << 23U;
  /// The protector is exhausted after this many packets have failed authentication.
  std::uint64_t max_forgery_count = std::uint64_t{1} << 52U;
  CipherLibrary library = CipherLibrary::preferred;
};

/// The peer has the same two secrets, swapped.
std::unique_ptr<PacketProtector> create_aes_gcm_protector(const Secret& seal_secret,
                                                          const Secret& open_secret,
                                                          const ProtectorOptions& options = {});

}  // namespace pullwire
