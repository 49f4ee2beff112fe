#include "store/outbox/outbox_reader.hpp"

#include "wire/compression.hpp"
#include "wire/headers.hpp"

namespace pullwire {
namespace {

/// Bounds on one page of entries.
constexpr std::uint64_t kPageCharge = 4_MiB;
constexpr std::uint64_t kPageSequenceCount = kPageCharge / kMinMessageCharge;

void describe_message(PayloadCodec& codec, const StoredMessage& message, OutboxEntry& entry) {
  entry.tag = message.tag;
  entry.ordered = message.is_ordered;
  entry.cancellation = message.cancellation;
  if (message.is_damaged || message.cancellation != Cancellation::none) {
    return;
  }
  entry.payload =
      message.saved_size == 0
          ? message.payload
          : codec.decompress_copy(message.payload.bytes, message.saved_size, message.has_headers);
  if (entry.payload && message.has_headers) {
    entry.headers = parse_headers(entry.payload->bytes).value_or(std::vector<Header>());
    entry.payload->bytes = strip_headers(entry.payload->bytes);
  }
}

void describe_outcome(const StoredOutcome& outcome, OutboxEntry& entry) {
  entry.tag = outcome.tag;
  entry.pending = false;
  entry.outcome = outcome.outcome;
  entry.rejection_code = outcome.rejection_code;
  entry.rejection_reason = outcome.rejection_reason;
  entry.reply = outcome.reply;
  entry.cancellation = outcome.cancellation;
}

StoredMessage make_message_without_payload(const MessageHeader& header, Cancellation cancellation) {
  return {.sequence = header.sequence,
          .tag = header.tag,
          .is_ordered = header.is_ordered,
          .cancellation = cancellation,
          .fingerprint = header.fingerprint,
          .submit_time = header.submit_time,
          .omitted_size = header.size,
          .saved_size = header.saved_size};
}

/// Adds the copied fingerprints of the live messages from `first_sequence` on that `result` lacks.
void add_lost_fingerprints(const ConnectionState& connection, std::uint64_t first_sequence,
                           OutboxReadResult& result) {
  const std::uint64_t end_sequence = std::min(result.end_sequence, connection.get_next_sequence());
  auto message = result.messages.begin();
  for (std::uint64_t sequence = connection.find_live_sequence(first_sequence);
       sequence < end_sequence; sequence = connection.find_live_sequence(sequence + 1)) {
    message = std::find_if(message, result.messages.end(), [&](const StoredMessage& candidate) {
      return candidate.sequence >= sequence;
    });
    if (message == result.messages.end() || message->sequence != sequence) {
      result.fingerprints[sequence] = connection.get_copied_fingerprint(sequence);
    }
  }
}

}  // namespace

Status OutboxReader::visit_messages(const std::string& connection_name, SequenceRange sequences,
                                    const MessageVisitor& visit, bool skips_unreadable_blocks) {
  const ConnectionState& connection = state_.get_connection(connection_name);
  const auto& segments = connection.get_segments();
  for (auto entry = segments.upper_bound(sequences.begin);
       entry != segments.end() && entry->second.sequences.begin < sequences.end; ++entry) {
    SegmentReader& segment = open_segments_[connection_name];
    if (segment.get_id() != entry->second.id) {
      auto opened =
          SegmentReader::open(directory_, log_id_, entry->second.id, skips_unreadable_blocks);
      if (!opened) {
        return opened.error();
      }
      segment = std::move(*opened);
    }
    const std::vector<MessageHeader>& headers = segment.get_headers();
    const std::uint64_t begin = std::max(sequences.begin, entry->second.sequences.begin);
    for (auto header = std::ranges::lower_bound(headers, begin, {}, &MessageHeader::sequence);
         header != headers.end() && header->sequence < std::min(sequences.end, entry->first);
         ++header) {
      if (connection.find_live_sequence(header->sequence) == header->sequence &&
          !visit(*header, {.segment = &segment})) {
        return {};
      }
    }
  }
  const auto& residents = connection.get_residents();
  for (auto entry = residents.lower_bound(sequences.begin);
       entry != residents.end() && entry->first < sequences.end; ++entry) {
    if (!visit(make_message_header(entry->second), {.message = &entry->second})) {
      break;
    }
  }
  return {};
}

Status OutboxReader::visit_merged(const std::string& connection_name, SequenceRange sequences,
                                  const IntervalSet& retained_sequences,
                                  const MessageVisitor& visit, bool skips_unreadable_blocks) {
  bool continues = true;
  const MessageVisitor visit_and_note = [&](const MessageHeader& header,
                                            const MessageSource& source) {
    continues = visit(header, source);
    return continues;
  };
  while (const std::optional<Interval> retained = retained_sequences.find_first(sequences)) {
    Status status = sequences.begin == retained->begin
                        ? Status()
                        : visit_messages(connection_name, {sequences.begin, retained->begin},
                                         visit_and_note, skips_unreadable_blocks);
    if (status && continues) {
      RetainedReader& reader =
          retained_readers_
              .try_emplace(connection_name, state_.get_connection(connection_name).get_retention(),
                           directory_, log_id_)
              .first->second;
      status = reader.visit_messages(*retained, visit_and_note, skips_unreadable_blocks);
    }
    sequences.begin = retained->end;
    if (!status || !continues || sequences.begin == sequences.end) {
      return status;
    }
  }
  return visit_messages(connection_name, sequences, visit, skips_unreadable_blocks);
}

RetainedMessage OutboxReader::read_finished_message(const std::string& connection_name,
                                                    const StoredOutcome& outcome) {
  const std::uint64_t sequence = outcome.sequence;
  RetainedMessage retained{{.sequence = sequence, .tag = outcome.tag, .is_damaged = true}, outcome};
  const auto read_message = [&](const MessageHeader& header, const MessageSource& source) {
    if (Result<StoredMessage> message = source.read_message(header)) {
      retained.message = std::move(*message);
    }
    if (source.retained_outcome != nullptr && outcome.is_replayed && !outcome.changed_from) {
      retained.outcome = *source.retained_outcome;
    }
    return false;
  };
  std::ignore = visit_merged(connection_name, {sequence, sequence + 1},
                             state_.get_connection(connection_name).get_retention().get_sequences(),
                             read_message);
  retained.outcome.outcome_time = outcome.outcome_time;
  retained.outcome.is_replayed = false;
  retained.outcome.changed_from.reset();
  return retained;
}

Status OutboxReader::visit_retained(
    const std::string& connection_name,
    const std::function<void(const MessageId&, const StoredOutcome&)>& visit) {
  const ConnectionState& connection = state_.get_connection(connection_name);
  return RetainedReader(connection.get_retention(), directory_, log_id_)
      .visit_messages(
          {0, UINT64_MAX},
          [&](const MessageHeader& header, const MessageSource& source) {
            visit(connection.get_message_id(header.sequence), *source.retained_outcome);
            return true;
          },
          is_inspection_);
}

Result<OutboxReadResult> OutboxReader::read_messages(const OutboxRead& read) {
  const ConnectionState& connection = state_.get_connection(read.connection_name);
  const RetentionState& retention = connection.get_retention();
  OutboxReadResult result{.end_sequence = read.sequences.end};
  std::uint64_t total_charge = 0;
  Status read_status;
  const auto add_message = [&](const MessageHeader& header, const MessageSource& source) {
    const StoredOutcome* outcome = source.retained_outcome;
    Cancellation cancellation = connection.get_cancellation(header.sequence);
    if (cancellation == Cancellation::none && header.expiry_time != 0 &&
        header.expiry_time <= read.current_time) {
      cancellation = Cancellation::expired;
    }
    const bool omits_payload = cancellation != Cancellation::none ||
                               (outcome != nullptr && outcome->outcome != Outcome::delivered);
    const std::uint64_t charge = get_message_charge(omits_payload ? 0 : header.size);
    total_charge += charge;
    if (total_charge > read.max_charge &&
        !(read.may_first_exceed_bound && result.messages.empty())) {
      result.end_sequence = header.sequence;
      result.next_charge = charge;
      result.next_submit_time = header.submit_time;
      return false;
    }
    if (outcome != nullptr) {
      result.retained_outcomes.emplace(header.sequence, *outcome);
    }
    if (omits_payload) {
      result.messages.push_back(make_message_without_payload(header, cancellation));
      return true;
    }
    Result<StoredMessage> message = source.read_message(header);
    if (!message) {
      read_status = message.error();
      return false;
    }
    result.messages.push_back(std::move(*message));
    return true;
  };
  if (read.skips_unreadable_blocks) {
    close_connection_files(read.connection_name);
  }
  Status status =
      visit_merged(read.connection_name, read.sequences, retention.get_replayed_sequences(),
                   add_message, read.skips_unreadable_blocks);
  for (const std::uint64_t sequence : read.fingerprint_sequences) {
    std::uint32_t& fingerprint = result.fingerprints[sequence];
    fingerprint = connection.get_copied_fingerprint(sequence);
    const auto copy_fingerprint = [&](const MessageHeader& header,
                                      const MessageSource& /*source*/) {
      fingerprint = header.fingerprint;
      return true;
    };
    status = status ? visit_merged(read.connection_name, {sequence, sequence + 1},
                                   retention.get_sequences(), copy_fingerprint,
                                   read.skips_unreadable_blocks)
                    : status;
  }
  status = status ? read_status : status;
  if (!status || read.skips_unreadable_blocks) {
    // The next attempt opens the file again, and so notices if it was truncated or replaced.
    close_connection_files(read.connection_name);
  }
  if (!status) {
    if (result.messages.empty()) {
      return status.error();
    }
    result = {.messages = std::move(result.messages),
              .retained_outcomes = std::move(result.retained_outcomes)};
    result.end_sequence = result.messages.back().sequence + 1;
    result.retained_outcomes.erase(result.end_sequence);
  }
  add_lost_fingerprints(connection, read.sequences.begin, result);
  return result;
}

Result<std::vector<OutboxEntry>> OutboxReader::read_entries(const std::string& connection_name,
                                                            std::uint64_t first_sequence,
                                                            std::uint64_t current_time) {
  const ConnectionState& connection = state_.get_connection(connection_name);
  const auto& outcomes = connection.get_outcomes();
  const auto first_outcome = outcomes.lower_bound(first_sequence);
  const IntervalSet& replayed = connection.get_retention().get_replayed_sequences();
  const std::uint64_t begin = std::min(
      {replayed.find_first({first_sequence, UINT64_MAX}).value_or(Interval{UINT64_MAX}).begin,
       connection.find_live_sequence(first_sequence), connection.get_next_sequence(),
       first_outcome == outcomes.end() ? UINT64_MAX : first_outcome->first});
  const std::uint64_t end = std::min(connection.get_next_sequence(), begin + kPageSequenceCount);
  OutboxRead read{connection_name, {begin, end}, kPageCharge, true, current_time};
  auto page = read_messages(read);
  // A tag is never listed as lost, since the error may pass.
  if (const std::uint64_t first = connection.find_live_sequence(begin);
      !page && is_inspection_ &&
      visit_messages(connection_name, {first, first + 1},
                     [](const auto& /*header*/, const auto& /*source*/) { return true; })) {
    read.sequences.end = first + 1;
    read.skips_unreadable_blocks = true;
    page = read_messages(read);
  }
  if (!page) {
    return page.error();
  }
  std::vector<OutboxEntry> entries;
  auto message = page->messages.begin();
  PayloadCodec codec;
  std::uint64_t saved_size = 0;
  for (std::uint64_t sequence = begin; sequence < page->end_sequence && saved_size < kPageCharge;
       ++sequence) {
    OutboxEntry entry{.id = connection.get_message_id(sequence)};
    const bool has_message = message != page->messages.end() && message->sequence == sequence;
    if (const auto found = outcomes.find(sequence); found != outcomes.end()) {
      describe_outcome(found->second, entry);
    } else if (const auto retained = page->retained_outcomes.find(sequence);
               retained != page->retained_outcomes.end() &&
               retained->second.outcome != Outcome::delivered) {
      // Only its verdict is sent again.
      describe_outcome(retained->second, entry);
    } else if (has_message) {
      saved_size += message->saved_size;
      describe_message(codec, *message, entry);
    } else if (connection.find_live_sequence(sequence) != sequence &&
               !replayed.contains(sequence)) {
      continue;
    }
    message += has_message ? 1 : 0;
    entries.push_back(std::move(entry));
  }
  return entries;
}

Status OutboxReader::visit_entries(const std::string& connection_name,
                                   const std::function<void(const OutboxEntry&)>& visit) {
  const ConnectionState& connection = state_.get_connection(connection_name);
  for (std::uint64_t sequence = 0;;) {
    const auto entries = read_entries(connection_name, sequence);
    if (!entries || entries->empty()) {
      return entries ? Status() : entries.error();
    }
    for (const OutboxEntry& entry : *entries) {
      if (!connection.get_retention().get_replayed_sequences().contains(entry.id.sequence) ||
          connection.get_outcomes().contains(entry.id.sequence)) {
        visit(entry);
      }
    }
    sequence = entries->back().id.sequence + 1;
  }
}

Result<std::vector<std::uint64_t>> OutboxReader::read_tags(const std::string& connection_name,
                                                           const IntervalSet& sequences) {
  std::vector<std::uint64_t> tags;
  const auto& outcomes = state_.get_connection(connection_name).get_outcomes();
  for (const Interval& range : sequences) {
    auto outcome = outcomes.lower_bound(range.begin);
    const auto add_outcomes_below = [&](std::uint64_t end) {
      for (; outcome != outcomes.end() && outcome->first < end; ++outcome) {
        tags.push_back(outcome->second.tag);
      }
    };
    const auto add_message = [&](const MessageHeader& header, const MessageSource& /*source*/) {
      add_outcomes_below(header.sequence);
      tags.push_back(header.tag);
      return true;
    };
    if (Status status = visit_messages(connection_name, range, add_message); !status) {
      return status.error();
    }
    add_outcomes_below(range.end);
  }
  return tags;
}

StoredBacklog OutboxReader::measure_backlog(const std::string& connection_name) {
  const ConnectionState& connection = state_.get_connection(connection_name);
  StoredBacklog backlog;
  bool has_message = false;
  const auto add_messages = [&](std::uint64_t size, std::uint64_t submit_time) {
    backlog.byte_count += size;
    backlog.first_submit_time =
        std::exchange(has_message, true) ? backlog.first_submit_time : submit_time;
    backlog.last_submit_time = std::max(backlog.last_submit_time, submit_time);
  };
  const auto add_header = [&](const MessageHeader& header, const MessageSource& /*source*/) {
    add_messages(header.size + header.saved_size, header.submit_time);
    return true;
  };
  for (const auto& [end, segment] : connection.get_segments()) {
    const bool needs_headers =
        !has_message || !segment.payload_size || !connection.are_all_live(segment.sequences);
    if (!needs_headers || !visit_messages(connection_name, segment.sequences, add_header)) {
      add_messages(segment.payload_size.value_or(segment.charge) + segment.saved_size,
                   segment.last_submit_time);
    }
  }
  for (const auto& [sequence, message] : connection.get_residents()) {
    add_messages(message.get_original_size(), message.submit_time);
  }
  return backlog;
}

void OutboxReader::close_connection_files(const std::string& connection_name) {
  open_segments_.erase(connection_name);
  close_retained_files(connection_name);
}

void OutboxReader::close_file(std::uint64_t id) {
  for (auto& [name, reader] : retained_readers_) {
    reader.close_file(id);
  }
  std::erase_if(open_segments_, [id](const auto& entry) { return entry.second.get_id() == id; });
}

}  // namespace pullwire
