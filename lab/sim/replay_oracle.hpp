// The promises of retention and replay: the last primary's ledger agrees with what each gateway
// has heard. These checks identify a message by its tag, so the senders must resubmit nothing.
#pragma once

#include "lab/sim/effect_rows.hpp"
#include "lab/sim/eviction_model.hpp"

namespace pullwire::sim {

/// What the application of one outbox has last heard of a message.
struct HeardOutcome {
  Outcome outcome = Outcome::unknown;
  /// Nothing if the outbox has dropped the reply.
  std::optional<std::size_t> reply_hash;
  Duration time{};
  /// Whether a database had cancelled the message before this outcome.
  bool was_cancelled = false;
  /// Whether `receipts_lost` has named the message.
  bool is_reported_lost = false;
};
/// A snapshot of the outbox copies it, and a restore puts it back.
using HeardOutcomes = std::map<Tag, HeardOutcome>;

/// A range with an id of zeros covers every stream before those that the outbox lists.
bool is_in_range(const MessageId& id, const StreamRange& range);

class ReplayOracle {
 public:
  /// Without `is_transactional`, an effect precedes its receipt and no claim fences it. The ledger
  /// can then have any message that was handed over, so only what it lacks is checked.
  ReplayOracle(Environment& environment, const MessageLog& log, std::size_t sender_count,
               bool is_transactional, bool has_lanes)
      : environment_(environment),
        log_(log),
        is_transactional_(is_transactional),
        has_lanes_(has_lanes),
        evictions_(environment, log, sender_count),
        senders_(sender_count) {}

  bool is_transactional() const { return is_transactional_; }
  EvictionModel& get_evictions() { return evictions_; }

  // Observations of the databases.
  /// A StoreObserver of the primary, or of a former primary that still runs.
  void record_rows(bool is_primary, std::span<const StoredRow> rows, bool is_whole_store);
  /// The primary's next whole store is a replica's, which had `discarded_tags`.
  void record_failover(const std::set<Tag>& discarded_tags, bool serves_without_generation);
  /// A promotion that has failed may still have taken effect.
  void record_promotion(bool is_discard, bool has_succeeded);
  /// Whether the primary's latest promotion has failed. It may have ended an ownership whose
  /// receipt log is still open.
  bool has_failed_promotion() const { return has_failed_promotion_; }
  /// Returns the delivered messages that must take no effect at the primary.
  const std::set<Tag>& get_discarded_tags() const { return discarded_tags_; }

  // Observations of sending applications.
  void record_completion(std::uint32_t sender, const Completion::Data& completion);
  void record_event(std::uint32_t sender, std::uint32_t flow, const Event& event);

  // Faults of senders.
  const HeardOutcomes& get_outcomes(std::uint32_t sender) const { return senders_[sender].heard; }
  /// The outbox was restored or wiped.
  void replace_outcomes(std::uint32_t sender, HeardOutcomes outcomes);
  /// The two senders have one name from now on.
  void record_clone(std::uint32_t sender, std::uint32_t clone);
  /// `sender` continues from its state in `snapshot`.
  void revert_sender(std::uint32_t sender, const ReplayOracle& snapshot);

  /// Returns the tags that the primary's application has consumed, in commit order.
  std::vector<Tag> list_applied_tags() const;
  /// Returns when a replayed message of `sender` last got a verdict.
  Duration get_replay_time(std::uint32_t sender) const { return senders_[sender].replay_time; }
  bool is_applied(Tag tag) const { return ledger_.contains(tag); }
  /// Returns whether the primary's list of losses must name the lost message `tag`. The primary has
  /// `verdict` for its id.
  bool needs_listed_loss(Tag tag, std::optional<Verdict> verdict) const;
  /// Whether two databases have committed a verdict for `tag`, and the outbox may lack the
  /// fingerprint that would prove the primary's.
  bool is_unprovable(Tag tag) const;
  /// Whether the outbox of `message` has a clone, or was replaced since it accepted `message`.
  bool has_other_history(const MessageHistory& message) const;
  /// Describes a message of `sender` on which the primary's ledger disagrees without a report.
  std::optional<std::string> find_disagreement(std::uint32_t sender) const;
  /// How often each case has occurred.
  const std::map<std::string, std::uint64_t>& get_counts() const { return counts_; }

 private:
  struct Sender {
    HeardOutcomes heard;
    /// By flow, or 0 for a group: the first message after an outcome of the promoted primary.
    std::map<std::uint32_t, Tag> first_promoted_tags;
    Duration replay_time{};
    /// When its outbox was last replaced or cloned.
    std::optional<Duration> rollback_time;
    bool has_clone = false;
  };

  /// What all databases together have done with one message.
  struct Commits {
    /// The lowest `primary_promotion_count_` of a commit.
    std::uint32_t first_promotion_count = UINT32_MAX;
    std::uint32_t count = 0;
    std::set<std::size_t> reply_hashes;
  };

  void report_violation(Tag tag, std::string_view problem);
  void record_new_effect(bool is_primary, const Effect& effect);
  void check_new_effect(const Effect& effect);
  void check_former_effect(const Effect& effect);
  void add_to_ledger(const Effect& effect);
  /// Whether two histories of its outbox can have `message`.
  bool precedes_other_history(const MessageHistory& message) const;
  /// Whether a copy of the outbox may have replayed `message` as a cancellation.
  bool is_refused_in_other_history(const MessageHistory& message) const;
  void check_loss(std::uint32_t sender, Tag tag);
  void record_change(std::uint32_t sender, const ChangedOutcome& change);

  Environment& environment_;
  const MessageLog& log_;
  bool is_transactional_;
  bool has_lanes_;
  EvictionModel evictions_;
  std::vector<Sender> senders_;
  /// The consumed messages of the primary.
  std::map<Tag, Effect> ledger_;
  /// By sender and flow: the ordered message that the ledger has last.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Tag> last_ordered_tags_;
  /// By `Effect::index`: when it was committed at the primary, or nothing for a former primary.
  std::map<std::uint64_t, std::optional<Duration>> commit_times_;
  std::map<Tag, Commits> commits_;
  /// When `receipts_lost` last named each message, in any history of its outbox.
  std::map<Tag, Duration> report_times_;
  Duration failover_time_{};
  /// Until when a replica has served without a generation, or the maximum while it does.
  std::optional<Duration> unpromoted_time_;
  Duration discard_time_{};
  bool has_failed_promotion_ = false;
  std::uint32_t promotion_count_ = 0;
  /// Its value at the latest failover, and after the latest discard.
  std::uint32_t failover_promotion_count_ = 0;
  std::uint32_t discard_promotion_count_ = 0;
  /// Equals `promotion_count_`, but is 0 from a failover until the next promotion.
  std::uint32_t primary_promotion_count_ = 0;
  std::set<Tag> discarded_tags_;
  bool is_failover_due_ = false;
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace pullwire::sim
