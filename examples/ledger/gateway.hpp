// What the two gateways have in common.
#pragma once

#include <charconv>
#include <cstdint>
#include <iostream>
#include <pullwire/pullwire.hpp>
#include <string>

/// Returns 0 unless `text` is a positive integer.
inline std::uint64_t parse_count(std::string_view text) {
  std::uint64_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ptr == text.end() ? value : 0;
}

/// Stands in for the application's data: from 2 KiB to 32 KiB, and the same after a restart.
inline std::string make_batch(std::uint64_t batch_number) {
  std::string batch = "batch " + std::to_string(batch_number);
  batch.resize(2048 * (1 + batch_number % 16), '.');
  return batch;
}

/// Prints the outcome, and then acknowledges it: one that is not acknowledged comes again after a
/// restart.
inline pullwire::Status record_outcome(pullwire::Completion& completion) {
  std::cout << completion.tag() << ' ' << to_string(completion.outcome()) << '\n' << std::flush;
  if (!std::cout) {
    return pullwire::Error{pullwire::ErrorCode::storage, "cannot write to standard output"};
  }
  completion.acknowledge();
  return {};
}

/// Checks `arguments`, whose last ones `receiver_usage` describes, and returns the exit status.
inline int run_gateway_program(std::span<char*> arguments, std::string_view receiver_usage,
                               pullwire::Status (*run_gateway)(std::span<char*>)) {
  if (arguments.size() < 9 || arguments.size() % 2 == 0 || parse_count(arguments[5]) == 0 ||
      parse_count(arguments[6]) == 0) {
    std::cerr << "usage: " << arguments[0]
              << " CERTIFICATE KEY AUTHORITY OUTBOX_DIRECTORY BATCH_COUNT BATCHES_PER_SECOND "
              << receiver_usage << '\n';
    return EXIT_FAILURE;
  }
  const pullwire::Status status = run_gateway(arguments);
  if (!status) {
    std::cerr << status.error().message << '\n';
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
