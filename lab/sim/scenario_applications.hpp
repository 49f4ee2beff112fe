// The gateway and aggregator applications of a scenario.
#pragma once

#include <set>
#include <utility>

#include "lab/load/consumer_model.hpp"
#include "lab/load/send_buffer_meter.hpp"
#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/sim/application_store.hpp"
#include "lab/sim/batch_worker.hpp"
#include "lab/sim/payload_source.hpp"
#include "lab/sim/receiver_host.hpp"
#include "lab/sim/sender_host.hpp"

namespace pullwire::sim {

/// The applications' own records, which survive every kill. A message's tag is its index.
class Ledger {
 public:
  explicit Ledger(const lab::Scenario& scenario);

  /// Both are in send order.
  std::span<lab::SendRecord> get_sends(std::uint32_t gateway, std::uint32_t aggregator);
  std::span<lab::ReceiveRecord> get_receives(std::uint32_t gateway, std::uint32_t aggregator);
  const PayloadSource& get_payloads() const { return payloads_; }
  lab::Records copy_records() const;
  /// The ledger's table, for a database that loses its latest commits.
  std::vector<std::uint16_t> copy_applied_counts() const;
  void restore_applied_counts(std::span<const std::uint16_t> counts);

 private:
  std::uint32_t aggregator_count_;
  PayloadSource payloads_;
  lab::Records records_;
  /// The index of each connection's first record, and the end.
  std::vector<std::size_t> offsets_;
};

/// Offers the scenario's messages, open loop.
class Gateway final : public SenderApplication {
 public:
  Gateway(Environment& environment, const lab::Scenario& scenario, SenderHostConfig config,
          Ledger& ledger);

  SenderHost& get_host() { return host_; }
  const lab::GatewayTotals& get_totals() const { return totals_; }
  const std::vector<lab::ReconnectSample>& get_reconnects() const { return reconnects_; }
  /// Returns the time since t=0 at which each of its connections had been connected, or the
  /// maximum.
  Duration get_connect_time() const { return connect_time_; }
  /// Whether every message has an outcome or was destroyed.
  bool is_finished() const;
  /// Call it after a kill that destroyed the copies of accepted messages: they are not resubmitted.
  void abandon_accepted_messages();

  void handle_start() override;
  void handle_completion(const Completion::Data& completion) override;
  void handle_event(const Event& event) override;

 private:
  struct Connection {
    std::span<lab::SendRecord> sends;
    std::size_t next_index = 0;
    std::size_t next_notice_index = 0;
    /// No earlier message is resubmitted.
    std::size_t first_recoverable_index = 0;
    bool is_blocked = false;
  };

  /// Returns the core's index of the connection whose state and completions include those of
  /// `flow`.
  std::uint32_t find_base_queue(std::uint32_t flow) const;
  Instant submit_due_messages();
  /// Returns when the next message is due, as a time since t=0.
  Duration submit_to_connection(std::uint32_t index);
  Duration announce_messages(std::uint32_t index);

  Environment& environment_;
  const lab::Scenario& scenario_;
  const PayloadSource& payloads_;
  SenderHost host_;
  Thread thread_;
  /// By flow.
  std::vector<Connection> connections_;
  /// Of each connection, in the current process.
  std::vector<lab::SendBufferMeter> unconfirmed_bytes_;
  const lab::SendBufferMeter empty_meter_;
  lab::GatewayTotals totals_;
  std::vector<lab::ReconnectSample> reconnects_;
  /// Until `connect_time_` is set, the connections that have been connected.
  std::set<std::string> connected_names_;
  Duration connect_time_ = Duration::max();
};

/// Takes messages as the scenario's consumer model says.
class Aggregator final : public ReceiverApplication, private BatchApplication {
 public:
  /// With `store`, each effect is committed together with its receipt. With
  /// `config.database_server`, BatchWorkers do that.
  Aggregator(Environment& environment, const lab::Scenario& scenario, ReceiverHostConfig config,
             Ledger& ledger, ApplicationStore* store);

  ReceiverHost& get_host() { return host_; }
  /// While the database is not writable, the application holds the messages that it was handed.
  void set_database_writable(bool is_writable);
  /// Returns the number of handshakes since the previous call.
  std::uint64_t take_handshake_count() { return std::exchange(handshake_count_, 0); }
  /// Counts the appends that its BatchWorkers have repeated.
  std::uint64_t get_repeat_count() const { return repeat_count_; }

  Duration process_messages() override;
  void handle_event(const Event& event) override;
  void handle_stop(StopCause cause) override;
  void observe_reply(const std::string& /*sender_name*/) override { ++handshake_count_; }

 private:
  lab::MessageKey get_key(const Delivery& delivery) const;
  lab::ReceiveRecord& get_record(lab::MessageKey key);
  /// Returns false if no gateway has sent `delivery`, which ends the run.
  bool record_hand_over(const Delivery& delivery);
  void take_message(std::unique_ptr<Delivery> delivery);
  void poll_workers();

  Verdict get_verdict(const Delivery& delivery) const override;
  void record_batch(const DeliveryList& batch) override;
  Duration take_apply_time(const DeliveryList& batch) override;
  void commit_message(const Delivery& delivery, Verdict verdict) override;
  void handle_repeat() override { ++repeat_count_; }

  Environment& environment_;
  const lab::Scenario& scenario_;
  Ledger& ledger_;
  ApplicationStore* store_;
  lab::ConsumerModel model_;
  std::optional<lab::ConsumerQueue<std::unique_ptr<Delivery>>> held_;
  ReceiverHost host_;
  std::deque<BatchWorker> workers_;
  DeliveryList handed_;
  std::uint64_t repeat_count_ = 0;
  std::uint32_t handed_count_ = 0;
  std::uint64_t handshake_count_ = 0;
  bool is_database_writable_ = true;
};

}  // namespace pullwire::sim
