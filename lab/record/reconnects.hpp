// Why and when the gateways' connections lost their receivers.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "pullwire/types.hpp"

namespace pullwire::lab {

/// docs/contributors/lab-output.md defines each cause.
enum class ReconnectCause : std::uint8_t {
  silence,
  store,
  slow_member,
  fenced,
  drain,
  closed,
  other
};
inline constexpr std::array<std::string_view, 7> kReconnectCauseNames = {
    "silence", "store", "slow_member", "fenced", "drain", "closed", "other"};

/// `error` is that of a sender's `disconnected` event.
ReconnectCause classify_reconnect(const Error& error);

/// The reconnects of one second. The counts of samples with equal `second` are added.
struct ReconnectSample {
  /// In scenario time. Second 0 includes the time before t=0.
  std::uint32_t second = 0;
  /// By ReconnectCause.
  std::array<std::uint32_t, kReconnectCauseNames.size()> counts{};

  void add_reconnect(ReconnectCause cause) { ++counts[static_cast<std::size_t>(cause)]; }
};

/// Converts `run_time`, an offset from t=0 on the clock of the run, to `ReconnectSample::second`.
std::uint32_t to_scenario_second(Duration run_time, double time_dilation);

}  // namespace pullwire::lab
