// Remembers the --header, --raw and --remove of an outbox's messages, which outcomes do not keep.
#pragma once

#include <map>

#include "send/send_settings.hpp"

namespace pullwire::tool {

UniqueId hash_options(bool is_raw, const std::vector<Header>& headers);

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
  /// Returns the result of `hash_options` for that message, or nothing without a record.
  std::optional<UniqueId> find_options_hash(std::uint64_t sequence) const;
  /// Whether its run had --remove. True for a message of a release that did not record that.
  bool expects_removal(std::uint64_t sequence) const;
  /// Durably records this run's options. Call it before each message of a file.
  void record_options();

 private:
  /// Returns the value of `hashes_by_sequence_` that applies to that message, or "".
  std::string find_record(std::uint64_t sequence) const;
  std::string format_name(std::uint64_t sequence, const std::string& hash) const;

  std::filesystem::path directory_;
  std::string name_prefix_;
  UniqueId options_hash_;
  /// This run's value for `hashes_by_sequence_`.
  std::string record_;
  std::uint64_t first_sequence_;
  std::uint64_t next_sequence_;
  /// Without --remove, a suffix follows the hash.
  std::map<std::uint64_t, std::string> hashes_by_sequence_;
  bool is_recorded_ = false;
};

}  // namespace pullwire::tool
