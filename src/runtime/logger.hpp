// The application's log callback.
#pragma once

#include "pullwire/types.hpp"

namespace pullwire {

/// Thread-safe. Every byte outside printable ASCII is written as an escape sequence.
class Logger {
 public:
  explicit Logger(LogCallback callback) : callback_(std::move(callback)) {}

  void write_line(LogLevel level, std::string_view text) const;
  void write_event(const Event& event) const;

 private:
  LogCallback callback_;
};

}  // namespace pullwire
