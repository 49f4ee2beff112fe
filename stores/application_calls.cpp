#include "application_calls.hpp"

#include <algorithm>

namespace pullwire::sql {

Error make_allocation_error() {
  return {ErrorCode::storage, "the consumer has no memory for a statement"};
}

Status call_application(const std::string& name, const std::function<Status()>& callback) {
  try {
    return callback();
  } catch (const StatementAllocationError&) {
    return make_allocation_error();
  } catch (const std::exception& exception) {
    return Error{ErrorCode::invalid_argument, name + " threw: " + exception.what()};
  } catch (...) {
    // The unwinding of `pthread_exit` is no C++ exception, and must continue.
    if (!std::current_exception()) {
      throw;
    }
    return Error{ErrorCode::invalid_argument, name + " threw an exception of an unknown type"};
  }
}

bool call_handler(const ConsumerOptions& options, const std::string& name,
                  const std::function<void()>& handler) {
  const Status status = call_application(name, [&] {
    handler();
    return Status();
  });
  if (!status) {
    log_warning(options, status.error().message);
  }
  return static_cast<bool>(status);
}

void log_warning(const ConsumerOptions& options, std::string text) {
  // A database's error may quote a peer's text.
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' ' || character == 0x7f; }, '?');
  if (options.receiver.log) {
    std::ignore = call_application("log", [&] {
      options.receiver.log(LogLevel::warning, text);
      return Status();
    });
  }
}

}  // namespace pullwire::sql
