#include "common/output.hpp"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <mutex>
#include <thread>

#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/stream_writer.hpp"

namespace pullwire::tool {
namespace {

constexpr std::size_t kDiagnosticBacklogLimit = 1_MiB;
constexpr std::size_t kResultBacklogLimit = 16_MiB;
/// A write that lasts longer is blocked by its reader.
constexpr Duration kWriteTimeout = 1s;

struct Stream {
  /// Null while printing is synchronous.
  StreamWriter* writer = nullptr;
  std::size_t backlog_limit = SIZE_MAX;
  std::uint64_t dropped_count = 0;
};

std::mutex print_mutex;
Stream result_stream;
Stream diagnostic_stream{.backlog_limit = kDiagnosticBacklogLimit};
bool has_progress_line = false;
bool has_dropped_result = false;

bool write_text(Stream& stream, std::string text) {
  if (stream.writer != nullptr) {
    return stream.writer->add_text(std::move(text), stream.backlog_limit);
  }
  std::FILE* file = &stream == &result_stream ? stdout : stderr;
  std::fwrite(text.data(), 1, text.size(), file);
  std::fflush(file);
  return true;
}

/// Returns how many earlier writes were dropped, once the stream accepts text again.
std::uint64_t print_to_stream(Stream& stream, std::string text, bool is_progress = false) {
  const std::lock_guard lock(print_mutex);
  if (std::exchange(has_progress_line, is_progress)) {
    write_text(diagnostic_stream, "\r\033[K");
  }
  if (write_text(stream, std::move(text))) {
    return is_progress ? 0 : std::exchange(stream.dropped_count, 0);
  }
  ++stream.dropped_count;
  has_dropped_result = has_dropped_result || &stream == &result_stream;
  return 0;
}

std::string format_record(const Json& record) {
  return record.dump(-1, ' ', true, Json::error_handler_t::replace) + '\n';
}

std::string format_diagnostic(const OutputOptions& options, LogLevel level, std::string_view text) {
  static constexpr std::array kNames = {"debug", "info", "warning", "error"};
  const char* name = kNames.at(static_cast<std::size_t>(level));
  return options.is_json ? format_record({{"level", name}, {"message", text}})
                         : fmt::format("pullwire: {}: {}\n", name, escape_text(text));
}

void print_line(const OutputOptions& options, Stream& stream, std::string line) {
  if (const std::uint64_t count = print_to_stream(stream, std::move(line))) {
    const std::string text = fmt::format("dropped {} lines because standard {} was full", count,
                                         &stream == &result_stream ? "output" : "error");
    print_to_stream(diagnostic_stream, format_diagnostic(options, LogLevel::warning, text));
  }
}

bool have_same_destination(int first, int second) {
  struct stat first_status {};
  struct stat second_status {};
  return fstat(first, &first_status) == 0 && fstat(second, &second_status) == 0 &&
         first_status.st_dev == second_status.st_dev && first_status.st_ino == second_status.st_ino;
}

}  // namespace

void Output::start_writer_threads(bool may_drop_results) {
  result_stream = {new StreamWriter(STDOUT_FILENO),
                   may_drop_results ? kResultBacklogLimit : SIZE_MAX};
  // One writer keeps the order of the lines.
  diagnostic_stream.writer = have_same_destination(STDOUT_FILENO, STDERR_FILENO)
                                 ? result_stream.writer
                                 : new StreamWriter(STDERR_FILENO);
}

bool Output::flush_streams() {
  if (result_stream.writer == nullptr) {
    return std::ferror(stdout) == 0;
  }
  bool is_written = result_stream.writer->wait_until_written(kWriteTimeout);
  while (!is_written && !is_stop_requested()) {
    std::this_thread::sleep_for(kPollInterval);
    is_written = result_stream.writer->wait_until_written(kWriteTimeout);
  }
  diagnostic_stream.writer->wait_until_written(kWriteTimeout);
  return is_written && !has_lost_results();
}

void Output::print_result(const Json& record, std::string_view text) const {
  if (options.is_quiet || (options.is_json ? record.is_null() : text.empty())) {
    return;
  }
  print_line(options, result_stream,
             options.is_json ? format_record(record) : escape_text(text) + '\n');
}

bool Output::wait_for_results() {
  return result_stream.writer == nullptr ||
         (result_stream.writer->wait_until_written(kPollInterval) && !has_lost_results());
}

bool Output::has_lost_results() {
  const std::lock_guard lock(print_mutex);
  return has_dropped_result ||
         (result_stream.writer != nullptr && result_stream.writer->has_failed());
}

void Output::print_diagnostic(LogLevel level, std::string_view text) const {
  if (level != LogLevel::debug && (level != LogLevel::info || options.is_verbose)) {
    print_line(options, diagnostic_stream, format_diagnostic(options, level, text));
  }
}

void Output::forward_diagnostics(std::string_view bytes) {
  const std::lock_guard lock(print_mutex);
  if (!write_text(diagnostic_stream, std::string(bytes))) {
    diagnostic_stream.dropped_count += static_cast<std::uint64_t>(std::ranges::count(bytes, '\n'));
  }
}

void Output::show_progress(std::string_view text) {
  static const bool is_terminal = isatty(STDERR_FILENO) != 0;
  if (is_terminal) {
    print_to_stream(diagnostic_stream, escape_text(text), true);
  }
}

void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      check_call(open("/dev/null", O_WRONLY), "open /dev/null");
    }
  }
}

LogCallback Output::make_log_callback() const {
  return [this](LogLevel level, std::string_view text) { print_diagnostic(level, text); };
}

std::string escape_text(std::string_view text) {
  std::string result;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    const auto next = index + 1 < text.size() ? static_cast<unsigned char>(text[index + 1]) : 0;
    if (byte == 0xc2 && next >= 0x80 && next < 0xa0) {
      result += fmt::format("\\x{:02x}\\x{:02x}", byte, next);
      ++index;
    } else if (byte < 0x20 || byte == 0x7f) {
      result += fmt::format("\\x{:02x}", byte);
    } else {
      result += text[index];
    }
  }
  return result;
}

std::string format_size(double bytes) {
  static constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB"};
  std::size_t index = 0;
  for (; bytes >= 1024 && index + 1 < kUnits.size(); ++index) {
    bytes /= 1024;
  }
  return fmt::format("{:.{}f} {}", bytes, index == 0 ? 0 : 1, kUnits[index]);
}

std::string format_seconds(double seconds) {
  return seconds < 1 ? fmt::format("{:.1f} ms", seconds * 1e3) : fmt::format("{:.1f} s", seconds);
}

std::string format_age(Duration age) {
  if (age < 2min) {
    return fmt::format("{} s", std::max<Duration>(age, 0s) / 1s);
  }
  if (age < 2h) {
    return fmt::format("{} min", age / 1min);
  }
  return age < 48h ? fmt::format("{} h", age / 1h) : fmt::format("{} d", age / 24h);
}

std::string format_time(SystemTime time) {
  const std::int64_t nanoseconds = std::max<std::int64_t>(time.time_since_epoch().count(), 0);
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(nanoseconds / 1'000'000'000),
                     nanoseconds / 1000 % 1'000'000);
}

Json convert_time(std::optional<SystemTime> time) {
  return time ? Json(format_time(*time)) : Json();
}

}  // namespace pullwire::tool
