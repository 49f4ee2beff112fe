// A machine that runs one SenderCore, as the runtime's I/O and outbox threads do.
#pragma once

#include <optional>

#include "handshake/handshake_client.hpp"
#include "lab/sim/greedy_sender.hpp"
#include "lab/sim/host.hpp"
#include "sender/sender_core.hpp"

namespace pullwire::sim {

struct SenderHostConfig {
  std::string name;
  /// Empty for an unnamed outbox.
  std::string outbox_name;
  /// The index of the scenario's gateway whose paths this host uses.
  std::uint32_t gateway = 0;
  std::vector<UplinkConfig> uplinks;
  bool uses_tcp = false;
  std::vector<ConnectionConfig> connections;
  /// Whether the primaries of `connections` are the members of one group.
  bool is_group = false;
  /// If it is not 0, `connections` are the lanes of that group, and their receivers its seeds.
  std::uint32_t lane_count = 0;
  bool has_increasing_tags = true;
  std::uint64_t max_message_size = 4_MiB;
  bool is_durable = false;
  std::uint64_t max_outbox_size = Outbox().max_size;
};

/// Called only while the process runs. Each method may call the host.
class SenderApplication {
 public:
  virtual ~SenderApplication() = default;
  virtual void handle_start() = 0;
  virtual void handle_completion(const Completion::Data& completion) = 0;
  virtual void handle_event(const Event& event) = 0;
};

class SenderHost final : public Host {
 public:
  /// Hosts are created in the order of `config.gateway`.
  SenderHost(Environment& environment, SenderHostConfig config, SenderApplication& application);

  /// Opens the outbox and every connection. After an error the process stays dead.
  Status start_process();
  /// Ends the process at once. Its unsynced writes stay in the page cache.
  void kill_process();
  /// Whether the process is in a state that `resume_snapshot` can continue.
  bool can_resume() const;
  /// Replaces the process and the disk with those of `snapshot`, a host of another world that must
  /// outlive this one. The clock continues `clock_skew` after that of `snapshot`.
  void resume_snapshot(SenderHost& snapshot, Duration clock_skew);
  /// Calls SenderCore::close in the next iteration.
  void begin_close();
  bool is_closing() const { return instance_->is_closing; }
  void set_greed(const Greed& greed) { greed_ = greed; }
  /// Applies from the next start.
  void set_outbox_name(std::string name) { config_.outbox_name = std::move(name); }
  /// From the next start on, the connections are the members of one group.
  void join_group() { config_.is_group = true; }
  /// From the next start on, the group lacks its last member.
  void remove_last_member() { has_removed_member_ = true; }
  /// These two describe the running process. A removed member's connection takes no messages, and
  /// has an index only while the outbox holds something for it.
  std::size_t count_members() const { return instance_->member_count; }
  std::size_t count_connections() const { return instance_->connection_count; }
  /// Whether the core is closed and its last outbox records are stored.
  bool is_closed() const;

  /// Requires a live process. Wakes the I/O thread, which takes up what the caller changes.
  SenderCore& access_core();
  const SenderCore& get_core() const { return instance_->core; }

  const SenderHostConfig& get_config() const { return config_; }
  std::chrono::system_clock::time_point read_true_wall_clock() const {
    return std::chrono::system_clock::time_point(24h + environment_.get_elapsed());
  }
  std::chrono::system_clock::time_point read_wall_clock() const {
    return read_true_wall_clock() + wall_clock_error_;
  }
  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }

  /// Whether the application is getting the first events of a start, which precede every attach.
  bool is_recovering() const { return !instance_->has_notified_application; }

  void accept_packet(Packet* packet) override;

 private:
  /// What ends with the process.
  struct Instance {
    Instance(SenderConfig config, RandomSource& random, ClientHandshakeFactory& handshakes);

    SenderCore core;
    std::unique_ptr<OutboxStore> outbox;
    /// The request in flight, and its response once the outbox has executed it.
    const OutboxRequest* request = nullptr;
    std::optional<OutboxResponse> response;
    std::uint32_t port_index = 0;
    std::size_t member_count = 0;
    std::size_t connection_count = 0;
    bool has_application_started = false;
    bool has_notified_application = false;
    bool is_closing = false;
    bool is_closed = false;
  };

  Status add_uplinks_and_connections();
  SendState get_tcp_state(std::uint32_t path, const Address& remote);
  /// Returns the host that now runs this one's process.
  SenderHost& find_current_host() {
    return successor_ != nullptr ? successor_->find_current_host() : *this;
  }
  Instant run_iteration();
  Instant transmit_packets(Instant now);
  void start_outbox_commit();
  void schedule_outbox_request();
  /// Reports a violation if the connections of a group, or a connection and its urgent lane,
  /// transmit to two receipt stores.
  void check_group_store();
  void notify_application();

  SenderHostConfig config_;
  SenderApplication& application_;
  TlsClientHandshakeFactory tls_handshakes_;
  Greed greed_;
  bool has_removed_member_ = false;
  GreedyHandshakeFactory handshakes_;
  Thread thread_;
  Socket socket_;
  std::unique_ptr<Instance> instance_;
  SenderHost* successor_ = nullptr;
  std::vector<Completion::Data> completions_;
  std::vector<Event> events_;
  Duration wall_clock_error_{};
};

}  // namespace pullwire::sim
