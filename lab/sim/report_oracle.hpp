// The second half of P5: a disk that was rolled back is reported to both applications, and no
// other.
#pragma once

#include "lab/sim/store_oracle.hpp"

namespace pullwire::sim {

/// What the oracle knows of an outbox. A snapshot of the disk copies it, and a restore puts it
/// back.
struct OutboxModel {
  struct Message {
    /// The `start_count` of the process that accepted it, or that got its outcome.
    std::uint32_t start_index = 0;
    bool has_outcome = false;
    /// The first that this outbox has had, which a copy's may differ from.
    Outcome outcome = Outcome::unknown;
    Duration outcome_time{};
  };

  std::uint32_t start_count = 0;
  /// By aggregator: the latest `outbox_behind`, which need not come again.
  std::map<std::uint32_t, Duration> behind_times;
  /// The aggregators for which it has had an `outbox_behind` for lack of proof.
  std::set<std::uint32_t> unproven_aggregators;
  std::map<Tag, Message> messages;
};

class ReportOracle {
 public:
  /// `stores` has an entry for each aggregator.
  ReportOracle(Environment& environment, const MessageLog& log,
               std::vector<const StoreOracle*> stores,
               const std::vector<SenderDescription>& senders);

  void record_start(std::uint32_t sender, const std::vector<Tag>& recovered_tags);
  void record_acceptance(Tag tag);
  void record_outcome(std::uint32_t sender, Tag tag, Outcome outcome);
  /// An application extends receipts, so that the store lacks some tags.
  void record_extended_receipts() { has_extended_receipts_ = true; }
  void record_sender_event(std::uint32_t sender, std::uint32_t aggregator, const Event& event,
                           bool is_recovered);
  void record_receiver_event(const Event& event);

  const OutboxModel& get_outbox(std::uint32_t sender) const { return senders_[sender].outbox; }
  /// Returns the latest message of each batch that the sender's outbox has accepted.
  std::map<std::uint64_t, Tag> list_batches(std::uint32_t sender) const;
  /// Returns the other batches of the sender's name.
  std::set<std::uint64_t> list_missing_batches(std::uint32_t sender,
                                               std::uint32_t aggregator) const;
  void replace_outbox(std::uint32_t sender, OutboxModel outbox);
  /// Whether an outbox of the name was restored, wiped or cloned.
  bool was_rolled_back(std::uint32_t name_index) const {
    return first_rollback_times_.contains(name_index);
  }

  /// Describes a report that is due because of the outbox of the live `sender`.
  std::optional<std::string> find_missing_report(std::uint32_t sender) const;

 private:
  struct Sender {
    SenderDescription description;
    OutboxModel outbox;
    Duration start_time{};
    /// When it last lost messages: at a restore, or in memory at a start.
    Duration rollback_time{};
    /// By aggregator: a settled message whose absence must be reported, and since when.
    std::map<std::uint32_t, std::pair<Tag, Duration>> missing_messages;
    /// The aggregators for which the application has got `outbox_behind` since then.
    std::set<std::uint32_t> behind_aggregators;
    /// By aggregator: when this process last raised one that it had not recovered.
    std::map<std::uint32_t, Duration> new_report_times;
  };

  bool is_missing(const Sender& sender, Tag tag) const;
  /// Whether the outbox of `sender` is older than the settled message `tag`, not merely different.
  /// Only its messages from before `time` count.
  bool is_older(const Sender& sender, Tag tag, Duration time) const;
  /// Whether the store of `aggregator` has kept its contents since `time`.
  bool is_store_intact(std::uint32_t aggregator, Duration time) const;
  /// Whether the receipt from which `entry` got its outcome was lost.
  bool needs_loss_report(Tag tag, const OutboxModel::Message& entry) const;
  /// A receiver's event does not name its `aggregator`.
  void record_lost_ranges(const Event& event, std::uint32_t name_index,
                          std::optional<std::uint32_t> aggregator, std::set<Tag>& reported_tags);
  /// Counts the streams of the connection of `message` that have a receipt.
  std::size_t count_settled_streams(const MessageHistory& message) const;
  /// Whether the store of `aggregator` was restored to a time whose streams the outbox of `sender`
  /// no longer remembers. See docs/contributors/rollback.md for why it must then report.
  bool lacks_proof_of_streams(const Sender& sender, std::uint32_t aggregator) const;
  void check_unlisted_range(const Sender& sender, const Event& event);
  void check_settled_tags(const Sender& sender, const SettledTags& settled, bool is_recovered,
                          bool is_truncated);

  Environment& environment_;
  bool has_extended_receipts_ = false;
  const MessageLog& log_;
  std::vector<const StoreOracle*> stores_;
  std::vector<Sender> senders_;
  /// By name index.
  std::map<std::uint32_t, Duration> first_rollback_times_;
  /// The name indexes with an `outbox_behind` for lack of proof.
  std::set<std::uint32_t> unproven_names_;
  /// When the process that drew each stream began.
  std::map<StreamId, Duration> stream_times_;
  /// The messages that `receipts_lost` has named at each end.
  std::set<Tag> lost_at_sender_;
  std::set<Tag> lost_at_receiver_;
  /// The latest `outbox_behind`: by sender and aggregator, and at a receiver by name index.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Duration> sender_behind_times_;
  std::map<std::uint32_t, Duration> receiver_behind_times_;
};

}  // namespace pullwire::sim
