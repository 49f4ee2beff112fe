// Calls of the application's callbacks, which may throw.
#pragma once

#include "pullwire/consumer.hpp"

namespace pullwire::sql {

Error make_allocation_error();

/// Runs the application's callback `name`, and returns an exception as an error.
Status call_application(const std::string& name, const std::function<Status()>& callback);
/// Runs the application's callback `name`, and logs an exception. Returns whether it returned.
bool call_handler(const ConsumerOptions& options, const std::string& name,
                  const std::function<void()>& handler);
void log_warning(const ConsumerOptions& options, std::string text);

}  // namespace pullwire::sql
