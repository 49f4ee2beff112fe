// Checks the documented guarantees against what the applications saw, the calls to the receipt
// stores, the attach requests and the injected faults. It reads no state of the protocol core.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "lab/sim/environment.hpp"
#include "lab/sim/receiver_host.hpp"
#include "lab/sim/rollback_oracle.hpp"

namespace pullwire::sim {

/// The rejection that the application gives to `tag`.
std::uint32_t get_rejection_code(Tag tag);
std::string get_rejection_reason(Tag tag);

class Oracle {
 public:
  Oracle(Environment& environment, const std::vector<SenderDescription>& senders,
         std::uint32_t aggregator_count, bool has_durable_receipts, bool has_standby,
         std::size_t kept_stream_count);

  const std::vector<MessageHistory>& get_messages() const { return log_.messages; }
  Tag get_next_tag() const { return log_.messages.size(); }
  /// Takes the observations and faults that concern only the contents of disks.
  RollbackOracle& get_rollbacks() { return rollbacks_; }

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

  // Faults.
  void record_sender_stop(std::uint32_t sender);
  /// The outbox was restored, wiped or replaced by a clone.
  void record_outbox_rollback(std::uint32_t sender, const OutboxModel& outbox);
  void record_receiver_stop(ReceiverProcess process, StopCause cause);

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
  };

  struct Sender {
    SenderDescription description;
    std::map<Tag, Obligation> obligations;
    std::vector<Connection> connections;
    bool is_closing = false;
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
  void check_skipped_messages(Tag tag);
  void record_stored_range(Sender& sender, const StreamRange& range);
  std::uint32_t get_name_index(const MessageHistory& message) const;
  /// Whether the store may have dropped the verdict of `tag`, or may take it for an evicted one.
  bool may_be_forgotten(Tag tag) const;

  Environment& environment_;
  std::uint32_t aggregator_count_;
  bool has_durable_receipts_;
  bool has_standby_;
  MessageLog log_;
  RollbackOracle rollbacks_;
  std::vector<Sender> senders_;
  /// Released messages that have not come again.
  std::vector<Release> releases_;
};

}  // namespace pullwire::sim
