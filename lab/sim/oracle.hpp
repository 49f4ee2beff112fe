// Checks the documented guarantees against what the applications saw and which faults were
// injected. It reads no state of the protocol core.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/sim/environment.hpp"
#include "lab/sim/receiver_host.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::sim {

/// Unique within a world, and the message's index in `Oracle::get_messages`.
using Tag = std::uint64_t;

/// One start of one receiver host.
struct ReceiverProcess {
  std::uint32_t host = 0;
  std::uint32_t incarnation = 0;
  auto operator<=>(const ReceiverProcess&) const = default;
};

/// Times are since t=0.
struct MessageHistory {
  std::uint32_t sender = 0;
  std::uint32_t aggregator = 0;
  std::uint32_t size = 0;
  bool is_ordered = true;
  MessageId id;
  Duration accept_time{};
  /// The ordered message that the accepting process had before this one.
  std::optional<Tag> predecessor;

  std::uint32_t handed_count = 0;
  std::uint32_t flagged_count = 0;
  std::optional<Duration> first_handed_time;
  /// The processes that were handed the message and have not released it.
  std::set<ReceiverProcess> holders;
  std::optional<Verdict> verdict;
  std::optional<Duration> first_taken_time;
  /// Since when the receipt is known to be in the store as it is now.
  std::optional<Duration> receipt_time;
  /// Whether the application has written it in its own transaction.
  bool is_committed = false;

  /// The first outcome.
  std::optional<Outcome> outcome;
  std::optional<Duration> outcome_time;
};

struct SenderDescription {
  /// Several hosts have the same name when one runs on a clone of the other's disk.
  std::uint32_t name_index = 0;
  std::uint64_t send_buffer = 0;
  bool is_durable = false;
};

/// The rejection that the application gives to `tag`.
std::uint32_t get_rejection_code(Tag tag);
std::string get_rejection_reason(Tag tag);

class Oracle {
 public:
  Oracle(Environment& environment, const std::vector<SenderDescription>& senders,
         std::uint32_t aggregator_count, bool has_durable_receipts, bool has_standby,
         std::size_t kept_stream_count);

  const std::vector<MessageHistory>& get_messages() const { return messages_; }
  Tag get_next_tag() const { return messages_.size(); }

  // Observations of sending applications.
  void record_sender_start(std::uint32_t sender, const std::vector<Tag>& pending_tags,
                           const std::vector<Completion::Data>& recovered_outcomes);
  /// The message has the tag `get_next_tag()`.
  void record_acceptance(MessageHistory message);
  void record_completion(std::uint32_t sender, const Completion::Data& completion);
  void record_acknowledgement(std::uint32_t sender, Tag tag);
  void record_sender_event(std::uint32_t sender, std::uint32_t aggregator, const Event& event);
  void record_sender_close(std::uint32_t sender) { senders_[sender].is_closing = true; }
  /// The sender has closed: only a durable outbox may still hold messages.
  void check_closed_sender(std::uint32_t sender);

  // Observations of receiving applications.
  /// Returns false if `delivery` is no message of this world.
  bool record_hand_over(ReceiverProcess process, const Delivery& delivery);
  void record_release(ReceiverProcess process, const Delivery& delivery);
  void record_verdict(Tag tag, Verdict verdict, bool is_committed);
  void record_receiver_event(ReceiverProcess process, const Event& event);

  // Faults.
  void record_sender_stop(std::uint32_t sender);
  /// The outbox now holds what some outbox held at `snapshot_time`, or nothing.
  void record_outbox_rollback(std::uint32_t sender, Duration snapshot_time);
  void record_outbox_clone(std::uint32_t sender);
  void record_receiver_stop(ReceiverProcess process, StopCause cause);
  /// The store has no receipt from after `snapshot_time`.
  void record_receipt_rollback(std::uint32_t aggregator, Duration snapshot_time);
  /// The store of the aggregator `target` was replaced by a copy of that of `source`.
  void record_receipt_clone(std::uint32_t source, std::uint32_t target);

  /// Describes an outcome or a report that the live `sender` still waits for.
  std::optional<std::string> find_unfinished_work(std::uint32_t sender) const;

 private:
  /// A message whose outcome a sender has yet to report or to get acknowledged.
  struct Obligation {
    /// Whether it must survive the process.
    bool is_stored = false;
    bool has_outcome = false;
  };

  /// The state of one sender host towards one aggregator.
  struct Connection {
    std::optional<Tag> last_ordered_tag;
    std::optional<Tag> last_first_handed_tag;
    std::uint64_t pending_bytes = 0;
    /// The latest first take among the messages that the current process heard confirmed.
    Duration latest_confirmed_take = Duration::min();
    bool expects_receipts_lost = false;
    bool receiver_expects_receipts_lost = false;
    bool expects_outbox_behind = false;
    bool has_connected = false;
    /// The starts of the name since that of the current process, until `has_connected`.
    std::uint32_t unattached_start_count = 0;
  };

  struct Sender {
    SenderDescription description;
    std::map<Tag, Obligation> obligations;
    std::vector<Connection> connections;
    bool is_closing = false;
    bool was_restarted = false;
  };

  struct Aggregator {
    bool has_lost_receipts = false;
    bool has_foreign_receipts = false;
  };

  struct Release {
    ReceiverProcess process;
    Tag tag = 0;
    std::uint64_t epoch = 0;
  };

  void report_violation(std::string_view guarantee, Tag tag, std::string_view problem);
  void check_outcome(std::uint32_t sender, const Completion::Data& completion);
  void check_repeat(ReceiverProcess process, const Delivery& delivery);
  void check_order(ReceiverProcess process, const Delivery& delivery);
  void record_stored_range(Sender& sender, std::uint32_t aggregator, const StreamRange& range);
  void record_receipt_loss(std::uint32_t aggregator);
  std::uint32_t get_name_index(const MessageHistory& message) const;
  void record_receipt(MessageHistory& message);
  bool has_many_streams(std::uint32_t name_index) const;
  /// Whether the receiver may take `message` for one of an evicted stream.
  bool may_be_evicted(const MessageHistory& message) const;
  /// Whether the receiver may have seen an attach that lists evicted streams of the name.
  bool may_list_evicted_streams(std::uint32_t name_index) const;

  Environment& environment_;
  bool has_durable_receipts_;
  bool has_standby_;
  std::size_t kept_stream_count_;
  std::vector<MessageHistory> messages_;
  std::set<MessageId> used_ids_;
  std::vector<Sender> senders_;
  std::vector<Aggregator> aggregators_;
  /// The names with an outbox that was rolled back, wiped or cloned.
  std::set<std::uint32_t> rolled_back_names_;
  /// The names with a process that was disconnected, or that stopped before it connected.
  std::set<std::uint32_t> interrupted_names_;
  /// The `connected` events of each process and sender name.
  std::map<std::pair<ReceiverProcess, std::string>, std::set<Duration>> attach_times_;
  /// By name index.
  std::map<std::uint32_t, std::uint32_t> start_counts_;
  /// Released messages that have not come again.
  std::vector<Release> releases_;
};

}  // namespace pullwire::sim
