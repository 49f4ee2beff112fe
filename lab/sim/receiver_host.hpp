// A machine that runs one ReceiverCore, as the runtime's I/O, handshake and receipt threads do.
#pragma once

#include <deque>

#include "handshake/handshake_server.hpp"
#include "lab/sim/credit_audit.hpp"
#include "lab/sim/host.hpp"
#include "receiver/receiver_core.hpp"

namespace pullwire::sim {

struct ReceiverHostConfig {
  std::string name;
  /// The `Flow::receiver` that reaches this host.
  std::uint32_t index = 0;
  BudgetConfig budget;
  /// If null, the host has its own store: on its disk if `is_durable`, otherwise in memory.
  std::shared_ptr<ReceiptStore> shared_store;
  bool is_durable = false;
  std::size_t kept_stream_count = kKeptStreamCount;
  /// The budget is audited after a shard's iteration once this long has passed.
  Duration audit_interval{};
};

enum class StopCause : std::uint8_t {
  kill,
  /// The receiver closed before every verdict was stored.
  drain_timeout,
  drain,
};

/// An attach that the receiver has accepted.
struct ObservedAttach {
  std::string sender_name;
  std::vector<std::byte> request;
  /// What the receiver read from the store for it, and when since t=0.
  SenderReceipts stored;
  Duration read_time{};
  SessionId session_id;
};

class ReceiverApplication {
 public:
  virtual ~ReceiverApplication() = default;
  /// Runs one iteration of the application's thread, and returns when the next is due as a time
  /// since t=0, or Duration::max(). It is also called when messages become available.
  virtual Duration process_messages() = 0;
  virtual void handle_event(const Event& event) = 0;
  /// The process has ended, and with it every Delivery that the application holds.
  virtual void handle_stop(StopCause cause) = 0;
  virtual void observe_attach(const ObservedAttach& /*attach*/) {}
  /// The receiver has accepted a packet of the session.
  virtual void observe_packet(SessionId /*session_id*/) {}
  /// The store has committed `receipts` for the receiver.
  virtual void observe_commit(std::span<const Receipt> /*receipts*/) {}
  /// The shard has begun to write changes, or has none left.
  virtual void observe_backlog(std::uint32_t /*shard_index*/, bool /*has_changes*/) {}
};

class ReceiverHost final : public Host {
 public:
  /// Hosts are created in the order of `config.index`.
  ReceiverHost(Environment& environment, ReceiverHostConfig config,
               ReceiverApplication& application);

  /// Opens the receipt store. After an error the process stays dead.
  Status start_process();
  /// Ends the process at once. Its unsynced writes stay in the page cache.
  void kill_process() { stop_process(StopCause::kill); }
  /// Stops handing over. Once everything is settled and stored, or after `timeout`, tells the
  /// senders and exits.
  void begin_drain(Duration timeout = 24h);
  bool is_draining() const { return instance_ && instance_->is_draining; }

  /// Appends up to `max_count` messages to `handed`.
  void receive_messages(std::size_t max_count, DeliveryList& handed);
  /// `delivery` has a settlement.
  void settle_message(std::unique_ptr<Delivery> delivery);
  void release_message(std::unique_ptr<Delivery> delivery);
  void wake_application() { application_thread_.wake(); }

  /// Both require a live process, and wake the threads that take up what the caller changes.
  ReceiverCore& access_core();
  ReceiverShard& access_shard(const std::string& sender_name);

  /// Requires a live process. Audits the budget, too.
  ReceiverStatistics collect_statistics(bool include_connections = false);
  /// Runs the loop until no memory is reserved and no credit is outstanding. Reports a violation
  /// if that takes longer than a receiver keeps a silent session.
  void expect_whole_budget();
  void trace_statistics();
  /// Returns the maximum of `unconsumed_bytes` since the previous call.
  std::uint64_t take_peak_unconsumed_bytes();
  std::uint64_t get_socket_drop_count() const;

  const ReceiverHostConfig& get_config() const { return config_; }

  void accept_packet(Packet* packet) override;

 private:
  struct IoThread {
    IoThread(ReceiverHost& host, std::uint64_t socket_buffer, std::function<Instant()> iterate);

    Thread thread;
    Socket socket;
    DeliveryList settlements;
    /// Set from a successful commit until the shard has been asked for its next batch.
    bool has_committed = false;
  };

  /// What ends with the process.
  struct Instance {
    Instance(ReceiverHost& host, std::shared_ptr<ReceiptStore> receipt_store);

    std::shared_ptr<ReceiptStore> store;
    ReceiverCore core;
    HandshakeServer handshake_server;
    CreditAudit audit;
    bool is_draining = false;
  };

  Result<std::shared_ptr<ReceiptStore>> open_store();
  void stop_process(StopCause cause);
  Duration draw_store_delay();
  Datagram make_datagram(Packet& packet) const;
  void flush_transmit_queue();
  Instant run_handshake_iteration();
  void attach_sender(IncomingHandshake handshake);
  Instant run_shard_iteration(std::uint32_t index);
  void start_receipt_commit(std::uint32_t index);
  void forward_shard_output(ReceiverShard& shard);
  Instant run_application_iteration();
  void return_settlements(DeliveryList& deliveries);
  void continue_drain(Instant deadline);

  ReceiverHostConfig config_;
  ReceiverApplication& application_;
  IoThread handshake_thread_;
  std::deque<IoThread> shard_threads_;
  Thread application_thread_;
  std::unique_ptr<Instance> instance_;
  Instant next_audit_;
  std::uint64_t peak_unconsumed_bytes_ = 0;
  DeliveryList deliveries_;
};

}  // namespace pullwire::sim
