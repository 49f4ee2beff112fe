// The sender's end of the handshake. See docs/contributors/handshake.md.
#pragma once

#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "handshake/route_schedule.hpp"
#include "handshake/tls_engine.hpp"

namespace pullwire {

/// One per sender, as it remembers which addresses fail or are silent. Not thread-safe.
/// `engine` and `random` outlive the factory and its handshakes.
class TlsClientHandshakeFactory final : public ClientHandshakeFactory {
 public:
  TlsClientHandshakeFactory(TlsEngine& engine, RandomSource& random)
      : engine_(&engine), random_(&random) {}

  std::unique_ptr<ClientHandshake> start_handshake(Instant now, const std::string& receiver_name,
                                                   std::vector<Route> routes,
                                                   std::vector<std::byte> request) override;

 private:
  TlsEngine* engine_;
  RandomSource* random_;
  RouteHistory history_;
};

}  // namespace pullwire
