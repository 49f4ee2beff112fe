#include "sender/session/sender_credit.hpp"

#include "base/datagram.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxDemandSteps = 256;
/// Repair frames are not part of the backlog until their message has been sent.
constexpr std::uint64_t kRepairAllowance = 3000;
/// Nearly every grant leaves a remainder up to this size. A status of its own would cost a sender
/// of occasional messages two more packets per message.
constexpr std::uint64_t kMaxUnreportedForfeit = 8000;
/// Each step of early credit costs a wake-up.
constexpr double kMinEarlyStep = 12'000;

}  // namespace

std::uint64_t SenderCredit::get_spending_limit() const {
  return std::clamp(std::max(matured_demand_, early_limit_), limit_, limit_ + conditional_);
}

std::uint64_t SenderCredit::get_available() const {
  const std::uint64_t limit = get_spending_limit();
  return limit - std::min(limit, spent_);
}

std::uint64_t SenderCredit::get_early_step() const {
  const std::uint64_t limit = get_spending_limit();
  if (early_rate_ == 0 || demand_ <= std::max(limit, spent_)) {
    return 0;
  }
  const double max_step = std::max(kMinEarlyStep, early_rate_ * to_seconds(kEarlyBucketTime));
  return std::min({demand_ - limit + kRepairAllowance, limit_ + conditional_ - limit,
                   static_cast<std::uint64_t>(max_step)});
}

Instant SenderCredit::get_early_step_time() const {
  const auto step = static_cast<double>(get_early_step());
  return step == 0 ? kNever : early_time_ + from_seconds(step / early_rate_);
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
  early_rate_ = static_cast<double>(window.early_rate);
  if (conditional_ == 0) {
    demand_steps_.clear();
    matured_demand_ = early_limit_ = 0;
  }
}

void SenderCredit::set_backlog(Instant now, std::uint64_t backlog) {
  if (get_early_step() == 0) {
    early_time_ = std::max(early_time_, now - kEarlyBucketTime);
  }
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
  if (const Instant step_time = get_early_step_time(); step_time <= now) {
    early_limit_ = get_spending_limit() + get_early_step();
    early_time_ = std::max(step_time, now - kEarlyBucketTime);
  }
}

bool SenderCredit::is_remainder_needed() const {
  return demand_ > limit_ && get_held() < kBaseDatagramSize;
}

bool SenderCredit::needs_forfeit_report() const {
  return !is_remainder_needed() &&
         get_held() > standing_ + (was_standing_reduced_ ? 0 : kMaxUnreportedForfeit);
}

bool SenderCredit::forfeit_expired(Instant now) {
  if (now < expiry_ || get_held() <= standing_ || is_remainder_needed()) {
    return false;
  }
  const bool needs_report = needs_forfeit_report();
  const std::uint64_t excess = get_held() - standing_;
  spent_ += excess;
  forfeited_ += excess;
  was_standing_reduced_ = false;
  return needs_report;
}

Instant SenderCredit::get_deadline(std::uint64_t backlog) const {
  const Instant expiry = needs_forfeit_report() ? expiry_ : kNever;
  const std::uint64_t needed_limit = spent_ + std::min<std::uint64_t>(backlog, kBaseDatagramSize);
  if (backlog == 0 || needed_limit <= get_spending_limit() ||
      needed_limit > limit_ + conditional_) {
    return expiry;
  }
  std::size_t index = 0;
  while (index < demand_steps_.size() && demand_steps_[index].demand < needed_limit) {
    ++index;
  }
  return std::min({expiry, index < demand_steps_.size() ? demand_steps_[index].time : kNever,
                   get_early_step_time()});
}

}  // namespace pullwire
