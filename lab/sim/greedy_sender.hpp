// Makes an authenticated sender ignore the receiver's credit and memory window.
#pragma once

#include "handshake/handshake.hpp"

namespace pullwire::sim {

/// Each flag falsifies the windows that the sender's core reads, in every session.
struct Greed {
  bool ignores_link_credit = false;
  bool ignores_admission = false;
};

/// Passes everything through while `greed` is all false.
class GreedyHandshakeFactory final : public ClientHandshakeFactory {
 public:
  GreedyHandshakeFactory(ClientHandshakeFactory& inner, const Greed& greed)
      : inner_(inner), greed_(greed) {}

  std::unique_ptr<ClientHandshake> start_handshake(Instant now, const std::string& receiver_name,
                                                   std::vector<Route> routes,
                                                   std::vector<std::byte> request) override;

 private:
  ClientHandshakeFactory& inner_;
  const Greed& greed_;
};

}  // namespace pullwire::sim
