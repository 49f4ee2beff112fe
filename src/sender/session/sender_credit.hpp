// The link credit that a session holds, in wire bytes.
#pragma once

#include "base/ring_buffer.hpp"
#include "wire/completion_classes.hpp"
#include "wire/frames.hpp"

namespace pullwire {

class SenderCredit {
 public:
  explicit SenderCredit(std::uint64_t first_window)
      : limit_(first_window), standing_(first_window) {}

  std::uint64_t get_spent() const { return spent_; }
  std::uint64_t get_forfeited() const { return forfeited_; }
  /// Returns the granted credit that is unspent.
  std::uint64_t get_held() const { return limit_ - std::min(limit_, spent_); }
  /// Returns what may be spent now, conditional credit included.
  std::uint64_t get_available() const;

  /// Takes the newest window. Credit that it adds expires at `expiry`.
  void apply_window(const WindowFrame& window, Instant expiry);
  /// Lets the part of the backlog that has waited long enough use conditional credit.
  void set_backlog(Instant now, std::uint64_t backlog);
  void spend(std::uint64_t bytes) { spent_ += bytes; }
  /// Gives up expired credit above the standing credit. Returns whether to report it at once.
  bool forfeit_expired(Instant now);
  /// Returns when a forfeit must be reported, or when `backlog` next gets the credit for a packet.
  /// Other changes are not worth a wake-up, and take effect at the next call.
  Instant get_deadline(std::uint64_t backlog) const;

 private:
  /// `spent + backlog` rose to `demand`, which may be spent conditionally from `time` on.
  struct DemandStep {
    Instant time;
    std::uint64_t demand = 0;
  };

  std::uint64_t get_spending_limit() const;
  /// Lets the backlog be sent at once if its class was offered, and returns whether it was.
  bool use_completion_credit(Instant now);
  void forfeit_credit(std::uint64_t bytes);
  /// Returns 0 if the backlog needs no early credit, or may have none.
  std::uint64_t get_early_step() const;
  Instant get_early_step_time() const;
  /// Returns whether the credit is too small for a packet of a backlog that waits for more.
  bool is_remainder_needed() const;
  bool needs_forfeit_report() const;

  std::uint64_t limit_;
  std::uint64_t standing_;
  /// Includes `forfeited_`. Exceeds `limit_` by the conditional credit in use.
  std::uint64_t spent_ = 0;
  std::uint64_t forfeited_ = 0;
  Instant expiry_;
  std::uint64_t conditional_ = 0;
  Duration conditional_delay_{};
  /// Each byte waits by itself, while the offer stands. Otherwise a sender that was already
  /// waiting would send its part of a burst before a withdrawal could reach it.
  RingBuffer<DemandStep> demand_steps_;
  std::uint64_t demand_ = 0;
  std::uint64_t matured_demand_ = 0;
  /// Bytes per second.
  double early_rate_ = 0;
  /// How far conditional credit may be spent without the wait. It rises in steps, out of a token
  /// bucket that was empty at `early_time_`.
  std::uint64_t early_limit_ = 0;
  Instant early_time_;

  CompletionClasses completion_classes_ = 0;
  /// When credit in the newest window would expire.
  Instant window_expiry_;
  /// How far completion credit may be spent.
  std::uint64_t completion_limit_ = 0;
  /// `demand_` at each use of completion credit that no grant has repaid.
  RingBuffer<std::uint64_t> completion_demands_;

  /// The receiver waits to hear that the former standing credit is no longer held.
  bool was_standing_reduced_ = false;
};

}  // namespace pullwire
