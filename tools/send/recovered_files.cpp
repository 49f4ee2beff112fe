#include "send/recovered_files.hpp"

#include "common/errors.hpp"
#include "files/reserved_headers.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "store/outbox/outbox_reader.hpp"
#include "wire/headers.hpp"

namespace pullwire::tool {
namespace {

struct RecoveredMessage {
  std::optional<PartTag> tag;
  std::optional<FilePart> header;
  std::uint64_t data_size = 0;
  /// Set if it gets a completion.
  std::optional<MessageId> id;
  bool has_stable_identity = true;
  /// Set in a pending last part.
  std::optional<RecoveredFile::Content> content;
};

RecoveredMessage describe_message(const OutboxEntry& entry) {
  RecoveredMessage result{.tag = PartTag::parse_value(entry.tag.value()), .id = entry.id};
  result.has_stable_identity = result.tag.has_value();
  if (!entry.payload) {
    return result;
  }
  const std::span<const std::byte> payload = entry.payload->bytes;
  result.header = parse_tagged_part(payload, *entry.tag);
  result.data_size = result.header ? result.header->data.size() : payload.size();
  if (!result.header) {
    DigestBuilder digest;
    digest.add_bytes(payload);
    result.content = {payload.size(), digest.finish_digest(), list_user_headers(entry.headers)};
  } else if (result.header->is_last) {
    result.content = {result.header->offset + result.data_size, result.header->digest,
                      list_user_headers(entry.headers),
                      std::ranges::count(entry.headers, kKeepExistingHeader, &Header::name) > 0};
  }
  if (result.content) {
    result.content->is_repeat = std::ranges::count(entry.headers, kRepeatHeader, &Header::name) > 0;
    if (const auto source = parse_source_header(entry.headers)) {
      result.content->modification_time = source->modification_time;
      result.content->has_legacy_tag = !source->legacy_id;
    } else if (!result.header) {
      // Later releases omit the source header only if it does not fit.
      std::vector<Header> headers = entry.headers;
      headers.push_back(make_source_header({.legacy_id = UniqueId()}));
      result.content->has_legacy_tag = static_cast<bool>(validate_headers(headers));
    }
  }
  if (!result.tag && result.header) {
    // Release 0.1.0 set no tags.
    result.tag = PartTag::from_part(*result.header);
  }
  return result;
}

std::map<std::uint64_t, RecoveredMessage> list_messages(OutboxReader& reader,
                                                        const std::string& name,
                                                        const RecoveredConnection& connection) {
  std::map<std::uint64_t, RecoveredMessage> messages;
  check_status(reader.visit_entries(name, [&](const OutboxEntry& entry) {
    // A message that has lost its tag gets no completion.
    if (entry.tag) {
      messages[entry.id.sequence] = describe_message(entry);
    }
  }));
  if (const auto tag = PartTag::parse_value(connection.last_stored_tag.value_or(0))) {
    messages.try_emplace(connection.next_sequence - 1, RecoveredMessage{.tag = tag});
  }
  return messages;
}

bool is_cut_off(const RecoveredFile& file) {
  return !file.is_whole && file.tag && file.tag->get_kind() < PartTag::Kind::abort;
}

void add_message(std::vector<RecoveredFile>& files, const RecoveredMessage& message) {
  const bool continues_file = !files.empty() && is_cut_off(files.back()) && message.tag &&
                              !message.tag->is_first() &&
                              message.tag->get_prefix() == files.back().tag->get_prefix();
  RecoveredFile& file = continues_file ? files.back() : files.emplace_back();
  file.tag = message.tag;
  file.is_whole = !message.tag || message.tag->is_last();
  file.has_stable_identity = message.has_stable_identity;
  file.content = message.content;
  if (!file.is_whole) {
    file.identity = message.tag->get_identity();
  }
  if (message.header) {
    file.name = message.header->name;
    file.transfer_id = message.header->transfer_id;
    file.identity = PartTag::from_part({.transfer_id = file.transfer_id}).get_identity();
  }
  if (message.id) {
    const bool is_last = message.tag ? message.tag->is_last() : message.content.has_value();
    file.parts.push_back({*message.id, message.data_size, is_last});
  }
}

}  // namespace

SourceKey RecoveredFile::make_source_key() const {
  SourceKey key{.tag_identity = tag.value().get_identity()};
  if (content && (content->modification_time || content->has_legacy_tag)) {
    key.content_hash = hash_content(content->size, content->digest);
    key.modification_time = content->modification_time;
    key.has_legacy_tag = content->has_legacy_tag;
  }
  return key;
}

std::uint64_t measure_foreign_usage(const std::filesystem::path& outbox,
                                    const std::string& receiver_name) {
  if (outbox.empty()) {
    return 0;
  }
  // Sender::open reports an error.
  const auto inspection = inspect_outbox(get_posix_file_system(), outbox);
  std::uint64_t usage = 0;
  for (const auto& [name, charge] : inspection ? inspection->recovered.usage : OutboxUsage()) {
    usage += name == receiver_name ? 0 : charge;
  }
  return usage;
}

RecoveredFiles read_recovered_files(const std::filesystem::path& outbox,
                                    const std::string& receiver_name) {
  RecoveredFiles result;
  StreamId last_stream_id;
  const OutboxInspection inspection = get_value(inspect_outbox(get_posix_file_system(), outbox));
  for (const auto& [name, connection] : inspection.recovered.connections) {
    if (name == receiver_name) {
      result.first_sequence = result.next_sequence = connection.next_sequence;
      last_stream_id =
          connection.streams.empty() ? StreamId() : connection.streams.back().stream_id;
      for (const auto& [sequence, message] : list_messages(*inspection.reader, name, connection)) {
        result.first_sequence = std::min(result.first_sequence, sequence);
        add_message(result.files, message);
      }
    } else if (const auto count =
                   connection.pending_messages.count_values() + connection.outcomes.size()) {
      result.foreign_message_counts[name] = count;
    }
  }
  if (result.files.empty()) {
    return result;
  }
  if (const RecoveredFile& last = result.files.back(); is_cut_off(last)) {
    result.abort_part = make_abort_part(last.transfer_id, last.name.empty() ? "-" : last.name,
                                        last.tag.value(), 0, last_stream_id);
  } else if (last.parts.empty()) {
    result.files.pop_back();
  }
  return result;
}

}  // namespace pullwire::tool
