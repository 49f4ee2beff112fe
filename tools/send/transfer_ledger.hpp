// Derives each file's outcome from the outcomes of its messages.
#pragma once

#include <functional>
#include <map>

#include "pullwire/sender.hpp"
#include "send/input_queue.hpp"

namespace pullwire::tool {

/// One attempt to send one file.
struct Transfer {
  bool has_failed() const { return outcome != "delivered"; }
  /// Keeps the first failure.
  void set_failure(std::string_view new_outcome, std::string_view new_reason);

  /// Has no path if the messages are from an earlier run and match no input of this one.
  InputFile input;
  /// Set once a regular file has been read to its end.
  std::optional<SourceState> state;
  /// That of the parts before the last.
  std::optional<std::uint64_t> identity;
  std::uint64_t size = 0;
  std::string outcome = "delivered";
  std::uint32_t rejection_code = 0;
  std::string reason;
  std::string reply;

  std::size_t pending_count = 0;
  bool expects_parts = true;
};

class TransferLedger {
 public:
  /// `finish_transfer` is called once per transfer, when its outcome is known.
  explicit TransferLedger(std::function<void(Transfer&)> finish_transfer)
      : finish_transfer_(std::move(finish_transfer)) {}

  void add_part(const std::shared_ptr<Transfer>& transfer, std::uint64_t sequence,
                std::uint64_t data_size);
  /// States that `transfer` gets no further part.
  void close_transfer(Transfer& transfer);
  void handle_completion(const Completion& completion);
  /// Ends the transfers whose messages stay in a durable outbox.
  void report_pending_files();

  bool has_pending_messages() const { return !parts_.empty(); }
  std::uint64_t get_delivered_bytes() const { return delivered_bytes_; }

 private:
  struct Part {
    std::shared_ptr<Transfer> transfer;
    std::uint64_t data_size = 0;
  };

  void finish_part(const Part& part);

  std::function<void(Transfer&)> finish_transfer_;
  /// By sequence, which continues across the streams of a connection.
  std::map<std::uint64_t, Part> parts_;
  std::uint64_t delivered_bytes_ = 0;
};

}  // namespace pullwire::tool
