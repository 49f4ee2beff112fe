#include "handshake/address_token.hpp"

#include <openssl/crypto.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr Duration kTokenPeriod = 30s;

std::int64_t get_period(Instant now) {
  return now.time_since_epoch() / kTokenPeriod;
}

}  // namespace

AddressToken AddressTokenIssuer::issue_token(Instant now, std::uint64_t client_id,
                                             const Address& address) const {
  return compute_token(get_period(now), client_id, address);
}

bool AddressTokenIssuer::verify_token(Instant now, std::uint64_t client_id, const Address& address,
                                      const AddressToken& token) const {
  if (token == AddressToken{}) {
    return false;
  }
  const std::int64_t period = get_period(now);
  const bool is_current = token[0] == static_cast<std::byte>(period);
  const AddressToken expected = compute_token(is_current ? period : period - 1, client_id, address);
  return CRYPTO_memcmp(expected.data(), token.data(), token.size()) == 0;
}

AddressToken AddressTokenIssuer::compute_token(std::int64_t period, std::uint64_t client_id,
                                               const Address& address) const {
  std::array<std::byte, 34> message{};
  ByteWriter writer(message);
  writer.write_fixed(period);
  writer.write_fixed(client_id);
  writer.write_fixed(address.ip);
  writer.write_fixed(address.port);
  AddressToken token{static_cast<std::byte>(period)};
  std::copy_n(compute_hmac(secret_, message).begin(), token.size() - 1, token.begin() + 1);
  return token;
}

}  // namespace pullwire
