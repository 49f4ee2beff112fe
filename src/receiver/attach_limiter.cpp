#include "receiver/attach_limiter.hpp"

namespace pullwire {
namespace {

/// These allow 100 small attaches a second, or one of the largest every few seconds.
constexpr double kMaxRecentWork = 200'000;
constexpr double kFixedWork = 150;
constexpr Duration kRecoveryTime = 10s;

}  // namespace

Status AttachLimiter::check_allowance(Instant now, const std::string& sender_name) {
  const auto entry = recent_work_.find(sender_name);
  if (entry != recent_work_.end() && entry->second.add_value(now, 0) > kMaxRecentWork) {
    return Error{ErrorCode::limit_exceeded,
                 "this sender name attaches more than 100 times a second, or with too many streams "
                 "or gaps; it may be in a crash loop"};
  }
  return {};
}

void AttachLimiter::charge_attach(Instant now, const std::string& sender_name, std::size_t work) {
  if (now >= cleanup_time_) {
    cleanup_time_ = now + kRecoveryTime;
    for (auto entry = recent_work_.begin(); entry != recent_work_.end();) {
      entry = entry->second.add_value(now, 0) < kFixedWork ? recent_work_.erase(entry)
                                                           : std::next(entry);
    }
  }
  recent_work_.try_emplace(sender_name, kRecoveryTime)
      .first->second.add_value(now, kFixedWork + static_cast<double>(work));
}

}  // namespace pullwire
