#include "receiver/ownership/attach_limiter.hpp"

namespace pullwire {
namespace {

/// These allow 100 small attaches a second, or one of the largest every few seconds.
constexpr double kMaxRecentWork = 200'000;
constexpr double kFixedWork = 150;
constexpr Duration kRecoveryTime = 10s;
/// These allow 20 KB a second too, and several of the largest rows at once.
constexpr double kMaxRecentGrowth = 8'000'000;
constexpr Duration kGrowthRecoveryTime = 400s;

}  // namespace

Status AttachLimiter::check_allowance(Instant now, const std::string& sender_name) {
  const auto entry = recent_work_.find(sender_name);
  if (entry != recent_work_.end() && entry->second.add_value(now, 0) > kMaxRecentWork) {
    return Error{ErrorCode::limit_exceeded,
                 "this sender name attaches more than 100 times a second, or with too many streams "
                 "or gaps; it may be in a crash loop"};
  }
  const auto growth = recent_growth_.find(sender_name);
  if (growth != recent_growth_.end() && growth->second.add_value(now, 0) > kMaxRecentGrowth) {
    return Error{ErrorCode::limit_exceeded,
                 "the recent starts of this sender name have left more than 8 MB of rejections, "
                 "replies or gaps in the receipt store; it may be in a crash loop"};
  }
  return {};
}

void AttachLimiter::charge_row_growth(Instant now, const std::string& sender_name,
                                      std::int64_t bytes) {
  recent_growth_.try_emplace(sender_name, kGrowthRecoveryTime)
      .first->second.add_value(now, static_cast<double>(bytes));
}

void AttachLimiter::charge_attach(Instant now, const std::string& sender_name, std::size_t work) {
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kRecoveryTime;
    for (auto* sums : {&recent_work_, &recent_growth_}) {
      for (auto entry = sums->begin(); entry != sums->end();) {
        entry =
            entry->second.add_value(now, 0) < kFixedWork ? sums->erase(entry) : std::next(entry);
      }
    }
  }
  recent_work_.try_emplace(sender_name, kRecoveryTime)
      .first->second.add_value(now, kFixedWork + static_cast<double>(work));
}

}  // namespace pullwire
