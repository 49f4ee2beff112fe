#include "send/transfer_results.hpp"

#include <fcntl.h>
#include <fmt/format.h>

namespace pullwire::tool {
namespace {

/// Without --watch, for a file that the receiver lost or found damaged.
constexpr std::uint32_t kMaxAttemptCount = 3;
constexpr Duration kMaxRetryDelay = 300s;
/// Scans that find a file open and unchanged before that is reported.
constexpr std::uint32_t kOpenWarningScanCount = 10;

bool has_code(const Transfer& transfer, RejectionCode code) {
  return RejectionCode{transfer.rejection_code} == code;
}

bool is_lost_at_receiver(const Transfer& transfer) {
  return has_code(transfer, RejectionCode::missing_part) ||
         has_code(transfer, RejectionCode::unknown_outcome);
}

/// Whether sending the same file again can have another result.
bool is_transient(const Transfer& transfer) {
  return transfer.rejection_code == 0 || is_lost_at_receiver(transfer) ||
         has_code(transfer, RejectionCode::file_exists);
}

bool is_regular_input(const InputFile& input) {
  std::error_code error;
  return input.path != "-" && is_regular_file(input.path, error);
}

}  // namespace

void TransferResults::finish_transfer(Transfer& transfer) {
  if (has_code(transfer, RejectionCode::same_file) &&
      (!settings_.removes_files || transfer.input.path == "-")) {
    // The receiver has verified and synced it; it refuses only to prevent the removal.
    transfer.outcome = "delivered";
    transfer.rejection_code = 0;
  }
  if (transfer.has_failed()) {
    handle_failure(transfer);
    return;
  }
  ++delivered_count_;
  if (transfer.identity) {
    incomplete_identities_.erase(*transfer.identity);
  }
  print_transfer(transfer);
  if (settings_.removes_files && transfer.state && transfer.input.path != "-") {
    transfer.input.delivered_state = transfer.state;
    transfer.input.attempt_count = 0;
    remove_file(transfer.input);
  } else {
    inputs_.forget_file(transfer.input);
  }
}

void TransferResults::handle_failure(const Transfer& transfer) {
  InputFile input = transfer.input;
  if (may_retry_ && !settings_.is_watching && is_lost_at_receiver(transfer) &&
      is_regular_input(input) && ++input.attempt_count < kMaxAttemptCount) {
    output_.print_diagnostic(LogLevel::warning, fmt::format("sending {} again: {}",
                                                            input.path.native(), transfer.reason));
    inputs_.get_waiting_files().push_front(std::move(input));
    return;
  }
  print_transfer(transfer);
  if (input.path.empty() && transfer.identity) {
    incomplete_identities_.insert(*transfer.identity);
  } else {
    ++failed_count_;
  }
  if (is_transient(transfer)) {
    defer_with_backoff(input);
  } else {
    inputs_.defer_file(input, kNoTimeout);
  }
}

void TransferResults::wait_for_writer(InputFile input) {
  if (++input.attempt_count == kOpenWarningScanCount) {
    output_.print_diagnostic(
        LogLevel::warning,
        fmt::format("{} waits until its writer closes it; on NFS, see --assume-closed",
                    input.path.native()));
  }
  inputs_.defer_file(input, 0s);
}

void TransferResults::remove_file(InputFile input) {
  const auto report_reason = [&](LogLevel level, std::string_view reason) {
    output_.print_diagnostic(level,
                             fmt::format("not removing {}: {}", input.path.native(), reason));
    unremoved_count_ += level == LogLevel::error ? 1 : 0;
  };
  try {
    const auto version = FileVersion::read_version(AT_FDCWD, input.path);
    if (version && !version->is_regular) {
      report_reason(LogLevel::warning, "it is not a regular file");
    } else if (!remove_source(input.path, input.delivered_state.value(),
                              settings_.assumes_closed)) {
      report_reason(LogLevel::error, "it has changed since it was read");
    }
    inputs_.forget_file(input);
  } catch (const std::runtime_error& error) {
    report_reason(LogLevel::error, error.what());
    defer_with_backoff(input);
  }
}

void TransferResults::defer_with_backoff(InputFile input) {
  const Duration delay = 1s * (1U << std::min(input.attempt_count++, 16U));
  inputs_.defer_file(input, std::min(delay, kMaxRetryDelay));
}

void TransferResults::print_transfer(const Transfer& transfer) const {
  const InputFile& input = transfer.input;
  const std::string label =
      input.path.empty() ? (input.name.empty() ? "a file" : input.name) + " of an earlier run"
                         : input.path.native();
  const std::string& text = transfer.reason.empty() ? transfer.reply : transfer.reason;
  output_.print_result(
      {{"event", "file"},
       {"path", input.path.native()},
       {"name", input.name},
       {"bytes", transfer.size},
       {"outcome", transfer.outcome},
       {"rejection_code", transfer.rejection_code},
       {"reason", transfer.reason},
       {"reply", transfer.reply}},
      fmt::format("{} {}{}{}", transfer.outcome, label, text.empty() ? "" : ": ", text));
}

}  // namespace pullwire::tool
