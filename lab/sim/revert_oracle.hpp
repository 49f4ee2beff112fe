// The promises that hold for a sender whose memory was reverted to a snapshot. Such a sender gives
// one id to several messages, so these checks identify a message by its tag alone.
#pragma once

#include "lab/sim/store_oracle.hpp"

namespace pullwire::sim {

class RevertOracle {
 public:
  /// `stores` has an entry for each aggregator.
  RevertOracle(Environment& environment, const MessageLog& log,
               std::vector<const StoreOracle*> stores)
      : environment_(environment), log_(log), stores_(std::move(stores)) {}

  /// The memory or the outbox of a reverted sender has returned to an earlier state.
  void record_rollback() { rollback_time_ = environment_.get_elapsed(); }
  void record_start(std::uint32_t sender) { stop_times_[sender] = Duration::max(); }
  void record_stop(std::uint32_t sender) {
    if (const auto entry = stop_times_.find(sender); entry != stop_times_.end()) {
      entry->second = std::min(entry->second, environment_.get_elapsed());
    }
  }
  /// Takes the hand-overs of all senders, and checks those of the reverted ones.
  void record_hand_over(Tag tag, const MessageId& id, const UniqueId& owner_token, bool is_flagged,
                        bool is_fenced);
  void check_outcome(std::uint32_t sender, const Completion::Data& completion,
                     bool is_ended_by_close, bool is_transactional);

 private:
  struct HandOver {
    MessageId id;
    UniqueId owner_token;
    /// Not set for a hand-over whose claim would fail.
    bool is_unflagged = false;
  };

  /// Returns whether the store has the verdict that an application gave after `hand_over`.
  bool has_receipt(const MessageHistory& message, const HandOver& hand_over) const;
  /// Returns whether a discarded run or a clone may also have sent `message`.
  bool may_have_copy(const MessageHistory& message) const {
    return message.accept_time <= rollback_time_ || log_.reverted_senders.size() > 1;
  }
  /// Returns whether another history has used the stream of `tag` at or after its sequence.
  bool has_other_history(std::uint32_t sender, Tag tag) const;
  /// Returns whether two messages have had one id in the stream of `message`, at or before it.
  bool follows_divergence(const MessageHistory& message) const;
  /// Returns whether another copy of the outbox can have attached while `message` was moving.
  bool may_have_contested_move(std::uint32_t sender, const MessageHistory& message) const;
  /// Whether the store may have lost its record of an attach of the discarded run.
  bool has_lost_attaches(const MessageHistory& message) const;
  void check_no_effect(Tag tag, bool is_ended_by_close, bool is_transactional);
  void report_violation(Tag tag, std::string_view problem);

  Environment& environment_;
  const MessageLog& log_;
  std::vector<const StoreOracle*> stores_;
  std::map<Tag, std::vector<HandOver>> hand_overs_;
  /// By sender, when its latest run ended, or Duration::max() while it lasts.
  std::map<std::uint32_t, Duration> stop_times_;
  /// The latest rollback of a reverted sender.
  Duration rollback_time_{};
};

}  // namespace pullwire::sim
