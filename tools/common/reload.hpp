// Applies a changed configuration to a running command, and reports the result.
#pragma once

#include "common/options.hpp"

namespace pullwire::tool {

/// Throws the error of a `set_credentials` that has changed nothing. Otherwise returns `status`,
/// whose error means that the revocation lists are not stored.
Status check_credentials_applied(const Status& status);

/// Parses the configuration of `command` again, and passes the new command to `apply_settings`,
/// which throws std::runtime_error on a failure. That changes the credentials and the options in
/// `reloadable_keys`; any other change is an error that names it. It returns the result of
/// `check_credentials_applied`.
/// Prints the result, and sends it to the `pullwire reload` processes that wait with `tokens`.
void reload_command(Command& command, const std::vector<std::string_view>& reloadable_keys,
                    const std::function<Status(Command&)>& apply_settings,
                    const std::vector<int>& tokens, const Output& output);

/// Makes `process` reload. Throws std::runtime_error with its error, or after `timeout`.
void request_reload(pid_t process, Duration timeout);

}  // namespace pullwire::tool
