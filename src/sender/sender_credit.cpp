#include "sender/sender_credit.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxDemandSteps = 256;
/// Repair frames are not part of the backlog until their message has been sent.
constexpr std::uint64_t kRepairAllowance = 3000;
/// Nearly every grant leaves a remainder up to this size. A status of its own would cost a sender
/// of occasional messages two more packets per message.
constexpr std::uint64_t kMaxUnreportedForfeit = 8000;

}  // namespace

std::uint64_t SenderCredit::get_available() const {
  const std::uint64_t limit = std::clamp(matured_demand_, limit_, limit_ + conditional_);
  return limit - std::min(limit, spent_);
}

void SenderCredit::apply_window(const WindowFrame& window, Instant expiry) {
  if (window.credit_limit > limit_) {
    limit_ = window.credit_limit;
    expiry_ = expiry;
  }
  was_standing_reduced_ |= window.standing_credit < standing_;
  standing_ = window.standing_credit;
  conditional_ = window.conditional_credit;
  conditional_delay_ = window.conditional_delay;
  if (conditional_ == 0) {
    demand_steps_.clear();
    matured_demand_ = 0;
  }
}

void SenderCredit::set_backlog(Instant now, std::uint64_t backlog) {
  const std::uint64_t previous_demand = std::exchange(demand_, spent_ + backlog);
  if (conditional_ != 0 && demand_ > std::max(previous_demand, limit_) &&
      demand_steps_.size() < kMaxDemandSteps) {
    demand_steps_.push_back({now + conditional_delay_, demand_ + kRepairAllowance});
  }
  for (; !demand_steps_.empty() &&
         (demand_steps_.front().time <= now || demand_steps_.front().demand <= limit_);
       demand_steps_.pop_front()) {
    matured_demand_ = demand_steps_.front().demand;
  }
}

bool SenderCredit::forfeit_expired(Instant now) {
  if (now < expiry_ || get_held() <= standing_) {
    return false;
  }
  const std::uint64_t excess = get_held() - standing_;
  spent_ += excess;
  forfeited_ += excess;
  return std::exchange(was_standing_reduced_, false) || excess > kMaxUnreportedForfeit;
}

Instant SenderCredit::get_deadline() const {
  return std::min(get_held() > standing_ ? expiry_ : kNever,
                  demand_steps_.empty() ? kNever : demand_steps_.front().time);
}

}  // namespace pullwire
