// Results on standard output, as text or JSON lines, and diagnostics on standard error.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "pullwire/audit.hpp"

namespace pullwire::tool {

using Json = nlohmann::ordered_json;

struct OutputOptions {
  bool is_json = false;
  bool is_verbose = false;
  /// Discards the results.
  bool is_quiet = false;
};

/// Thread-safe. Peers' text cannot control the terminal: every line passes `escape_text`.
class Output {
 public:
  OutputOptions options;

  /// From now on threads do the writing, and no print blocks on a stream that is not being read.
  /// A backlog of diagnostics is bounded, and so is one of results if `may_drop_results`.
  /// Call it before any other thread prints.
  static void start_writer_threads(bool may_drop_results);
  /// Writes the backlog. It waits for the reader of standard output unless a signal has requested
  /// a stop, and at most a second for that of standard error. Returns false if a result was lost.
  static bool flush_streams();

  /// Prints `record` as one line with --json, and otherwise `text` unless it is empty.
  void print_result(const Json& record, std::string_view text) const;
  /// Waits until the results are written, unless their reader has stopped. Call it before
  /// acknowledging what they report, so that a kill cannot lose a line. Returns whether every
  /// result has been written.
  static bool wait_for_results();
  /// Whether a result has been dropped, or its write has failed.
  static bool has_lost_results();
  /// Prints a line of text that has no JSON form.
  void print_text(std::string_view text) const { print_result(nullptr, text); }
  void print_diagnostic(LogLevel level, std::string_view text) const;
  /// Copies a child process's output to standard error.
  static void forward_diagnostics(std::string_view bytes);
  /// Replaces the progress line, if standard error is a terminal. The next print erases it.
  static void show_progress(std::string_view text);
  LogCallback make_log_callback() const;
};

/// Opens /dev/null for writing on those of the descriptors 0 to 2 that are closed, so that no file
/// gets their numbers. Reading a closed standard input still fails.
void reserve_standard_descriptors();

/// Replaces C0 and C1 control characters with \xNN.
std::string escape_text(std::string_view text);
/// Returns text such as "1.5 MiB".
std::string format_size(double bytes);
/// Returns text such as "12.3 ms".
std::string format_seconds(double seconds);
/// Returns text such as "12 s", "35 min", "7 h" or "3 d".
std::string format_age(Duration age);
/// Returns RFC 3339 text in UTC, with microseconds.
std::string format_time(SystemTime time);
/// Returns that text, or null.
Json convert_time(std::optional<SystemTime> time);

}  // namespace pullwire::tool
