// What the applications and the stores have seen of each message.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.hpp"
#include "pullwire/receipts.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::sim {

/// Unique within a world, and the message's index in `MessageLog::messages`.
using Tag = std::uint64_t;

struct SenderDescription {
  /// Several hosts have the same name when one runs on a clone of the other's disk.
  std::uint32_t name_index = 0;
  std::uint64_t send_buffer = 0;
  bool is_durable = false;
  bool has_outbox_name = false;
};

/// A `must_understand` header that only every second start of a receiver knows.
inline constexpr const char* kNewerHeader = "newer";

/// Times are since t=0.
struct MessageHistory {
  std::uint32_t sender = 0;
  /// Its flow, as in `Scenario::get_flow`. The oracles treat an urgent lane as one more aggregator.
  std::uint32_t aggregator = 0;
  std::uint32_t size = 0;
  bool is_ordered = true;
  MessageId id;
  /// Its `SendOptions::tag`: its own Tag or, for a resubmission, that of the original.
  std::uint64_t batch_number = 0;
  Duration accept_time{};
  /// The ordered message that the accepting process had before this one.
  std::optional<Tag> predecessor;
  /// How many rollbacks the accepting outbox had had.
  std::uint32_t rollback_count = 0;
  /// Whether a backup or a clone has recovered it as pending.
  bool was_restored = false;

  std::vector<Header> headers;
  std::optional<Duration> expiry_time;
  /// As in DataFrame.
  std::uint32_t saved_size = 0;
  /// Whether it expands to less than its stated size.
  bool is_malformed = false;
  bool was_cancelled = false;

  std::uint32_t handed_count = 0;
  std::uint32_t flagged_count = 0;
  /// The hand-overs with `HandOver::is_fenced`, and those of them that were not flagged.
  std::uint32_t fenced_count = 0;
  std::uint32_t fenced_unflagged_count = 0;
  std::optional<Duration> first_handed_time;
  /// How many hand-overs of the world preceded its first.
  std::uint64_t first_hand_over_index = 0;
  /// By owner token: true while the application has it or has settled it, false after a release.
  std::map<UniqueId, bool> is_taken;
  /// What the receiving applications have decided.
  std::set<Verdict> given_verdicts;
  /// The replies that they have given, and those that a store has had; empty stands for none.
  std::set<std::string> given_replies;
  std::set<std::string> stored_replies;

  /// What its store has now, since when, and what it has ever had.
  std::optional<Verdict> stored_verdict;
  Duration stored_time{};
  /// When a store first had the verdict consumed or rejected. A restore does not change it.
  std::optional<Duration> first_settled_time;
  std::set<Verdict> stored_verdicts;
  bool was_receipt_lost = false;
  /// Whether `stored_verdict` is a `consumed` that a restore has put in place of another verdict.
  bool was_effect_restored = false;
  /// Whether later rejections have made its verdict `forgotten`.
  bool was_verdict_trimmed = false;
  /// Whether the latest rollback that concerns it took its verdict, and it has not had one again.
  bool is_receipt_lost = false;

  std::set<Outcome> heard_outcomes;
  /// The first outcome.
  std::optional<Outcome> outcome;
  std::optional<Duration> outcome_time;
  /// The sender that heard it, which may be a clone.
  std::optional<std::uint32_t> outcome_sender;
  Cancellation cancellation = Cancellation::none;

  std::uint32_t get_stored_size() const { return size - saved_size; }
  /// Whether a receiver may refuse it without a hand-over.
  bool is_refusable() const { return is_malformed || is_refusable(kRejectedUnknownHeader); }
  bool is_refusable(std::uint32_t rejection_code) const {
    return rejection_code == kRejectedMalformed
               ? is_malformed
               : rejection_code == kRejectedUnknownHeader &&
                     std::ranges::count(headers, kNewerHeader, &Header::name) != 0;
  }
  bool is_withdrawn(Duration now) const {
    return was_cancelled || now >= expiry_time.value_or(Duration::max());
  }
};

struct MessageLog {
  std::vector<MessageHistory> messages;
  /// Of two messages with one id, which only a reverted sender has, the first.
  std::map<MessageId, Tag> tags;
  /// The senders that have the name of one whose memory was reverted.
  std::set<std::uint32_t> reverted_senders;

  std::vector<Tag> list_tags(const StreamRange& range) const {
    std::vector<Tag> result;
    for (auto entry = tags.lower_bound({range.stream_id, range.sequences.begin});
         entry != tags.end() && entry->first < MessageId{range.stream_id, range.sequences.end};
         ++entry) {
      result.push_back(entry->second);
    }
    return result;
  }
};

}  // namespace pullwire::sim
