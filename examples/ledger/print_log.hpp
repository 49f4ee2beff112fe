// The log callback of the ledger examples.
#pragma once

#include <iostream>
#include <pullwire/types.hpp>

/// Prints the library's events, with their errors, ranges and tags, to standard error.
inline void print_log(pullwire::LogLevel level, std::string_view line) {
  if (level != pullwire::LogLevel::debug) {
    std::cerr << std::string(line) + '\n';
  }
}
