#include "files/transfer_ledger.hpp"

#include <fmt/format.h>

namespace pullwire::tool {

void TransferLedger::begin_file(const InputFile& input) {
  current_ = std::make_shared<Transfer>(input, FileVersion::read_version(input.path));
  handled_files_[input.path] = std::nullopt;
}

void TransferLedger::add_part(const MessageId& id, const OutgoingPart& part) {
  parts_[id] = {current_, part.data_size};
  ++current_->pending_count;
  current_->size += part.data_size;
  if (part.is_last) {
    current_.reset();
  }
}

void TransferLedger::abandon_file(const std::string& outcome, const std::string& reason) {
  if (!current_->has_failed()) {
    current_->outcome = outcome;
    current_->reason = reason;
  }
  finish_if_complete(std::exchange(current_, nullptr));
}

void TransferLedger::handle_completion(const Completion& completion) {
  const auto node = parts_.extract(completion.id());
  if (!node) {
    handle_recovered_completion(completion);
    return;
  }
  Transfer& transfer = *node.mapped().transfer;
  --transfer.pending_count;
  if (completion.outcome() == Outcome::delivered) {
    totals_.delivered_bytes += node.mapped().size;
  } else if (!transfer.has_failed()) {
    transfer.outcome = to_string(completion.outcome());
    transfer.rejection_code = completion.rejection_code();
    transfer.reason = completion.rejection_reason();
  }
  finish_if_complete(node.mapped().transfer);
}

void TransferLedger::handle_recovered_completion(const Completion& completion) {
  ++totals_.recovered_messages;
  if (completion.outcome() != Outcome::delivered) {
    ++totals_.failed_recovered_messages;
    output_.print_diagnostic(
        LogLevel::error,
        fmt::format("message {} of an earlier run: {} {}", completion.id().sequence,
                    to_string(completion.outcome()), completion.rejection_reason()));
  }
}

void TransferLedger::report_pending_files() {
  for (const auto& [id, part] : std::exchange(parts_, {})) {
    --part.transfer->pending_count;
    if (!part.transfer->has_failed()) {
      part.transfer->outcome = "pending";
      part.transfer->reason = "it stays in the outbox";
    }
    finish_if_complete(part.transfer);
  }
}

void TransferLedger::finish_if_complete(const std::shared_ptr<Transfer>& transfer) {
  if (transfer->pending_count > 0 || transfer == current_) {
    return;
  }
  const std::filesystem::path& path = transfer->input.path;
  ++(transfer->has_failed() ? totals_.failed_files : totals_.delivered_files);
  if ((!transfer->has_failed() && removes_files_ && remove_file(*transfer)) || !transfer->version) {
    handled_files_.erase(path);
  } else {
    handled_files_[path] = transfer->version;
  }
  output_.print_result({{"event", "file"},
                        {"path", path.native()},
                        {"name", transfer->input.name},
                        {"bytes", transfer->size},
                        {"outcome", transfer->outcome},
                        {"rejection_code", transfer->rejection_code},
                        {"reason", transfer->reason}},
                       fmt::format("{} {}{}{}", transfer->outcome, path.native(),
                                   transfer->reason.empty() ? "" : ": ", transfer->reason));
}

bool TransferLedger::remove_file(const Transfer& transfer) const {
  const std::filesystem::path& path = transfer.input.path;
  if (path == "-") {
    return false;
  }
  std::error_code error;
  const bool is_unchanged = FileVersion::read_version(path) == transfer.version;
  if (is_unchanged && is_regular_file(path, error) && remove(path, error)) {
    return true;
  }
  output_.print_diagnostic(
      LogLevel::warning,
      fmt::format("not removing {}: {}", path.native(),
                  error ? error.message() : "it has changed, or is not a regular file"));
  return false;
}

bool TransferLedger::is_handled(const std::filesystem::path& path) const {
  return handled_files_.contains(path);
}

void TransferLedger::prune_handled_files() {
  std::erase_if(handled_files_, [](const auto& entry) {
    return entry.second && FileVersion::read_version(entry.first) != entry.second;
  });
}

}  // namespace pullwire::tool
