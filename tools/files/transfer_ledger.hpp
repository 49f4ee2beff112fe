// Tracks which files have been delivered, from the outcomes of their messages.
#pragma once

#include <map>

#include "common/output.hpp"
#include "files/file_reader.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::tool {

struct TransferTotals {
  std::uint64_t delivered_files = 0;
  std::uint64_t failed_files = 0;
  std::uint64_t delivered_bytes = 0;
  /// Messages that an earlier run left in the outbox.
  std::uint64_t recovered_messages = 0;
  std::uint64_t failed_recovered_messages = 0;
};

/// Prints each file's result once it is known. Only the current file gets new parts.
class TransferLedger {
 public:
  TransferLedger(const Output& output, bool removes_files)
      : output_(output), removes_files_(removes_files) {}

  void begin_file(const InputFile& input);
  void set_version(const FileVersion& version) { current_->version = version; }
  void add_part(const MessageId& id, const OutgoingPart& part);
  /// Ends the current file before its last part.
  void abandon_file(const std::string& outcome, const std::string& reason);
  void handle_completion(const Completion& completion);
  /// Reports the files whose messages stay in a durable outbox.
  void report_pending_files();

  bool has_current_file() const { return current_ != nullptr; }
  bool has_current_failed() const { return current_ && current_->has_failed(); }
  bool has_pending_messages() const { return !parts_.empty(); }
  /// Whether `path` is in transfer, or has not changed since its transfer left it in place.
  bool is_handled(const std::filesystem::path& path) const;
  /// Forgets the files that have been deleted or changed since their transfer.
  void prune_handled_files();
  const TransferTotals& get_totals() const { return totals_; }

 private:
  struct Transfer {
    bool has_failed() const { return outcome != "delivered"; }

    InputFile input;
    std::optional<FileVersion> version;
    std::uint64_t size = 0;
    std::size_t pending_count = 0;
    std::string outcome = "delivered";
    std::uint32_t rejection_code = 0;
    std::string reason;
  };

  struct Part {
    std::shared_ptr<Transfer> transfer;
    std::uint64_t size = 0;
  };

  void finish_if_complete(const std::shared_ptr<Transfer>& transfer);
  bool remove_file(const Transfer& transfer) const;
  void handle_recovered_completion(const Completion& completion);

  const Output& output_;
  bool removes_files_;
  std::shared_ptr<Transfer> current_;
  std::map<MessageId, Part> parts_;
  /// A file that is in transfer has no version.
  std::map<std::filesystem::path, std::optional<FileVersion>> handled_files_;
  TransferTotals totals_;
};

}  // namespace pullwire::tool
