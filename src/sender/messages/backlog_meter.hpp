// The number, size and age of one connection's messages without an outcome.
#pragma once

#include <optional>

#include "pullwire/sender.hpp"
#include "sender/messages/message_backlog.hpp"
#include "wire/backlog_report.hpp"

namespace pullwire {

/// Each method takes constant amortized time.
class BacklogMeter {
 public:
  BacklogMeter(const SendQueue& queue, const MessageBacklog& backlog,
               const RecoveredConnection& recovered);

  std::uint64_t get_message_count() const { return message_count_; }
  bool has_unsent_input() const { return input_.message_count != 0; }
  /// Includes the input.
  BacklogReport make_report(Instant now) const;

  void add_message(Instant now, std::uint64_t size);
  /// Notes that the connection had no room for a message.
  void record_refusal();
  /// `size` is 0 if damage has destroyed it. The sum is then too high until no message is left.
  void remove_message(std::uint64_t size);
  void set_input(Instant now, const InputBacklog& input);

 private:
  /// While the connection is full, the application's input is assumed to continue at the rate that
  /// has filled it.
  struct Blockage {
    Instant start_time;
    /// Bytes per second.
    double input_rate = 0;
    /// The bytes that were accepted since `start_time`, and since the latest refusal.
    std::uint64_t accepted_bytes = 0;
    std::uint64_t unrefused_bytes = 0;
  };

  Instant find_oldest_time() const;
  std::uint64_t estimate_blocked_bytes(Instant now) const;

  const SendQueue& queue_;
  const MessageBacklog& backlog_;
  std::uint64_t message_count_;
  std::uint64_t byte_count_;
  std::uint64_t next_sequence_;
  /// When the latest message was accepted.
  Instant accept_time_;
  std::optional<Blockage> blockage_;
  InputBacklog input_;
  /// kNever without an `InputBacklog::oldest_age`.
  Instant input_time_ = kNever;
};

}  // namespace pullwire
