#include "common/output.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <mutex>

namespace pullwire::tool {
namespace {

std::mutex print_mutex;
bool has_progress_line = false;

void print_line(std::FILE* stream, std::string_view line, bool is_progress = false) {
  const std::lock_guard lock(print_mutex);
  if (std::exchange(has_progress_line, is_progress)) {
    std::fputs("\r\033[K", stderr);
  }
  std::fwrite(line.data(), 1, line.size(), stream);
  std::fputs(is_progress ? "" : "\n", stream);
  std::fflush(stream);
}

}  // namespace

void Output::print_result(const Json& record, std::string_view text) const {
  if (options.is_json && !record.is_null()) {
    print_line(stdout, record.dump(-1, ' ', true, Json::error_handler_t::replace));
  } else if (!options.is_json && !text.empty()) {
    print_line(stdout, escape_text(text));
  }
}

void Output::print_diagnostic(LogLevel level, std::string_view text) const {
  static constexpr std::array kNames = {"debug", "info", "warning", "error"};
  if (level == LogLevel::debug || (level == LogLevel::info && !options.is_verbose)) {
    return;
  }
  const char* name = kNames.at(static_cast<std::size_t>(level));
  const Json record = {{"level", name}, {"message", text}};
  print_line(stderr, options.is_json ? record.dump(-1, ' ', true, Json::error_handler_t::replace)
                                     : fmt::format("pullwire: {}: {}", name, escape_text(text)));
}

void Output::show_progress(std::string_view text) {
  static const bool is_terminal = isatty(STDERR_FILENO) != 0;
  if (is_terminal) {
    print_line(stderr, escape_text(text), true);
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

}  // namespace pullwire::tool
