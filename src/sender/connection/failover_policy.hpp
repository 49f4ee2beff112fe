// Decides when a connection leaves its receiver. See journal/failover-policy.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/random.hpp"
#include "wire/delay_report.hpp"

namespace pullwire {

/// Silence after which a connection that has a standby leaves its receiver.
inline constexpr Duration kFailoverSilence = 500ms;
/// Neither pauses nor waits delay the first failover by more than this.
inline constexpr Duration kMaxSuspicionTime = 3s;

/// What a sender knows of one of a connection's receivers.
struct ReceiverState {
  /// Whether it has a session that answers. The other fields require one.
  bool is_answering = false;
  bool has_working_store = true;
  DelayReport delays;
  /// When `delays` arrived.
  Instant report_time = Instant::min();
  /// See `WindowFrame::output_delay`.
  Duration output_delay{};
  /// The longest wait of the sender's own connections there.
  Duration connection_wait{};
  /// Bytes per second that the sender's uplinks can offer it.
  double uplink_rate = 0;
  /// Until then it takes no connection that leaves a slow receiver, since it has just taken one
  /// with another primary.
  Instant reservation_end_time = Instant::min();
};

/// The messages of a connection that is transmitting.
struct PendingMessages {
  /// The receiver that has the connection. The primary has the index 0.
  std::size_t receiver_index = 0;
  /// Whether there are messages or have just been some, and the application does not throttle them.
  bool is_active = false;
  /// The bytes of all stored messages and of the first, or 0 unless the first is being transferred.
  std::uint64_t transfer_size = 0;
  std::uint64_t first_size = 0;
  /// See WaitMeter.
  Duration wait{};
  /// Whether the message that has caused the latest move is among them.
  bool has_moved_message = false;
  /// Whether none waits, or an outcome has arrived within kLastingWaitPeriod.
  bool has_progress = false;
};

struct FailoverDecision {
  enum class Action : std::uint8_t {
    stay,
    /// The decision needs a new DelayReport from each of `receiver_indexes`.
    request_reports,
    /// Moves to `receiver_indexes[0]` if the drain is quick, and otherwise stays.
    drain,
    /// Moves there by a drain if that is quick, and otherwise by a takeover.
    move,
  };

  Action action = Action::stay;
  std::vector<std::size_t> receiver_indexes;
  /// Whether a return is refused because the primary is much slower.
  bool is_primary_slow = false;
};

/// A connection leaves a receiver that is silent for longer than its recent pauses explain.
/// Otherwise it moves only to a receiver that reports a working store and a lastingly shorter wait,
/// or back to a primary whose wait is no longer. The policy has no effect on a session: its caller
/// applies each decision, and records it.
class FailoverPolicy {
 public:
  /// An attachment that ends sooner raises the backoff of the next move or return.
  static constexpr Duration kStableAttachmentTime = 15s;

  /// `connection_hash` differs between the connections of one receiver.
  FailoverPolicy(RandomSource& random, std::uint64_t connection_hash);

  /// Returns for how long a receiver may be silent although another answers.
  static Duration get_suspicion_time(Duration recurring_pause);
  /// Returns the silence after which the connection leaves. With `is_confirmed`, FailoverDetector
  /// has found that another receiver answers.
  Duration get_max_silence(Duration recurring_pause, bool is_confirmed) const;
  /// Returns whether silence has ended an attachment since the latest `record_progress`.
  bool has_left_silent_receiver() const { return silence_count_ != 0; }
  void record_silence() { ++silence_count_; }
  void record_progress() { silence_count_ = 0; }

  /// Returns whether other senders wait for a receiver too, so that a wait for the transfer is not
  /// due to the own uplinks.
  static bool is_contended(const DelayReport& delays);
  /// Returns false if `decide_move` would stay whatever the other receivers offer.
  bool is_receiver_slow(Instant now, const PendingMessages& messages,
                        const ReceiverState& receiver) const;
  /// `receivers` are those of the connection, in the order of preference.
  FailoverDecision decide_move(Instant now, const PendingMessages& messages,
                               std::span<const ReceiverState> receivers) const;
  /// The connection has begun an `Action::move`. `sequence` is the message that has waited, if any.
  void record_move(Instant now, const PendingMessages& messages, std::size_t target_index,
                   std::optional<std::uint64_t> sequence);
  /// Returns the `sequence` of the latest move, unless a failover may have undone it.
  std::optional<std::uint64_t> get_moved_sequence() const {
    return slow_move_ ? std::optional(slow_move_->sequence) : std::nullopt;
  }
  void forget_move() { slow_move_.reset(); }
  /// Until `time`, waits are expected to differ between the receivers, and only a long one causes a
  /// move.
  void postpone_moves(Instant time) { move_time_ = time; }

  /// At a standby: returns when to ask the primary whether it accepts the connection.
  Instant update_return_time(Instant now, const PendingMessages& messages,
                             const ReceiverState& standby);
  /// The preferred receiver with `index`, normally the primary, has accepted.
  FailoverDecision decide_return(Instant now, const PendingMessages& messages,
                                 std::span<const ReceiverState> receivers,
                                 std::size_t index = 0) const;
  /// Starts the backoff before the next return.
  void postpone_return(Instant now);
  /// With true, the connection has a new primary that it has never left. The waits there then do
  /// not prevent a return: they may be due to the uneven placement that the return corrects.
  void set_new_primary(bool is_new) { has_new_primary_ = is_new; }
  /// Returns whether the first attempt to reach a new primary has yet to end.
  bool is_placement_pending() const { return has_new_primary_ && return_failure_count_ == 0; }
  /// Ends that backoff.
  void allow_return(Instant now) { return_time_ = now; }
  /// A return has failed, or may not last. `is_receiver_slow` is for an `Action::move` and for
  /// `is_primary_slow`.
  void raise_return_backoff(bool is_receiver_slow = false);
  void reset_return_backoff() { return_failure_count_ = 0; }

 private:
  /// The latest move that a message's wait has caused.
  struct SlowMove {
    std::uint64_t sequence;
    /// The source and the target of the first move that the message has caused.
    std::array<std::size_t, 2> receiver_indexes;
    Instant time;
    /// How long after `time` the same message may cause the next move.
    Duration delay;
  };
  enum class Offer : std::uint8_t { no_shorter_wait, unknown, shorter_wait };

  /// Counts the recent moves that did not start at the primary.
  std::uint32_t count_repeated_moves(Instant now) const;
  /// Returns the shortest lasting wait at `receiver` that can cause a move.
  Duration get_min_wait(Instant now, const ReceiverState& receiver) const;
  /// These return the lasting wait of the connection, that of its receiver's median connection, and
  /// the longer of the two. They return 0 instead of less than `get_min_wait`.
  Duration get_own_wait(Instant now, const PendingMessages& messages,
                        const ReceiverState& receiver) const;
  Duration get_median_wait(Instant now, const ReceiverState& receiver) const;
  Duration get_lasting_wait(Instant now, const PendingMessages& messages,
                            const ReceiverState& receiver) const;
  bool may_move_message(Instant now, const PendingMessages& messages, std::size_t index) const;
  Offer compare_offer(Instant now, const PendingMessages& messages,
                      std::span<const ReceiverState> receivers, std::size_t index) const;

  RandomSource& random_;
  /// Differs between connections, so that a receiver that is slightly slow loses only some.
  Duration min_slow_wait_;
  /// Counts the attachments that silence has ended since the last outcome.
  std::uint32_t silence_count_ = 0;
  std::optional<SlowMove> slow_move_;
  /// When `count_repeated_moves` reaches 0.
  Instant move_backoff_end_time_ = Instant::min();
  /// See `postpone_moves`.
  Instant move_time_ = Instant::min();
  Instant return_time_;
  bool has_new_primary_ = false;
  /// Counts the returns in a row that have failed or have not lasted.
  std::uint32_t return_failure_count_ = 0;
};

}  // namespace pullwire
