#include "sender/sender_credit.hpp"

namespace pullwire {

Instant SenderCredit::get_conditional_time() const {
  return !is_conditional_armed_ || blocked_time_ == kNever ? kNever
                                                           : blocked_time_ + conditional_delay_;
}

std::uint64_t SenderCredit::get_available(Instant now) const {
  const std::uint64_t limit = limit_ + (now >= get_conditional_time() ? conditional_ : 0);
  return limit - std::min(limit, spent_);
}

void SenderCredit::apply_window(const WindowFrame& window, Instant expiry) {
  if (window.credit_limit > limit_) {
    limit_ = window.credit_limit;
    expiry_ = expiry;
  }
  standing_ = window.standing_credit;
  conditional_ = window.conditional_credit;
  conditional_delay_ = window.conditional_delay;
  is_conditional_armed_ &= conditional_ != 0;
}

void SenderCredit::set_backlog(Instant now, std::uint64_t backlog) {
  if (backlog <= get_held()) {
    blocked_time_ = kNever;
  } else if (blocked_time_ == kNever) {
    blocked_time_ = now;
    is_conditional_armed_ = conditional_ != 0;
  }
}

bool SenderCredit::forfeit_expired(Instant now) {
  if (now < expiry_ || get_held() <= standing_) {
    return false;
  }
  const std::uint64_t excess = get_held() - standing_;
  spent_ += excess;
  forfeited_ += excess;

  return true;
}

Instant SenderCredit::get_deadline(Instant now) const {
  const Instant conditional_time = get_conditional_time();
  return std::min(get_held() > standing_ ? expiry_ : kNever,
                  conditional_time > now ? conditional_time : kNever);
}

}  // namespace pullwire
