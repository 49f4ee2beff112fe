// Applications whose behaviour can be changed while they run, and that tell the oracle what they
// see.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/application_store.hpp"
#include "lab/sim/oracle.hpp"
#include "lab/sim/payload_source.hpp"
#include "lab/sim/receiver_host.hpp"
#include "lab/sim/sender_host.hpp"

namespace pullwire::sim {

using EventCounts = std::map<EventKind, std::uint32_t>;

struct PlannedMessage {
  std::uint32_t size = 0;
  std::uint32_t aggregator = 0;
  bool is_ordered = true;
};

class ObservedSender final : public SenderApplication {
 public:
  ObservedSender(Environment& environment, SenderHostConfig config, Oracle& oracle,
                 const PayloadSource& payloads);

  SenderHost& get_host() { return host_; }
  std::uint32_t get_event_count(EventKind kind) { return event_counts_[kind]; }

  /// The message waits in the application until the process runs and has room for it.
  void send_message(const PlannedMessage& message);
  void set_acknowledgement_delay(Duration maximum) { max_acknowledgement_delay_ = maximum; }
  /// Returns the time since t=0 of the latest outcome.
  Duration get_outcome_time() const { return outcome_time_; }
  /// Describes what the application still waits for.
  std::optional<std::string> find_unfinished_work() const;

  void handle_start() override;
  void handle_completion(const Completion::Data& completion) override;
  void handle_event(const Event& event) override;
  void observe_attach_request(const std::string& receiver_name,
                              std::span<const std::byte> request) override;

 private:
  struct Connection {
    std::deque<PlannedMessage> backlog;
    /// Set by `would_block`, and cleared only by EventKind::writable or a restart.
    bool is_blocked = false;
  };

  std::uint32_t get_index() const { return host_.get_config().gateway; }
  void submit_backlog(Connection& connection);

  Environment& environment_;
  Oracle& oracle_;
  const PayloadSource& payloads_;
  SeededSource random_;
  SenderHost host_;
  std::vector<Connection> connections_;
  Duration max_acknowledgement_delay_{};
  Duration outcome_time_{};
  std::string last_handshake_error_;
  EventCounts event_counts_;
};

struct ConsumerBehavior {
  /// How long each message is held; they are settled out of order.
  DurationRange hold_time;
  std::size_t batch_size = 256;
  /// The time between two batches.
  Duration batch_interval{};
  /// The share of messages that are rejected. The choice depends only on the tag.
  double reject_fraction = 0;
  double release_probability = 0;
  /// After a commit, the application drops the message instead of settling it.
  double release_after_commit_probability = 0;
  Duration lost_receipts_delay{};
  bool is_receiving = true;
  bool is_settling = true;
};

class ObservedReceiver final : public ReceiverApplication {
 public:
  /// With `store`, each verdict is committed in the application's transaction.
  ObservedReceiver(Environment& environment, ReceiverHostConfig config, Oracle& oracle,
                   const PayloadSource& payloads, ApplicationStore* store);

  ReceiverHost& get_host() { return host_; }
  std::uint32_t get_event_count(EventKind kind) { return event_counts_[kind]; }
  std::uint32_t get_fenced_count() const { return fenced_count_; }
  /// A change takes effect at once. `reject_fraction` must be set before the first message.
  ConsumerBehavior& access_behavior();
  /// Calls `callback` once, when the receiver next accepts an attach of `sender_name` and before
  /// the reply leaves. It must not stop the process.
  void call_at_next_attach(const std::string& sender_name, Callback callback) {
    attach_callbacks_[sender_name] = std::move(callback);
  }

  Duration process_messages() override;
  void handle_event(const Event& event) override;
  void handle_stop(StopCause cause) override;
  void observe_attach(const ObservedAttach& attach) override;
  void observe_packet(SessionId session_id) override;
  void observe_backlog(std::uint32_t shard_index, bool has_changes) override;
  void observe_commit(std::span<const Receipt> receipts) override;

 private:
  ReceiverProcess get_process_id() const;
  void receive_batch();
  void settle_message(std::unique_ptr<Delivery> delivery);
  void release_message(std::unique_ptr<Delivery> delivery);

  Environment& environment_;
  Oracle& oracle_;
  const PayloadSource& payloads_;
  ApplicationStore* store_;
  SeededSource random_;
  ConsumerBehavior behavior_;
  ReceiverHost host_;
  /// By the time since t=0 at which each is settled.
  std::multimap<Duration, std::unique_ptr<Delivery>> held_;
  std::uint64_t held_bytes_ = 0;
  Duration next_batch_time_ = Duration::min();
  std::uint32_t fenced_count_ = 0;
  std::map<std::string, Callback> attach_callbacks_;
  EventCounts event_counts_;
};

}  // namespace pullwire::sim
