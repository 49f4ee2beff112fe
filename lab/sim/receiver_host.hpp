// A machine that runs one ReceiverCore, as the runtime's I/O, handshake and store threads do.
#pragma once

#include <deque>
#include <map>

#include "handshake/handshake_server.hpp"
#include "lab/sim/credit_audit.hpp"
#include "lab/sim/database_server.hpp"
#include "lab/sim/host.hpp"
#include "lab/sim/observed_store.hpp"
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
  /// Sees the host's own store.
  StoreObserver store_observer;
  std::optional<std::uint32_t> max_delivery_count;
  /// The budget is audited after a shard's iteration once this long has passed.
  Duration audit_interval{};
  ApplicationTraits traits;
  /// If set, each start joins the lab's group with this entry.
  std::optional<GroupMember> member;
  /// If not 0, packets, handshakes and store requests take CPU time on so many cores.
  double core_count = 0;
  double steal_fraction = 0;
  /// If set, the requests to `shared_store` take their time there.
  DatabaseServer* database_server = nullptr;
};

enum class StopCause : std::uint8_t {
  kill,
  /// The receiver closed before every verdict was stored.
  drain_timeout,
  drain,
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
  /// The receiver is about to answer a handshake of `sender_name`.
  virtual void observe_reply(const std::string& /*sender_name*/) {}
};

class ReceiverHost final : public Host {
 public:
  /// Hosts are created in the order of `config.index`.
  ReceiverHost(Environment& environment, ReceiverHostConfig config,
               ReceiverApplication& application);

  /// Opens the receipt store, and joins the group. After an error the process stays dead.
  Status start_process();
  /// A change applies from the next start.
  ApplicationTraits& access_traits() { return config_.traits; }
  /// Ends the process at once. Its unsynced writes stay in the page cache.
  void kill_process() { stop_process(StopCause::kill); }
  /// Stops handing over. Once everything is settled and stored, or after `timeout`, tells the
  /// senders and exits.
  void begin_drain(Duration timeout = 24h);
  bool is_draining() const { return instance_ && instance_->is_draining; }

  /// One attempt of a receive call, which continues until it gets a message or `is_last_attempt`.
  /// `handed` must be empty.
  void receive_messages(std::size_t max_count, DeliveryList& handed, bool is_last_attempt = false,
                        std::uint32_t partition_index = 0);
  /// `delivery` has a settlement.
  void settle_message(std::unique_ptr<Delivery> delivery);
  void release_message(std::unique_ptr<Delivery> delivery, std::optional<Duration> delay = {});
  /// Acknowledges the reports of `event.kind` that the application has had of `event.peer_name`.
  void acknowledge_report(const Event& event, Instant raise_time = kNever);
  bool has_waiting_attach() const { return !instance_->attaching_names.empty(); }
  /// Each way of each store request takes up to `delay` longer.
  void set_extra_store_delay(Duration delay) { extra_store_delay_ = delay; }
  /// No store request executes until `resume_store`. A pause lasts across a restart.
  void pause_store() { is_store_paused_ = true; }
  void resume_store();
  /// Sets what `authorize` returns for each later handshake.
  void set_admission(Status admission) { admission_ = std::move(admission); }
  /// While it is true, `authorize` never returns for a new handshake.
  void set_authorize_blocked(bool is_blocked) { is_authorize_blocked_ = is_blocked; }
  void wake_application() { application_thread_.wake(); }
  /// Calls `finish` after a thread of the process has computed for `cpu_time`.
  void run_computation(Duration cpu_time, Callback finish);
  /// Requires `ReceiverHostConfig::database_server`.
  void run_transaction(DatabaseServer::Execute execute, Callback finish);
  /// Returns null if computation takes no time.
  Processor* find_processor() { return processor_ ? &*processor_ : nullptr; }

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
  using ShardCondition = bool (ReceiverShard::*)() const;

  struct IoThread {
    IoThread(ReceiverHost& host, std::uint64_t socket_buffer, std::function<Instant()> iterate);

    Thread thread;
    Socket socket;
    DeliveryList settlements;
  };

  /// Counts the handshakes that the host has begun.
  struct CountingTlsEngine final : TlsEngine {
    explicit CountingTlsEngine(TlsEngine& engine) : inner(engine) {}
    std::unique_ptr<TlsSession> create_client(const std::string& server_name) override {
      return inner.create_client(server_name);
    }
    std::unique_ptr<TlsSession> create_server() override {
      ++server_count;
      return inner.create_server();
    }
    Status verify_peer(const PeerIdentity& identity) const override {
      return inner.verify_peer(identity);
    }

    TlsEngine& inner;
    std::uint32_t server_count = 0;
  };

  /// What ends with the process.
  struct Instance {
    Instance(ReceiverHost& host, std::shared_ptr<ReceiptStore> receipt_store);

    std::shared_ptr<ReceiptStore> store;
    ReceiverCore core;
    CountingTlsEngine tls_engine;
    HandshakeServer handshake_server;
    CreditAudit audit;
    /// By handshake id.
    std::map<std::uint64_t, std::string> attaching_names;
    std::uint64_t handshake_count = 0;
    /// By partition, of the receive call in progress.
    std::vector<std::optional<std::uint64_t>> check_rounds;
    bool is_draining = false;
    /// The store requests that wait for `resume_store`.
    std::vector<Callback> blocked_requests;
  };

  Result<std::shared_ptr<ReceiptStore>> open_store();
  void stop_process(StopCause cause);
  Duration draw_store_delay();
  Duration get_packet_cost() const;
  Datagram make_datagram(Packet& packet) const;
  void flush_transmit_queue();
  Instant run_handshake_iteration();
  Instant run_shard_iteration(std::uint32_t index);
  void start_shard_requests(std::uint32_t index);
  /// Executes `request` after a delay, and calls `finish` after another.
  void start_store_request(std::shared_ptr<StoreRequest> request,
                           std::function<void(StoreRequest&)> finish);
  void forward_shard_output(ReceiverShard& shard);
  Instant run_application_iteration();
  void forward_queue_output();
  bool check_shards(ShardCondition condition);
  /// Calls `next` once `condition` holds for every shard, or at `deadline`.
  void wait_for_shards(ShardCondition condition, Instant deadline, Callback next);
  void finish_drain();

  ReceiverHostConfig config_;
  ReceiverApplication& application_;
  std::optional<Processor> processor_;
  IoThread handshake_thread_;
  std::deque<IoThread> shard_threads_;
  Thread application_thread_;
  std::unique_ptr<Instance> instance_;
  Instant next_audit_;
  std::uint64_t peak_unconsumed_bytes_ = 0;
  Duration extra_store_delay_{};
  bool is_store_paused_ = false;
  Status admission_;
  bool is_authorize_blocked_ = false;
};

}  // namespace pullwire::sim
