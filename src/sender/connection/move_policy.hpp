// Decides when a connection asks to leave a receiver that answers. See journal/move-admission.md.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/random.hpp"
#include "wire/move_request.hpp"

namespace pullwire {

/// What a sender knows of one of a connection's receivers.
struct ReceiverState {
  std::string_view name;
  /// Whether it has a session that answers. The other fields require one.
  bool is_answering = false;
  bool has_working_store = true;
  DelayReport delays;
  /// When `delays` arrived.
  Instant report_time = Instant::min();
  /// The longest wait of the sender's own connections there.
  Duration connection_wait{};
  /// Bytes per second that the sender's uplinks can offer it.
  double uplink_rate = 0;
};

/// The messages of a connection that is attached.
struct PendingMessages {
  /// Whether there are messages or have just been some, and the application does not throttle them.
  bool is_active = false;
  /// Whether the first message is being transferred.
  bool is_in_transfer = false;
  /// The bytes of all stored messages, and of the first.
  std::uint64_t size = 0;
  std::uint64_t first_size = 0;
  /// The first sequence without an outcome.
  std::uint64_t first_sequence = 0;
  /// See WaitMeter.
  Duration wait{};
  /// For how long the receiver has owed an outcome or a drain, and has given none.
  Duration stall_time{};
};

/// The sender states what a move must gain, and the target's MoveAdmission decides. The policy has
/// no effect on a session: its caller applies each decision, and records it.
class MovePolicy {
 public:
  /// `connection_hash` differs between the connections of one receiver.
  MovePolicy(RandomSource& random, std::uint64_t connection_hash);

  /// Returns whether other senders wait for a receiver too, so that a wait for the transfer is not
  /// due to the own uplinks.
  static bool is_contended(const DelayReport& delays);
  /// Returns whether `source` makes no progress with `messages`.
  static bool is_stalled(const PendingMessages& messages, const ReceiverState& source);
  /// Returns whether nothing that the sender knows of `target` speaks against `request`.
  static bool is_possible_target(Instant now, const MoveRequest& request,
                                 const ReceiverState& target);

  /// `offered_size` is the sum of all messages so far.
  void update_rate(Instant now, std::uint64_t offered_size);
  /// Returns false if `plan_move` would return nothing for any target.
  bool is_receiver_slow(Instant now, const PendingMessages& messages,
                        const ReceiverState& source) const;
  /// Call it at regular intervals while `is_receiver_slow`.
  void record_wait(Instant now, const PendingMessages& messages, const ReceiverState& source);
  /// Returns whether a recent report of `source` shows that the reason for a move has ended.
  bool has_recovered(Instant now, const PendingMessages& messages,
                     const ReceiverState& source) const;
  /// Returns what to ask of `target`, or nothing if a move from the slow `source` cannot gain.
  std::optional<MoveRequest> plan_move(Instant now, const PendingMessages& messages,
                                       const ReceiverState& source,
                                       const ReceiverState& target) const;
  /// The same for a preferred receiver. `is_required` tells that `source` is a draining member.
  std::optional<MoveRequest> plan_return(Instant now, const PendingMessages& messages,
                                         const ReceiverState& source, const ReceiverState& target,
                                         bool is_required) const;

  /// Returns after how long a drain is withdrawn. `is_slow` is the result of `is_receiver_slow`.
  static Duration get_drain_timeout(const ReceiverState& source, bool is_slow);
  /// Returns whether a drain at a slow `source` becomes a takeover.
  bool may_take_over(Instant now, const PendingMessages& messages, const ReceiverState& source,
                     const ReceiverState& target) const;
  /// The application of `source` may hold the messages below `end_sequence`.
  void record_takeover(Instant now, const PendingMessages& messages, std::uint64_t end_sequence,
                       const ReceiverState& source, const ReceiverState& target);
  /// A drain has not finished in time.
  void record_withdrawal(Instant now);
  /// The connection has left its receiver for an admitted move.
  void record_move(bool was_receiver_slow);
  /// The connection is attached to its primary.
  void record_arrival() {
    has_new_primary_ = has_left_slow_receiver_ = false;
    first_refusal_time_ = kNever;
  }
  /// Until `time`, waits are expected to differ between the receivers, and only a long one causes a
  /// move.
  void postpone_moves(Instant time) { move_time_ = time; }

  /// At a standby: returns when to ask the primary. `is_slow` is as above.
  Instant update_return_time(Instant now, bool is_slow);
  /// Starts the backoff before the next return.
  void postpone_return(Instant now);
  /// With true, the connection has a new primary that it has never left. The waits there then do
  /// not prevent a return: they may be due to the uneven placement that the return corrects.
  void set_new_primary(bool is_new) { has_new_primary_ = is_new; }
  /// Returns whether the first attempt to reach a new primary has yet to end.
  bool is_placement_pending() const { return has_new_primary_ && return_failure_count_ == 0; }
  /// Makes that backoff end at `time`.
  void allow_return(Instant time) { return_time_ = time; }
  /// `target` has not admitted `request`, and may be asked again at `retry_time`.
  void record_refused_return(Instant now, Instant retry_time, const MoveRequest& request,
                             const ReceiverState& target);
  /// A return has failed, or may not last.
  void raise_return_backoff() { ++return_failure_count_; }
  void reset_return_backoff() { return_failure_count_ = 0; }

 private:
  /// The latest takeover. One of its messages may hang every application, so until they have
  /// outcomes the connection moves only between the same two receivers.
  struct Takeover {
    std::uint64_t end_sequence = 0;
    std::array<std::string, 2> receiver_names;
    Instant time;
    /// How long after `time` the same messages may cause the next takeover.
    Duration delay{};
    /// Whether a drain has failed since, so that only the next takeover can move them.
    bool has_failed_drain = false;
  };
  struct LoadSample {
    Instant time = Instant::min();
    std::uint64_t offered_size = 0;
  };

  /// These return the lasting wait of the connection, and that of its receiver's median sender.
  /// They return 0 instead of a wait that is too short to cause a move.
  Duration get_own_wait(const PendingMessages& messages, const ReceiverState& source) const;
  Duration get_median_wait(Instant now, const ReceiverState& source) const;
  /// Returns whether the wait has fallen so far below `peak_wait_` that it will soon have ended.
  bool is_wait_falling(Instant now, const PendingMessages& messages,
                       const ReceiverState& source) const;
  bool has_taken_over(const PendingMessages& messages) const {
    return messages.first_sequence < takeover_.end_sequence;
  }
  /// Returns whether `takeover_` permits a move to `target`.
  bool may_move_messages(Instant now, const PendingMessages& messages, const ReceiverState& source,
                         const ReceiverState& target) const;

  RandomSource& random_;
  /// Differs between connections, so that a receiver that is slightly slow loses only some.
  Duration min_slow_wait_;
  /// The older one first.
  std::array<LoadSample, 2> load_samples_;
  /// Bytes per second.
  std::uint64_t rate_ = 0;
  /// The recent maximum of the waits in `record_wait`, and its time.
  Duration peak_wait_{};
  Instant peak_time_ = Instant::min();
  Takeover takeover_;
  /// See `postpone_moves`.
  Instant move_time_ = Instant::min();
  Instant return_time_;
  /// The first refusal of a return since the latest move.
  Instant first_refusal_time_ = kNever;
  bool has_new_primary_ = false;
  bool has_left_slow_receiver_ = false;
  /// Counts the returns in a row that have failed or have not lasted.
  std::uint32_t return_failure_count_ = 0;
};

}  // namespace pullwire
