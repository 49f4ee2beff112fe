// SIGINT and SIGTERM request a clean stop; a second one ends the process. SIGHUP requests a reload.
#pragma once

#include "base/time.hpp"

namespace pullwire::tool {

/// Loops check for signals at least this often.
inline constexpr Duration kPollInterval = 100ms;

void install_signal_handlers();
bool is_stop_requested();
/// Returns true once per SIGHUP.
bool take_reload_request();

}  // namespace pullwire::tool
