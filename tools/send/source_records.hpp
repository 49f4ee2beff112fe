// Remembers the outcome of each file that --remove has yet to delete.
//
// A source that may have been taken must not be sent as a new file. While its outcome is in the
// outbox, that is the evidence. An outcome is therefore acknowledged only once its source is
// deleted, or has a record here.
#pragma once

#include <map>
#include <set>

#include "send/input_queue.hpp"
#include "send/source_key.hpp"

namespace pullwire::tool {

struct SourceRecord {
  /// A `pending` record is for a message of an earlier run that has no input, and is not stored.
  enum class State : std::uint8_t { pending, delivered, unknown };

  /// That of the last part.
  MessageId id;
  State state = State::pending;
  SourceKey key;
  /// Set if the file has a file header, and its name is known.
  std::optional<UniqueId> name_hash;
  /// The result of `hash_options`, if it is known.
  std::optional<UniqueId> options_hash;
  /// That of the name of the connection that had the message, without its priority.
  UniqueId receiver_hash;
};

/// A record is an empty file in the subdirectory "sources" of the outbox, so it cannot be torn.
/// Changes stay in memory until `sync_records`.
class SourceRecords {
 public:
  /// The outbox must be open. Throws std::system_error.
  explicit SourceRecords(std::filesystem::path outbox);

  /// Returns null if there is none. Any change invalidates the result.
  const SourceRecord* find_record(const MessageId& id) const;
  /// Returns the record of `input`, which has `state`, or null. No other path gets that record.
  const SourceRecord* claim_record(const InputFile& input, const SourceState& state,
                                   const std::optional<UniqueId>& name_hash,
                                   const UniqueId& options_hash);

  /// Replaces the record of that id. `path` is the source, or empty.
  void insert_record(const SourceRecord& record, const std::filesystem::path& path);
  void erase_record(const MessageId& id);
  /// Erases the records of files that the receiver may have replaced with a file of `name_hash`.
  /// Without `name_hash`, that file may have any name.
  void erase_replaced_records(const std::optional<UniqueId>& name_hash);
  /// Erases the `unknown` records of earlier attempts to send the source of `key`.
  void erase_unknown_records(const SourceKey& key);
  /// Erases the records that no input has claimed, and that were stored over `age` ago.
  void erase_unclaimed_records(Duration age);
  /// Makes the records in `range`, whose receipts are lost, `unknown`.
  void mark_records_unknown(const StreamRange& range);

  /// Makes the changes durable. Throws std::system_error; the next call then tries again.
  void sync_records();

 private:
  struct Entry {
    SourceRecord record;
    /// The original path of the input that has claimed it, or empty.
    std::filesystem::path path;
  };

  /// Returns the ids under the keys of `index_` that start with `prefix`.
  std::vector<MessageId> list_ids(const std::string& prefix) const;
  std::filesystem::path get_directory() const;

  std::filesystem::path outbox_;
  std::map<MessageId, Entry> entries_;
  /// Has each record under its tag, its content and its name.
  std::set<std::pair<std::string, MessageId>> index_;
  /// The file names that `sync_records` must create and delete.
  std::set<std::string> created_names_;
  std::set<std::string> deleted_names_;
  bool has_unsynced_directory_ = false;
};

bool contains_message(const StreamRange& range, const MessageId& id);

}  // namespace pullwire::tool
