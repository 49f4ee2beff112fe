#include "crypto/packet_cipher.hpp"

#ifdef __aarch64__
#include <sys/auxv.h>
#endif

namespace pullwire {

bool has_aes_instructions() {
#if defined(__x86_64__)
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("sse4.2");
#elif defined(__aarch64__)
  return (getauxval(AT_HWCAP) & HWCAP_AES) != 0;
#else
  return false;
#endif
}

void OpenSslCipher::set_key(CipherSuite suite, const Secret& key) {
  const ExitGuard guard;
  const EVP_CIPHER* cipher = suite == CipherSuite::aes_128_gcm   ? EVP_aes_128_gcm()
                             : suite == CipherSuite::aes_256_gcm ? EVP_aes_256_gcm()
                                                                 : EVP_chacha20_poly1305();
  PW_CHECK(EVP_EncryptInit_ex(context_.get(), cipher, nullptr,
                              reinterpret_cast<const unsigned char*>(key.data()), nullptr) == 1);
}

void OpenSslCipher::transform_body(const PacketNonce& nonce, const PacketParts& packet,
                                   bool is_encrypting) {
  int size = 0;
  PW_CHECK(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                             is_encrypting ? 1 : 0) == 1);
  PW_CHECK(EVP_CipherUpdate(context_.get(), nullptr, &size, packet.header,
                            static_cast<int>(packet.header_size)) == 1);
  PW_CHECK(EVP_CipherUpdate(context_.get(), packet.body, &size, packet.body,
                            static_cast<int>(packet.body_size)) == 1);
}

void OpenSslCipher::encrypt_packet(const PacketNonce& nonce, const PacketParts& packet) {
  const ExitGuard guard;
  transform_body(nonce, packet, true);
  int size = 0;
  PW_CHECK(EVP_CipherFinal_ex(context_.get(), packet.tag, &size) == 1);
  PW_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kAuthenticationTagSize,
                               packet.tag) == 1);
}

bool OpenSslCipher::decrypt_packet(const PacketNonce& nonce, const PacketParts& packet) {
  const ExitGuard guard;
  transform_body(nonce, packet, false);
  int size = 0;
  return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kAuthenticationTagSize,
                             packet.tag) == 1 &&
         EVP_CipherFinal_ex(context_.get(), packet.tag, &size) == 1;
}

#ifdef PULLWIRE_USE_IPSEC_MB
namespace {

// The entry points that the library selects for this processor. They need no manager afterwards.
struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

const GcmFunctions& get_gcm_functions() {
  static const GcmFunctions kFunctions = [] {
    const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
    PW_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager.get(), nullptr);
    PW_CHECK(imb_get_errno(manager.get()) == 0);
    return GcmFunctions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
  }();
  return kFunctions;
}

}  // namespace

void IpsecMbAesGcm::set_key(CipherSuite /*suite*/, const Secret& key) {
  get_gcm_functions().expand_key(key.data(), &key_);
}

void IpsecMbAesGcm::encrypt_packet(const PacketNonce& nonce, const PacketParts& packet) {
  gcm_context_data context;
  get_gcm_functions().encrypt(&key_, &context, packet.body, packet.body, packet.body_size,
                              nonce.data(), packet.header, packet.header_size, packet.tag,
                              kAuthenticationTagSize);
}

bool IpsecMbAesGcm::decrypt_packet(const PacketNonce& nonce, const PacketParts& packet) {
  gcm_context_data context;
  std::array<std::uint8_t, kAuthenticationTagSize> expected_tag{};
  get_gcm_functions().decrypt(&key_, &context, packet.body, packet.body, packet.body_size,
                              nonce.data(), packet.header, packet.header_size, expected_tag.data(),
                              expected_tag.size());
  return CRYPTO_memcmp(expected_tag.data(), packet.tag, expected_tag.size()) == 0;
}
#endif

}  // namespace pullwire
