// One attached session at the receiver: takes its packets and answers with control packets.
#pragma once

#include "budget/credit_ledger.hpp"
#include "handshake/handshake.hpp"
#include "receiver/admission.hpp"
#include "receiver/lease_estimator.hpp"
#include "receiver/outcome_log.hpp"
#include "receiver/receiver_path.hpp"
#include "wire/attach.hpp"

namespace pullwire {

struct SessionSetup {
  SessionId id;
  Budget::OpenedAccount account;
  AuthenticatedPeer peer;
  std::vector<SessionStream> streams;
};

/// Registers itself with its sender and streams for as long as it exists.
class ReceiverSession {
 public:
  ReceiverSession(Instant now, ShardContext& context, SenderRecord& sender, SessionSetup setup,
                  const AttachRequest& request);
  ~ReceiverSession();
  ReceiverSession(const ReceiverSession&) = delete;
  ReceiverSession& operator=(const ReceiverSession&) = delete;

  SessionId get_id() const { return id_; }
  SenderRecord& get_sender() const { return sender_; }
  const PeerIdentity& get_peer_identity() const { return *peer_.identity; }
  const UniqueId& get_instance_id() const { return instance_id_; }
  std::uint64_t get_attach_number() const { return attach_number_; }
  Instant get_receive_time() const { return receive_time_; }
  /// Returns whether the sender has shown that it has the attach reply.
  bool has_status() const { return status_.number != 0; }
  /// Returns whether the sender has used the session, and has not fallen silent since.
  bool is_alive(Instant now) const;
  /// Returns whether the sender may send without waiting for admission, for the attach reply.
  bool tell_first_window(Instant now);

  /// Starts loading what the session points to into the cache.
  void prefetch_state() const;
  /// An error ends the session.
  Status handle_datagram(Instant now, const Datagram& datagram);
  /// Takes a receipt that the store now has.
  void handle_receipt(Instant now, const StreamRecord& stream, const Receipt& receipt);
  /// Drops all incomplete messages; a live sender sends them again.
  void revoke_window(Instant now);

  /// Asks for `make_update` in the next exchange.
  void mark_changed();
  /// Notes that the sender's memory has shrunk, which may allow an admission.
  void handle_memory_release();
  AccountUpdate make_update(Instant now);
  void apply_grant(Instant now, const Grant& grant);
  /// Tells the sender at once if it holds conditional credit.
  void withdraw_conditional_credit(Instant now);
  /// Called periodically. An error ends the session.
  Status run_checks(Instant now);

  /// Returns when `send_control` is due.
  Instant get_control_time() const { return control_time_; }
  void send_control(Instant now, TransmitQueue& output);
  /// With `is_drained`, the application has seen no message that lacks an outcome.
  void send_close(Instant now, const Error& error, bool is_drained, TransmitQueue& output);

  ConnectionStatistics get_statistics(Instant now) const;

 private:
  Status handle_frames(Instant now, const Datagram& datagram, std::uint8_t path_index);
  Status handle_status(Instant now, const StatusFrame& status);
  Status handle_data(Instant now, const DataFrame& frame);
  void handle_invalid_packet(Instant now, const Datagram& datagram, const PacketHeader& header);
  void observe_delay(Instant now, ReceiverPath& path, Duration one_way_delay);
  /// Returns the first sequence that the sender may not use yet.
  std::uint64_t get_end_sequence() const;

  /// Returns the first sequence whose entry in a waiting list is ignored.
  std::uint64_t get_admission_end() const;

  /// Returns how much more credit the sender name may get, which can be negative.
  double update_credit_allowance(Instant now);
  void count_sender_entries(Instant now);
  /// The packet also waits for BudgetState::reply_interval after the previous one.
  void schedule_control(Instant time);
  void schedule_urgent_control(Instant time);
  ConditionalOffer get_conditional_offer() const;
  void fill_window(Instant now);
  std::uint8_t choose_reply_path() const;
  /// Returns false if the path's address may not be sent to yet.
  bool send_control_packet(Instant now, std::uint8_t path_index, TransmitQueue& output,
                           const CloseFrame* close = nullptr);

  ShardContext& context_;
  SenderRecord& sender_;
  SessionId id_;
  AccountIndex account_index_;
  AuthenticatedPeer peer_;
  UniqueId instance_id_;
  std::uint64_t attach_number_;
  bool has_alternatives_;
  /// The zero of the session clock.
  Instant start_time_;
  Instant receive_time_;
  LeaseEstimator lease_;

  std::vector<ReceiverPath> paths_;
  CreditLedger ledger_;
  /// The sequences that the sender has confirmed or that are in the outcome log.
  IntervalSet reported_;
  Reassembly reassembly_;
  Admission admission_;
  OutcomeLog outcome_log_;

  /// The newest status and its arrival.
  StatusFrame status_;
  Instant status_time_;
  std::uint64_t completed_sequence_;
  /// Wire bytes of the messages admitted since `status_`, which its backlog cannot include.
  std::uint64_t admitted_backlog_ = 0;
  bool is_changed_ = false;
  /// The bound on SenderRecord::unearned_credit, and the counters that it already includes.
  double max_unearned_credit_;
  CreditStatistics charged_counters_;
  /// The bytes that arrived in about the last second.
  DecayingSum recent_bytes_{1s};

  /// What the sender was last told, or is about to be.
  WindowFrame window_;
  std::uint64_t next_packet_number_ = 0;
  Instant control_time_ = kNever;
  Instant control_send_time_;
  std::uint32_t unacked_packet_count_ = 0;
  std::uint8_t latest_path_index_ = 0;
  /// A bit for each path that is owed a reply of its own.
  std::uint8_t probed_paths_ = 0;
  std::vector<TrimmedFrame> trimmed_packets_;
};

}  // namespace pullwire
