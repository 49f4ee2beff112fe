// The link credit that a session holds, in wire bytes.
#pragma once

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
  std::uint64_t get_available(Instant now) const;

  /// Takes the newest window. Credit that it adds expires at `expiry`.
  void apply_window(const WindowFrame& window, Instant expiry);
  /// Starts or stops the wait for conditional credit.
  void set_backlog(Instant now, std::uint64_t backlog);
  void spend(std::uint64_t bytes) { spent_ += bytes; }
  /// Gives up expired credit above the standing credit. Returns whether there was any.
  bool forfeit_expired(Instant now);
  /// Returns when credit next expires or becomes available.
  Instant get_deadline(Instant now) const;

 private:
  Instant get_conditional_time() const;

  std::uint64_t limit_;
  std::uint64_t standing_;
  /// Includes `forfeited_`. Exceeds `limit_` by the conditional credit in use.
  std::uint64_t spent_ = 0;
  std::uint64_t forfeited_ = 0;
  Instant expiry_;
  std::uint64_t conditional_ = 0;
  Duration conditional_delay_{};
  Instant blocked_time_ = kNever;
  /// Whether the offer has stood since `blocked_time_`. An offer that comes later must not
  /// release all waiting senders at once.
  bool is_conditional_armed_ = false;
};

}  // namespace pullwire
