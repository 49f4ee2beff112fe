// Follows the verdicts and the owners in one receipt store, and checks each change.
#pragma once

#include <array>

#include "base/interval_set.hpp"
#include "lab/sim/environment.hpp"
#include "lab/sim/message_history.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire::sim {

/// Returns whether the streams are equal, or moves have derived them from one stream.
inline bool have_same_origin(const StreamId& id, const StreamId& other_id) {
  return std::ranges::equal(std::span(id.bytes).last<8>(), std::span(other_id.bytes).last<8>());
}

class StoreOracle {
 public:
  /// Keeps the `stored_` fields in `log` for the messages of `aggregators`.
  StoreOracle(Environment& environment, MessageLog& log, std::set<std::uint32_t> aggregators)
      : environment_(environment), log_(log), aggregators_(std::move(aggregators)) {}

  /// A StoreObserver. `receiver` matters only after `record_second_store`.
  void record_rows(std::uint32_t receiver, std::span<const StoredRow> rows, bool is_whole_store);
  /// The store was restored or wiped, so the next whole store may have any earlier contents.
  void record_rollback();
  /// The rows come from two stores, so any change may be a rollback.
  void record_second_store() { has_second_store_ = is_rollback_due_ = true; }
  /// Lets the library reject a message by itself after this many hand-overs.
  void set_max_delivery_count(std::optional<std::uint32_t> count) { max_delivery_count_ = count; }

  /// Returns the time since t=0 until which the store last had its former contents.
  std::optional<Duration> get_rollback_time() const {
    return is_rollback_due_ ? Duration::max() : rollback_time_;
  }
  /// Returns whether a rollback has taken the verdict of `message`, from both stores if there are
  /// two.
  bool is_receipt_lost(const MessageHistory& message, Outcome outcome) const;
  std::optional<Verdict> find_verdict(const MessageId& id) const;
  /// Returns whether a stream to which a revert may have moved the message has forgotten it.
  bool is_forgotten_after_move(const MessageId& id) const;
  /// Returns whether two separate stores have granted these ownerships.
  bool are_of_two_stores(const UniqueId& owner_token, const UniqueId& other_token) const;
  bool is_current_token(const UniqueId& owner_token) const;
  bool is_over_delivery_limit(const MessageHistory& message) const {
    return max_delivery_count_ && message.handed_count >= *max_delivery_count_;
  }

 private:
  /// By Verdict.
  using VerdictSets = std::array<IntervalSet, 4>;

  void update_stream(const StreamId& stream_id, VerdictSets sets);
  void change_verdict(Tag tag, std::optional<Verdict> verdict);
  void record_replies(const StreamId& stream_id, const ReplyPageRow& page);
  /// Returns what is wrong with a change to `verdict` that no rollback has caused.
  const char* find_invalid_change(const MessageHistory& message,
                                  std::optional<Verdict> verdict) const;

  Environment& environment_;
  MessageLog& log_;
  std::set<std::uint32_t> aggregators_;
  std::optional<std::uint32_t> max_delivery_count_;
  std::map<StreamId, VerdictSets> streams_;
  /// By the key of the connection's row.
  std::map<std::string, UniqueId> owner_tokens_;
  bool has_second_store_ = false;
  /// With two stores, the receiver that has granted each ownership.
  std::map<UniqueId, std::uint32_t> receivers_by_token_;
  /// With two stores, by receiver: the sequences that have had a verdict other than `forgotten`
  /// since its start.
  std::map<std::uint32_t, std::map<StreamId, IntervalSet>> decided_sequences_;
  bool is_rollback_due_ = false;
  std::optional<Duration> rollback_time_;
};

}  // namespace pullwire::sim
