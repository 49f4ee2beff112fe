// SIGINT and SIGTERM request a clean stop; a second one ends the process. SIGHUP requests a reload.
#pragma once

#include <optional>
#include <vector>

#include "base/time.hpp"

namespace pullwire::tool {

/// Loops check for signals at least this often.
inline constexpr Duration kPollInterval = 100ms;

void install_signal_handlers();
bool is_stop_requested();

/// Returns nothing unless a SIGHUP has come since the last call. The result has the values that
/// `pullwire reload` processes sent with it.
std::optional<std::vector<int>> take_reload_request();
/// Returns whether a SIGHUP that is not from `pullwire reload` has come since the last call.
bool take_hangup();

/// Called when a pipe's writer has ended. Returns once a signal that was sent to both processes
/// has reached this one too.
void wait_for_shared_signal();

}  // namespace pullwire::tool
