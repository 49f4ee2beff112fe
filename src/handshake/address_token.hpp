// Stateless validation of a client's address.
#pragma once

#include "base/random.hpp"
#include "crypto/hmac.hpp"
#include "handshake/handshake_packet.hpp"

namespace pullwire {

/// A token is valid for one `client_id` and address, for 30 to 60 seconds.
class AddressTokenIssuer {
 public:
  explicit AddressTokenIssuer(RandomSource& random) : secret_(random.draw_value<Secret>()) {}

  AddressToken issue_token(Instant now, std::uint64_t client_id, const Address& address) const;
  bool verify_token(Instant now, std::uint64_t client_id, const Address& address,
                    const AddressToken& token) const;

 private:
  AddressToken compute_token(std::int64_t period, std::uint64_t client_id,
                             const Address& address) const;

  Secret secret_;
};

}  // namespace pullwire
