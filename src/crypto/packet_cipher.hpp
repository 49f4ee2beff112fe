// Authenticated encryption of one packet, from two libraries. Both produce the same bytes.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "crypto/aead_protector.hpp"
#include "crypto/openssl_support.hpp"
#include "wire/packet_header.hpp"

#ifdef PULLWIRE_USE_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace pullwire {

using PacketNonce = std::array<std::uint8_t, 12>;

/// A packet, split for authenticated encryption in place.
struct PacketParts {
  /// `packet` has room for a header and a trailer.
  explicit PacketParts(std::span<std::byte> packet)
      : header(reinterpret_cast<std::uint8_t*>(packet.data())),
        body(header + kPacketHeaderSize),
        body_size(packet.size() - kPacketHeaderSize - kPacketTrailerSize),
        salt(body + body_size),
        tag(salt + kNonceSaltSize) {}

  std::uint8_t* header;
  std::uint8_t* body;
  std::size_t body_size;
  std::uint8_t* salt;
  std::uint8_t* tag;
  /// The size of the associated data at `header`.
  std::size_t header_size = kPacketHeaderSize;
};

/// Whether the processor computes AES-GCM in hardware.
bool has_aes_instructions();

/// `set_key` uses as many bytes of `key` as `suite` needs.
class OpenSslCipher {
 public:
  void set_key(CipherSuite suite, const Secret& key);
  void encrypt_packet(const PacketNonce& nonce, const PacketParts& packet);
  [[nodiscard]] bool decrypt_packet(const PacketNonce& nonce, const PacketParts& packet);

 private:
  void transform_body(const PacketNonce& nonce, const PacketParts& packet, bool is_encrypting);

  OpenSslPointer<EVP_CIPHER_CTX> context_ = adopt_object(EVP_CIPHER_CTX_new());
};

#ifdef PULLWIRE_USE_IPSEC_MB
/// Requires CipherSuite::aes_128_gcm and `has_aes_instructions`.
class IpsecMbAesGcm {
 public:
  ~IpsecMbAesGcm() { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void set_key(CipherSuite suite, const Secret& key);
  void encrypt_packet(const PacketNonce& nonce, const PacketParts& packet);
  [[nodiscard]] bool decrypt_packet(const PacketNonce& nonce, const PacketParts& packet);

 private:
  alignas(64) gcm_key_data key_{};
};
#endif

}  // namespace pullwire
