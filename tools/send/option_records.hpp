// Remembers the --header and --raw of an outbox's messages, which their outcomes do not keep.
#pragma once

#include <map>

#include "send/send_settings.hpp"

namespace pullwire::tool {

/// A record is an empty file in the outbox directory, so it needs no disk block and cannot be
/// torn. Its name has a hash of the options, and the sequence from which on they apply.
/// The methods throw std::runtime_error.
class OptionRecords {
 public:
  /// The outbox must be open. It holds nothing below `first_sequence` for `receiver_name`, and this
  /// run's messages start at `next_sequence`.
  OptionRecords(const SendSettings& settings, const std::string& receiver_name,
                std::uint64_t first_sequence, std::uint64_t next_sequence);

  /// False for a message without a record, which an earlier release has stored.
  bool has_other_options(std::uint64_t sequence) const;
  /// Durably records this run's options. Call it before each message of a file.
  void record_options();

 private:
  std::string format_name(std::uint64_t sequence, const std::string& hash) const;

  std::filesystem::path directory_;
  std::string name_prefix_;
  std::string options_hash_;
  std::uint64_t first_sequence_;
  std::uint64_t next_sequence_;
  std::map<std::uint64_t, std::string> hashes_by_sequence_;
  bool is_recorded_ = false;
};

}  // namespace pullwire::tool
