// Keeps one connection attached: handshakes, reconnects and failover to standby receivers.
#pragma once

#include "sender/message_ledger.hpp"
#include "sender/sender_session.hpp"

namespace pullwire {

class SenderConnection {
 public:
  SenderConnection(Instant now, SenderContext& context, std::uint32_t index,
                   const ConnectionConfig& config, RecoveredConnection recovered);

  const std::string& get_name() const { return receivers_[0].name; }
  MessageLedger& get_ledger() { return ledger_; }
  /// Null while disconnected.
  SenderSession* get_session() { return session_.get(); }
  AttachedConnection* find_attachment() const {
    return session_ ? session_->get_connections().find_connection(0) : nullptr;
  }

  void set_addresses(std::size_t receiver_index, std::vector<Address> addresses);
  /// Follows a change of the uplinks or addresses.
  void update_routes(Instant now);
  void end_session(Instant now, const Error& error, bool was_drained = false);

  /// Returns false if `datagram` is not a valid one of this connection.
  bool handle_datagram(Instant now, const Datagram& datagram);
  Instant poll_transmit(Instant now, TransmitQueue& output);
  void close(Instant now, TransmitQueue& output);

  ConnectionStatistics get_statistics(Instant now) const;

 private:
  std::vector<Route> list_routes() const;
  /// Returns whether the standbys or addresses may lead to more than one running receiver.
  bool has_alternatives() const;
  bool trusts_reset_hint(const Address& address) const;
  bool handle_protected_packet(Instant now, const Datagram& datagram);
  /// These return when they should next be called.
  Instant check_silence(Instant now);
  Instant poll_handshake(Instant now, TransmitQueue& output);
  void start_handshake(Instant now);
  void finish_handshake(Instant now, Result<CompletedHandshake> result);
  void fail_handshake(Instant now, const Error& error, bool was_refused);
  Duration draw_jitter(Duration maximum);

  SenderContext& context_;
  std::vector<ResolvedReceiver> receivers_;
  /// The receiver of the session, or of the next handshake.
  std::size_t receiver_index_ = 0;
  MessageLedger ledger_;
  std::unique_ptr<SenderSession> session_;
  /// The receiver's addresses that are known to lead to `session_`.
  std::vector<Address> answering_addresses_;
  /// May run beside a session that an unauthenticated reset hint has put in doubt.
  std::unique_ptr<ClientHandshake> handshake_;
  Instant handshake_start_time_;
  /// When to start the next handshake; kNever if none is needed.
  Instant connect_time_;
  /// No receiver with another store may get a message before this.
  Instant failover_time_;
  Duration last_round_trip_time_{};
  std::uint64_t attach_number_ = 0;
  std::uint64_t session_count_ = 0;
  std::uint32_t failure_count_ = 0;
  /// Counts the short sessions in a row that another receiver has fenced.
  std::uint32_t fenced_count_ = 0;
  bool have_addresses_changed_ = false;
};

}  // namespace pullwire
