#include "send/source_records.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kDirectoryName = "sources";
constexpr const char* kTagKeyPrefix = "tag ";
constexpr const char* kNameKeyPrefix = "name ";

std::string format_hash(const std::optional<UniqueId>& hash) {
  return hash ? to_string(*hash) : "none";
}

std::string format_time(const std::optional<std::int64_t>& time) {
  return time ? std::to_string(*time) : "none";
}

std::string format_file_name(const SourceRecord& record) {
  return fmt::format("{},{},{},{},{},{},{:d},{},{},{}",
                     record.state == SourceRecord::State::delivered ? "delivered" : "unknown",
                     to_string(record.id.stream_id), record.id.sequence, record.key.tag_identity,
                     format_hash(record.key.content_hash),
                     format_time(record.key.modification_time), record.key.has_legacy_tag,
                     format_hash(record.name_hash), format_hash(record.options_hash),
                     to_string(record.receiver_hash));
}

/// Returns nothing unless `name` is a result of `format_file_name`.
std::optional<SourceRecord> parse_file_name(const std::string& name) {
  std::string text = name;
  std::ranges::replace(text, ',', ' ');
  std::istringstream fields(text);
  const auto read_word = [&] {
    std::string word;
    fields >> word;
    return word;
  };
  SourceRecord record;
  record.state =
      read_word() == "delivered" ? SourceRecord::State::delivered : SourceRecord::State::unknown;
  record.id.stream_id = parse_transfer_id(read_word()).value_or(StreamId());
  fields >> record.id.sequence >> record.key.tag_identity;
  record.key.content_hash = parse_transfer_id(read_word());
  if (std::int64_t time = 0; std::istringstream(read_word()) >> time) {
    record.key.modification_time = time;
  }
  fields >> record.key.has_legacy_tag;
  record.name_hash = parse_transfer_id(read_word());
  record.options_hash = parse_transfer_id(read_word());
  record.receiver_hash = parse_transfer_id(read_word()).value_or(UniqueId());
  return format_file_name(record) == name ? std::optional(record) : std::nullopt;
}

std::string make_tag_key(std::uint64_t tag_identity) {
  return fmt::format("{}{:016x}", kTagKeyPrefix, tag_identity);
}

std::string make_content_key(const SourceKey& key) {
  return fmt::format("content {} {}", format_time(truncate_to_second(key.modification_time)),
                     format_hash(key.content_hash));
}

std::vector<std::string> list_index_keys(const SourceRecord& record) {
  std::vector<std::string> keys = {make_tag_key(record.key.tag_identity),
                                   make_content_key(record.key)};
  // A pending file comes after those with an outcome, so none of them has replaced it.
  if (record.name_hash && record.state != SourceRecord::State::pending) {
    keys.push_back(kNameKeyPrefix + to_string(*record.name_hash));
  }
  return keys;
}

}  // namespace

SourceRecords::SourceRecords(std::filesystem::path outbox) : outbox_(std::move(outbox)) {
  const UniqueDescriptor directory = open_if_exists(AT_FDCWD, get_directory(), O_DIRECTORY);
  if (!directory) {
    return;
  }
  // An `unknown` record comes last, and replaces the `delivered` one that a crash has left.
  std::vector<std::string> names = list_entry_names(directory);
  std::ranges::sort(names);
  for (const std::string& name : names) {
    if (const auto record = parse_file_name(name)) {
      insert_record(*record, {});
      created_names_.clear();
    }
  }
  // The run that created a record may have ended before the sync.
  has_unsynced_directory_ = !entries_.empty();
}

const SourceRecord* SourceRecords::find_record(const MessageId& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second.record;
}

const SourceRecord* SourceRecords::claim_record(const InputFile& input, const SourceState& state,
                                                const std::optional<UniqueId>& name_hash,
                                                const UniqueId& options_hash) {
  if (entries_.empty()) {
    return nullptr;
  }
  const SourceKey key = make_source_key(input.name, state);
  const std::uint64_t legacy_identity =
      compute_last_identity(make_legacy_transfer_id(input.name, state.version), state.digest);
  const std::filesystem::path path = get_original_path(input.path);
  for (const std::string& index_key :
       {make_tag_key(key.tag_identity), make_tag_key(legacy_identity), make_content_key(key),
        make_content_key({.content_hash = key.content_hash})}) {
    for (const MessageId& id : list_ids(index_key)) {
      Entry& entry = entries_.at(id);
      const SourceRecord& record = entry.record;
      if ((entry.path.empty() || entry.path == path) && record.name_hash == name_hash &&
          record.options_hash.value_or(options_hash) == options_hash &&
          (index_key.starts_with(kTagKeyPrefix) ||
           is_copy_of_source(record.key, input.name, state))) {
        entry.path = path;
        return &record;
      }
    }
  }
  return nullptr;
}

void SourceRecords::insert_record(const SourceRecord& record, const std::filesystem::path& path) {
  erase_record(record.id);
  entries_[record.id] = {record, get_original_path(path)};
  for (const std::string& key : list_index_keys(record)) {
    index_.emplace(key, record.id);
  }
  if (const std::string name = format_file_name(record);
      record.state != SourceRecord::State::pending && deleted_names_.erase(name) == 0) {
    created_names_.insert(name);
  }
}

void SourceRecords::erase_record(const MessageId& id) {
  const auto node = entries_.extract(id);
  if (!node) {
    return;
  }
  const SourceRecord& record = node.mapped().record;
  for (const std::string& key : list_index_keys(record)) {
    index_.erase({key, record.id});
  }
  if (const std::string name = format_file_name(record);
      record.state != SourceRecord::State::pending && created_names_.erase(name) == 0) {
    deleted_names_.insert(name);
  }
}

void SourceRecords::erase_replaced_records(const std::optional<UniqueId>& name_hash) {
  for (const MessageId& id : list_ids(kNameKeyPrefix + (name_hash ? to_string(*name_hash) : ""))) {
    erase_record(id);
  }
}

void SourceRecords::erase_unknown_records(const SourceKey& key) {
  for (const MessageId& id : list_ids(make_tag_key(key.tag_identity))) {
    if (entries_.at(id).record.state == SourceRecord::State::unknown) {
      erase_record(id);
    }
  }
}

void SourceRecords::erase_unclaimed_records(Duration age) {
  const std::int64_t max_time = (std::chrono::system_clock::now().time_since_epoch() - age) / 1ns;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const Entry& entry = next++->second;
    const auto version =
        FileVersion::read_version(AT_FDCWD, get_directory() / format_file_name(entry.record));
    if (entry.path.empty() && version && version->modification_time < max_time) {
      erase_record(MessageId(entry.record.id));
    }
  }
}

void SourceRecords::mark_records_unknown(const StreamRange& range) {
  std::vector<Entry> lost_entries;
  for (const auto& [id, entry] : entries_) {
    if (entry.record.state == SourceRecord::State::delivered &&
        (range.stream_id == StreamId() || contains_message(range, id))) {
      lost_entries.push_back(entry);
    }
  }
  for (Entry& entry : lost_entries) {
    entry.record.state = SourceRecord::State::unknown;
    insert_record(entry.record, entry.path);
  }
}

void SourceRecords::sync_records() {
  if (created_names_.empty() && deleted_names_.empty() && !has_unsynced_directory_) {
    return;
  }
  const UniqueDescriptor directory =
      create_subdirectory(open_file(AT_FDCWD, outbox_, O_DIRECTORY), kDirectoryName);
  has_unsynced_directory_ = true;
  for (; !created_names_.empty(); created_names_.erase(created_names_.begin())) {
    open_file(directory.get(), *created_names_.begin(), O_CREAT, 0600);
  }
  for (; !deleted_names_.empty(); deleted_names_.erase(deleted_names_.begin())) {
    if (unlinkat(directory.get(), deleted_names_.begin()->c_str(), 0) != 0 && errno != ENOENT) {
      check_call(-1, "delete a record in", get_directory().native());
    }
  }
  sync_file(directory);
  has_unsynced_directory_ = false;
}

std::vector<MessageId> SourceRecords::list_ids(const std::string& prefix) const {
  std::vector<MessageId> ids;
  for (auto entry = index_.lower_bound({prefix, {}});
       entry != index_.end() && entry->first.starts_with(prefix); ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

std::filesystem::path SourceRecords::get_directory() const {
  return outbox_ / kDirectoryName;
}

bool contains_message(const StreamRange& range, const MessageId& id) {
  return range.stream_id == id.stream_id && id.sequence >= range.sequences.begin &&
         id.sequence < range.sequences.end;
}

}  // namespace pullwire::tool
