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
/// What a backlog that has waited may spend beyond kRepairAllowance, so that its repair frames and
/// the messages behind it do not wait again.
constexpr std::uint64_t kMaturedAllowance = 9000;
/// Bounds the uses of completion credit that no grant has repaid. A burst that is sent message by
/// message would otherwise use every class in turn.
constexpr std::size_t kMaxCompletionCount = 4;
/// An idle sender hears no window, while the receiver may give its classes to others.
constexpr Duration kCompletionLifetime = 2s;

}  // namespace

std::uint64_t SenderCredit::get_spending_limit() const {
  return std::max(completion_limit_, std::clamp(std::max(matured_demand_, early_limit_), limit_,
                                                limit_ + conditional_));
}

bool SenderCredit::use_completion_credit(Instant now) {
  while (!completion_demands_.empty() && completion_demands_.front() <= limit_) {
    completion_demands_.pop_front();
  }
  const std::size_t class_index = find_completion_class(demand_ - limit_);
  if (now - kCompletionLifetime >= window_expiry_ ||
      completion_demands_.size() == kMaxCompletionCount ||
      !has_completion_class(completion_classes_, class_index)) {
    return false;
  }
  completion_limit_ =
      std::max(completion_limit_, std::min(demand_, limit_ + get_completion_bound(class_index)) +
                                      kCompletionAllowance);
  completion_demands_.push_back(demand_);
  return true;
}

void SenderCredit::forfeit_credit(std::uint64_t bytes) {
  spent_ += bytes;
  forfeited_ += bytes;
}

std::uint64_t SenderCredit::get_available() const {
  const std::uint64_t limit = get_spending_limit();
  return limit - std::min(limit, spent_);
}

std::uint64_t SenderCredit::get_early_step() const {
  const std::uint64_t limit = get_spending_limit();
  if (early_rate_ == 0 || demand_ <= std::max(limit, spent_) || limit >= limit_ + conditional_) {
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
  // A burst needs the link time of the unspent grants too.
  if (completion_classes_ != 0 && window.conditional_delay == Duration()) {
    expiry_ = Instant::min();
  }
  was_standing_reduced_ |= window.standing_credit < standing_;
  standing_ = window.standing_credit;
  conditional_ = window.conditional_credit;
  conditional_delay_ = window.conditional_delay;
  early_rate_ = static_cast<double>(window.early_rate);
  completion_classes_ = window.completion_classes;
  window_expiry_ = expiry;
  if (completion_classes_ == 0) {
    completion_limit_ = 0;
  }
  if (conditional_ == 0) {
    demand_steps_.clear();
    matured_demand_ = early_limit_ = 0;
  }
}

void SenderCredit::set_backlog(Instant now, std::uint64_t backlog) {
  if (get_early_step() == 0) {
    early_time_ = std::max(early_time_, now - kEarlyBucketTime);
  }
  if (backlog == 0) {
    // The rest of kMaturedAllowance must not add to the standing credit.
    matured_demand_ = std::min(matured_demand_, spent_ + kRepairAllowance);
  }
  const std::uint64_t previous_demand = std::exchange(demand_, spent_ + backlog);
  if (demand_ > std::max(previous_demand, get_spending_limit()) && !use_completion_credit(now)) {
    const bool is_new_backlog = previous_demand <= spent_ + kRepairAllowance &&
                                completion_limit_ <= spent_ + 2 * kCompletionAllowance;
    if (is_new_backlog && completion_classes_ != 0 && standing_ <= kMaxForfeitedStandingCredit &&
        get_held() <= standing_ + kMaxUnreportedForfeit) {
      forfeit_credit(get_held());
      demand_ = spent_ + backlog;
      completion_limit_ = 0;
    }
  }
  if (conditional_ != 0 && demand_ > std::max(previous_demand, limit_) &&
      demand_steps_.size() < kMaxDemandSteps) {
    demand_steps_.push_back({now + conditional_delay_, demand_ + kRepairAllowance});
  }
  for (; !demand_steps_.empty() &&
         (demand_steps_.front().time <= now || demand_steps_.front().demand <= limit_);
       demand_steps_.pop_front()) {
    const std::uint64_t demand = demand_steps_.front().demand;
    const bool is_waiting = demand > limit_ && backlog != 0;
    matured_demand_ = std::max(matured_demand_, demand + (is_waiting ? kMaturedAllowance : 0));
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
  forfeit_credit(get_held() - standing_);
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
