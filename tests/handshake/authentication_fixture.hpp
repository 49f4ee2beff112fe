// Handshakes with real TLS and certificates.
#pragma once

#include "crypto/certificate_authority.hpp"
#include "handshake/openssl_engine.hpp"
#include "tests/handshake/handshake_fixture.hpp"

namespace pullwire {

inline constexpr Validity kExpired{.not_after = -1h, .not_before = -2h};

class Authentication : public testing::Test {
 protected:
  static Credentials parse_credentials(const CredentialPem& pem) {
    return *Credentials::parse_pem(pem);
  }

  /// Both ends start anew, with the current PEM text.
  const TestClient& run_handshake(const std::string& receiver_name = "receiver.example") {
    std::destroy_at(&server_engine);
    std::construct_at(&server_engine, parse_credentials(receiver));
    std::destroy_at(&client_engine);
    std::construct_at(&client_engine, parse_credentials(sender),
                      [this](std::string_view line) { key_log.emplace_back(line); });
    const TestClient& client =
        network.add_client(client_engine, receiver_name, network.random.draw_bytes(64));
    network.run_for(1s);
    return client;
  }

  void expect_cause_at_both_ends(const std::string& cause,
                                 const std::string& receiver_name = "receiver.example") {
    network.failures.clear();
    network.incoming.clear();
    EXPECT_THAT(describe_failure(run_handshake(receiver_name)),
                testing::StartsWith("authentication: " + cause));
    ASSERT_EQ(network.failures.size(), 1);
    EXPECT_EQ(network.failures[0].error.code, ErrorCode::authentication);
    EXPECT_THAT(network.failures[0].error.message, testing::StartsWith(cause));
    EXPECT_TRUE(network.incoming.empty());
  }

  /// Gives the receiver its current PEM text. Returns "loaded", or the error's message.
  std::string reload_receiver() {
    const Status status = server_engine.set_credentials(parse_credentials(receiver));
    return status ? "loaded" : status.error().message;
  }

  /// Returns the cause for which the receiver's current PEM text refuses the first sender.
  std::string verify_first_sender() {
    EXPECT_EQ(reload_receiver(), "loaded");
    const Status status = server_engine.verify_peer(*network.incoming.at(0).peer.identity);
    return status ? "trusted" : status.error().message;
  }

  CertificateAuthority authority = *CertificateAuthority::generate_root("Test CA");
  CertificateAuthority other_authority = *CertificateAuthority::generate_root("Test CA");
  CredentialPem receiver = *authority.issue_leaf("receiver.example", {}, EndpointRole::receiver);
  CredentialPem sender = *authority.issue_leaf("sender.example", {}, EndpointRole::sender);
  std::vector<std::string> key_log;
  OpenSslEngine server_engine{parse_credentials(receiver)};
  OpenSslEngine client_engine{parse_credentials(sender)};
  HandshakeNetwork network{server_engine};
};

}  // namespace pullwire
