// Assertions and a fixture for the handshake tests.
#pragma once

#include <gmock/gmock.h>

#include "lab/fake_crypto/fake_tls_engine.hpp"
#include "tests/handshake/handshake_network.hpp"

namespace pullwire {

inline testing::AssertionResult has_succeeded(const TestClient& client) {
  if (!client.result) {
    return testing::AssertionFailure() << "the handshake has not ended";
  }
  return *client.result ? testing::AssertionSuccess()
                        : testing::AssertionFailure() << client.result->error().message;
}

/// Returns "<code>: <message>", or an empty string unless the handshake has failed.
inline std::string describe_failure(const TestClient& client) {
  if (!client.result || *client.result) {
    return {};
  }
  const Error& error = client.result->error();
  return std::string(to_string(error.code)) + ": " + error.message;
}

/// Throws unless the handshake has succeeded.
inline const CompletedHandshake& get_completed(const TestClient& client) {
  if (!client.result) {
    throw std::logic_error("the handshake has not ended");
  }
  return **client.result;
}

class FakeTlsTest : public testing::Test {
 protected:
  FakeRandom random{7};
  FakeTlsEngine server_engine{"receiver", random};
  FakeTlsEngine client_engine{"sender", random};
  HandshakeNetwork network{server_engine};
};

}  // namespace pullwire
