// Acts on each file's outcome: prints it, deletes the file, or schedules another attempt.
#pragma once

#include <set>

#include "send/send_settings.hpp"
#include "send/transfer_ledger.hpp"

namespace pullwire::tool {

class TransferResults {
 public:
  TransferResults(const SendSettings& settings, InputQueue& inputs, const Output& output)
      : settings_(settings), inputs_(inputs), output_(output) {}

  void finish_transfer(Transfer& transfer);
  /// For a file that is not sent yet because it is open for writing, with --watch.
  void wait_for_writer(InputFile input);
  /// Deletes a file that has `input.delivered_state`, or reports why it stays.
  void remove_file(InputFile input);
  /// From now on, no file is queued again.
  void stop_retrying() { may_retry_ = false; }

  std::size_t get_delivered_count() const { return delivered_count_; }
  std::size_t get_failed_count() const { return failed_count_ + incomplete_identities_.size(); }
  /// Delivered files that --remove had to leave.
  std::size_t get_unremoved_count() const { return unremoved_count_; }

 private:
  void handle_failure(const Transfer& transfer);
  void print_transfer(const Transfer& transfer) const;
  void defer_with_backoff(InputFile input);

  const SendSettings& settings_;
  InputQueue& inputs_;
  const Output& output_;
  bool may_retry_ = true;
  std::size_t delivered_count_ = 0;
  std::size_t failed_count_ = 0;
  std::size_t unremoved_count_ = 0;
  /// Files that an earlier run cut off, and that this one has not delivered.
  std::set<std::uint64_t> incomplete_identities_;
};

}  // namespace pullwire::tool
