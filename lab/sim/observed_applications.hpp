// Applications whose behaviour can be changed while they run, and that tell the oracle what they
// see.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/log_worker.hpp"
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
  /// From the acceptance to the application's `cancel`, and to `expires_at`.
  std::optional<Duration> cancel_delay;
  std::optional<Duration> lifetime;
  std::vector<Header> headers;
  /// Set for a resubmission.
  std::optional<std::uint64_t> batch_number;
  Priority priority = Priority::normal;
};

class ObservedSender final : public SenderApplication {
 public:
  ObservedSender(Environment& environment, const lab::Scenario& scenario, SenderHostConfig config,
                 Oracle& oracle, const PayloadSource& payloads);

  SenderHost& get_host() { return host_; }
  std::uint32_t get_event_count(EventKind kind) { return event_counts_[kind]; }

  /// Counts the attachments that have ended for silence or for a failing store.
  std::uint64_t get_failover_count() const { return failover_count_; }
  /// Returns the ranges of the latest `receipts_lost`.
  const std::vector<StreamRange>& get_lost_ranges() const { return lost_ranges_; }

  /// The message waits in the application until the process runs and has room for it.
  void send_message(const PlannedMessage& message);
  void set_acknowledgement_delay(Duration maximum) { max_acknowledgement_delay_ = maximum; }
  /// The application takes this long to acknowledge `receipts_lost` or `outbox_behind`.
  void set_report_delay(Duration delay) { report_delay_ = delay; }
  /// At each start, the application sends again up to `count` batches that its outbox lacks.
  void set_resubmission_count(std::size_t count) { resubmission_count_ = count; }
  /// Returns the connection whose events, completions and statistics include those of `flow`.
  std::uint32_t find_base_index(std::uint32_t flow) const;
  /// Returns the time since t=0 of the latest outcome.
  Duration get_outcome_time() const { return outcome_time_; }
  /// Describes what the application still waits for.
  std::optional<std::string> find_unfinished_work() const;

  /// Does what the snapshot's application was about to do. It had the outcomes of `answered_tags`.
  void handle_revert(const std::vector<Tag>& answered_tags);

  void handle_start() override;
  void handle_completion(const Completion::Data& reported) override;
  void handle_event(const Event& event) override;

 private:
  struct Connection {
    std::deque<PlannedMessage> backlog;
    /// Set by `would_block`, and cleared only by EventKind::writable or a restart.
    bool is_blocked = false;
    /// The time since t=0 of its latest `delivered`.
    Duration delivery_time = Duration::min();
  };

  std::uint32_t get_index() const { return host_.get_config().gateway; }
  void submit_backlog(Connection& connection);
  void plan_resubmissions(std::uint32_t aggregator);
  void schedule_cancellation(Tag tag, Duration delay);
  void schedule_acknowledgement(Tag tag);
  void schedule_submission(Connection& connection);

  Environment& environment_;
  const lab::Scenario& scenario_;
  Oracle& oracle_;
  const PayloadSource& payloads_;
  SeededSource random_;
  SenderHost host_;
  /// By flow.
  std::vector<Connection> connections_;
  Duration max_acknowledgement_delay_{};
  Duration report_delay_{};
  std::size_t resubmission_count_ = 0;
  Duration outcome_time_{};
  std::uint64_t failover_count_ = 0;
  std::string last_handshake_error_;
  std::vector<StreamRange> lost_ranges_;
  EventCounts event_counts_;
};

struct ConsumerBehavior {
  /// How long each message is held; they are settled out of order.
  DurationRange hold_time;
  /// Of each receive call. After a call without messages, the next one begins at once.
  Duration receive_timeout = 1s;
  std::size_t batch_size = 256;
  /// The time between two batches.
  Duration batch_interval{};
  /// The share of messages that are rejected. The choice depends on the tag and the receiver.
  double reject_fraction = 0;
  double release_probability = 0;
  /// If not 0, half of those releases have an explicit delay up to this.
  Duration max_release_delay{};
  /// By sender name: the share of messages that are always released, chosen by their tags.
  std::map<std::string, double> failing_shares;
  /// After a commit, the application drops the message instead of settling it.
  double release_after_commit_probability = 0;
  /// Until the application acknowledges `receipts_lost` or `outbox_behind`.
  Duration report_delay{};
  bool is_receiving = true;
  bool is_settling = true;
  /// The share of messages, chosen by their tags, whose every `consume` gives a different reply.
  double reply_fraction = 0;
  /// A transaction claims up to this many of the held messages, once the first of them is due.
  std::size_t transaction_size = 1;
  /// See ApplicationStore::commit_transaction.
  bool extends_receipts = false;
  /// If set before the first message, the claims go to a LogWorker with this seed.
  std::optional<std::uint64_t> log_seed;
};

class ObservedReceiver final : public ReceiverApplication {
 public:
  /// With `store`, each verdict is committed in the application's transaction.
  ObservedReceiver(Environment& environment, const lab::Scenario& scenario,
                   ReceiverHostConfig config, std::uint32_t aggregator, Oracle& oracle,
                   const PayloadSource& payloads, ApplicationStore* store);

  ReceiverHost& get_host() { return host_; }
  std::uint32_t get_event_count(EventKind kind) { return event_counts_[kind]; }
  std::uint32_t get_fenced_count() const { return fenced_count_; }
  /// A change takes effect at once. `reject_fraction` must be set before the first message.
  ConsumerBehavior& access_behavior();
  /// Calls `callback` once, when the receiver next answers a handshake of `sender_name` and before
  /// the reply leaves. It must not stop the process.
  void call_at_next_attach(const std::string& sender_name, Callback callback) {
    attach_callbacks_[sender_name] = std::move(callback);
  }

  Duration process_messages() override;
  void handle_event(const Event& event) override;
  void handle_stop(StopCause cause) override;
  void observe_reply(const std::string& sender_name) override;

 private:
  struct HeldMessage {
    std::unique_ptr<Delivery> delivery;
    HandOver hand_over;
    /// Set in `claims_`.
    Receipt receipt;
  };

  ReceiverHostConfig add_store_observer(ReceiverHostConfig config);
  std::uint32_t get_index() const { return host_.get_config().index; }
  void receive_batch();
  /// Appends the message to `claims_` if its verdict needs a transaction.
  void settle_message(HeldMessage held);
  /// Settles `claims_` in one transaction, or releases them.
  void commit_claims();
  void release_message(std::unique_ptr<Delivery> delivery, std::optional<Duration> delay = {});

  Environment& environment_;
  const lab::Scenario& scenario_;
  std::uint32_t aggregator_;
  Oracle& oracle_;
  const PayloadSource& payloads_;
  ApplicationStore* store_;
  SeededSource random_;
  ConsumerBehavior behavior_;
  ReceiverHost host_;
  /// By the time since t=0 at which each is settled.
  std::multimap<Duration, HeldMessage> held_;
  std::uint64_t held_bytes_ = 0;
  std::vector<HeldMessage> claims_;
  std::optional<LogWorker> log_worker_;
  Duration next_batch_time_ = Duration::min();
  /// The end of the receive call in progress.
  std::optional<Duration> call_deadline_;
  /// See HandOver. Calls that got nothing count as the beginning of the next one.
  std::optional<std::uint64_t> call_begin_index_;
  std::uint32_t fenced_count_ = 0;
  std::map<std::string, Callback> attach_callbacks_;
  EventCounts event_counts_;
};

}  // namespace pullwire::sim
