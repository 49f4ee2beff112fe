// Packet protection with the cipher of the TLS suite, and key updates. See
// docs/contributors/handshake.md.
#pragma once

#include <memory>

#include "crypto/hmac.hpp"
#include "crypto/packet_protector.hpp"

namespace pullwire {

/// The values are the identifiers of the TLS 1.3 cipher suites.
enum class CipherSuite : std::uint16_t {
  aes_128_gcm = 0x1301,
  aes_256_gcm = 0x1302,
  chacha20_poly1305 = 0x1303,
};

enum class CipherLibrary : std::uint8_t {
  /// ipsec-mb if the build, the processor and the suite allow it, otherwise OpenSSL.
  preferred,
  openssl,
};

/// The default limits are the lowest that RFC 9001, section 6.6, gives for any of the suites.
struct ProtectorOptions {
  CipherSuite suite = CipherSuite::aes_128_gcm;
  /// The sealing key is replaced after this many packets.
  std::uint64_t packets_per_key = std::uint64_t{1} << 23U;
  /// The protector is exhausted after this many packets have failed authentication.
  std::uint64_t max_forgery_count = std::uint64_t{1} << 36U;
  CipherLibrary library = CipherLibrary::preferred;
};

/// The peer has the same two secrets, swapped.
std::unique_ptr<PacketProtector> create_aead_protector(const Secret& seal_secret,
                                                       const Secret& open_secret,
                                                       const ProtectorOptions& options = {});

}  // namespace pullwire
