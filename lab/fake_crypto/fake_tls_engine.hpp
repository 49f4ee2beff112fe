// A deterministic stand-in for TLS, for simulations and fuzzing. It provides no security.
#pragma once

#include <string>

#include "base/random.hpp"
#include "handshake/tls_engine.hpp"

namespace pullwire {

/// Has the flights of TLS 1.3, at about their real sizes. Each end states its name, and the client
/// checks the server's. Sessions yield a ChecksumProtector. As thread-safe as `random`.
class FakeTlsEngine final : public TlsEngine {
 public:
  /// The default `hello_size` is that of an X25519 key share.
  FakeTlsEngine(std::string name, RandomSource& random, std::size_t hello_size = 280)
      : name_(std::move(name)), random_(&random), hello_size_(hello_size) {}

  std::unique_ptr<TlsSession> create_client(const std::string& server_name) override;
  std::unique_ptr<TlsSession> create_server() override;
  Status verify_peer(const PeerIdentity& /*identity*/) const override { return {}; }

 private:
  std::string name_;
  RandomSource* random_;
  std::size_t hello_size_;
};

}  // namespace pullwire
