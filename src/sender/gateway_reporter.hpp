// Reports the state of the outbox to each shared receipt store that the sender uses.
#pragma once

#include <map>
#include <memory>

#include "sender/connection/sender_connection.hpp"
#include "wire/gateway_report.hpp"

namespace pullwire {

class OutboxScheduler;

/// One report covers all connections of a store, and travels on the first that is attached. So a
/// store gets one row per outbox, however many lanes and members the sender has. The reporter has
/// no timer: an idle sender reports when it wakes for a keep-alive.
class GatewayReporter {
 public:
  using Connections = std::span<const std::unique_ptr<SenderConnection>>;

  GatewayReporter(const OutboxScheduler& outbox,
                  std::function<std::int64_t()> read_certificate_expiry)
      : outbox_(outbox), read_certificate_expiry_(std::move(read_certificate_expiry)) {}

  /// Gives the reports that are due to the attached connections. Call it in a full poll, before the
  /// sessions transmit. With `is_final`, all are due.
  void queue_reports(Instant now, Connections connections, bool is_final = false);

 private:
  struct StoreState {
    GatewayReport sent_report;
    Instant check_time = Instant::min();
    Instant repeat_time = Instant::min();
  };

  GatewayReport make_report(Instant now, Connections connections, SenderConnection& carrier) const;

  const OutboxScheduler& outbox_;
  std::function<std::int64_t()> read_certificate_expiry_;
  /// By store id.
  std::map<UniqueId, StoreState> stores_;
};

}  // namespace pullwire
