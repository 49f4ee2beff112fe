#include "lab/record/reconnects.hpp"

#include <algorithm>

namespace pullwire::lab {

ReconnectCause classify_reconnect(const Error& error) {
  const auto has_text = [&](std::string_view text) {
    return error.message.find(text) != std::string::npos;
  };
  switch (error.code) {
    case ErrorCode::timeout:
      return has_text("slower") ? ReconnectCause::slow_member : ReconnectCause::silence;
    case ErrorCode::store_unavailable:
      return ReconnectCause::store;
    case ErrorCode::fenced:
      return ReconnectCause::fenced;
    case ErrorCode::closed:
      return has_text("is drained") ? ReconnectCause::drain : ReconnectCause::closed;
    default:
      return ReconnectCause::other;
  }
}

std::uint32_t to_scenario_second(Duration run_time, double time_dilation) {
  const std::chrono::duration<double> seconds = std::max(run_time, Duration::zero());
  return static_cast<std::uint32_t>(seconds.count() / time_dilation);
}

}  // namespace pullwire::lab
