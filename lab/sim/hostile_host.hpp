// An extra gateway whose sessions abuse the protocol toward the first receiver.
#pragma once

#include <deque>

#include "lab/sim/host_configs.hpp"
#include "lab/sim/hostile_session.hpp"

namespace pullwire::sim {

struct HostileOptions {
  Abuse abuse = Abuse::idle;
  /// All have the same sender name.
  std::uint32_t session_count = 1;
};

/// Returns `scenario` with the hostile host's path as its last gateway.
lab::Scenario add_hostile_gateway(lab::Scenario scenario);

class HostileHost final : public Endpoint {
 public:
  /// `scenario` is a result of `add_hostile_gateway`. Create it after the other gateways.
  /// It starts at t=0.
  HostileHost(Environment& environment, const lab::Scenario& scenario,
              const DeploymentOptions& deployment, const HostileOptions& options);

  void accept_packet(Packet* packet) override { socket_.push_packet(packet); }
  void stop() { is_stopped_ = true; }

 private:
  void run_iteration();

  Environment& environment_;
  SenderHostConfig config_;
  SeededSource random_;
  FakeTlsEngine tls_engine_;
  TlsClientHandshakeFactory handshakes_;
  Socket socket_;
  std::deque<HostileSession> sessions_;
  bool is_stopped_ = false;
};

}  // namespace pullwire::sim
