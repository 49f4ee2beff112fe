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

/// Adds the copied fingerprints of the live messages from `first_sequence` on that `result` lacks.
void add_lost_fingerprints(const ConnectionState& connection, std::uint64_t first_sequence,
                           OutboxReadResult& result) {
  const std::uint64_t end_sequence = std::min(result.end_sequence, connection.get_next_sequence());
  auto message = result.messages.begin();
  for (std::uint64_t sequence = connection.find_live_sequence(first_sequence);
       sequence < end_sequence; sequence = connection.find_live_sequence(sequence + 1)) {
    if (message != result.messages.end() && message->sequence == sequence) {
      ++message;
    } else {
      result.fingerprints[sequence] = connection.get_copied_fingerprint(sequence);
    }
  }
}

}  // namespace

Status OutboxReader::visit_messages(const std::string& connection_name, SequenceRange sequences,
                                    const Visitor& visit, bool skips_unreadable_blocks) {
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
          !visit(*header, &segment)) {
        return {};
      }
    }
  }
  const auto& residents = connection.get_residents();
  for (auto entry = residents.lower_bound(sequences.begin);
       entry != residents.end() && entry->first < sequences.end; ++entry) {
    const auto size = static_cast<std::uint32_t>(entry->second.payload.bytes.size());
    if (!visit({.sequence = entry->first,
                .tag = entry->second.tag,
                .is_ordered = entry->second.is_ordered,
                .size = size,
                .expiry_time = entry->second.expiry_time,
                .fingerprint = entry->second.fingerprint,
                .submit_time = entry->second.submit_time,
                .saved_size = entry->second.saved_size},
               nullptr)) {
      break;
    }
  }
  return {};
}

Result<OutboxReadResult> OutboxReader::read_messages(const OutboxRead& read) {
  const ConnectionState& connection = state_.get_connection(read.connection_name);
  const auto& residents = connection.get_residents();
  OutboxReadResult result{.end_sequence = read.sequences.end};
  std::uint64_t total_charge = 0;
  Status read_status;
  const auto add_message = [&](const MessageHeader& header, const SegmentReader* segment) {
    Cancellation cancellation = connection.get_cancellation(header.sequence);
    if (cancellation == Cancellation::none && header.expiry_time != 0 &&
        header.expiry_time <= read.current_time) {
      cancellation = Cancellation::expired;
    }
    const std::uint64_t charge =
        get_message_charge(cancellation == Cancellation::none ? header.size : 0);
    total_charge += charge;
    if (total_charge > read.max_charge &&
        !(read.may_first_exceed_bound && result.messages.empty())) {
      result.end_sequence = header.sequence;
      result.next_charge = charge;
      result.next_submit_time = header.submit_time;
      return false;
    }
    if (cancellation != Cancellation::none) {
      result.messages.push_back({.sequence = header.sequence,
                                 .tag = header.tag,
                                 .is_ordered = header.is_ordered,
                                 .cancellation = cancellation,
                                 .fingerprint = header.fingerprint,
                                 .submit_time = header.submit_time,
                                 .omitted_size = header.size,
                                 .saved_size = header.saved_size});
      return true;
    }
    Result<StoredMessage> message =
        segment != nullptr ? segment->read_message(header) : residents.at(header.sequence);
    if (!message) {
      read_status = message.error();
      return false;
    }
    result.messages.push_back(std::move(*message));
    return true;
  };
  if (read.skips_unreadable_blocks) {
    open_segments_.erase(read.connection_name);
  }
  Status status = visit_messages(read.connection_name, read.sequences, add_message,
                                 read.skips_unreadable_blocks);
  for (const std::uint64_t sequence : read.fingerprint_sequences) {
    std::uint32_t& fingerprint = result.fingerprints[sequence];
    fingerprint = connection.get_copied_fingerprint(sequence);
    const auto copy_fingerprint = [&](const MessageHeader& header,
                                      const SegmentReader* /*segment*/) {
      fingerprint = header.fingerprint;
      return true;
    };
    status = status ? visit_messages(read.connection_name, {sequence, sequence + 1},
                                     copy_fingerprint, read.skips_unreadable_blocks)
                    : status;
  }
  status = status ? read_status : status;
  if (!status || read.skips_unreadable_blocks) {
    // The next attempt opens the file again, and so notices if it was truncated or replaced.
    open_segments_.erase(read.connection_name);
  }
  if (!status) {
    if (result.messages.empty()) {
      return status.error();
    }
    result = {.messages = std::move(result.messages)};
    result.end_sequence = result.messages.back().sequence + 1;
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
  const std::uint64_t begin =
      std::min({connection.find_live_sequence(first_sequence), connection.get_next_sequence(),
                first_outcome == outcomes.end() ? UINT64_MAX : first_outcome->first});
  const std::uint64_t end = std::min(connection.get_next_sequence(), begin + kPageSequenceCount);
  OutboxRead read{connection_name, {begin, end}, kPageCharge, true, current_time};
  auto page = read_messages(read);
  // A tag is never listed as lost, since the error may pass.
  if (const std::uint64_t first = connection.find_live_sequence(begin);
      !page && is_inspection_ &&
      visit_messages(connection_name, {first, first + 1},
                     [](const auto& /*header*/, const auto* /*segment*/) { return true; })) {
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
    if (const auto found = outcomes.find(sequence); found != outcomes.end()) {
      const StoredOutcome& outcome = found->second;
      entry.tag = outcome.tag;
      entry.pending = false;
      entry.outcome = outcome.outcome;
      entry.rejection_code = outcome.rejection_code;
      entry.rejection_reason = outcome.rejection_reason;
      entry.reply = outcome.reply;
      entry.cancellation = outcome.cancellation;
    } else if (message != page->messages.end() && message->sequence == sequence) {
      saved_size += message->saved_size;
      describe_message(codec, *message++, entry);
    } else if (connection.find_live_sequence(sequence) != sequence) {
      continue;
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

Status OutboxReader::visit_entries(const std::string& connection_name,
                                   const std::function<void(const OutboxEntry&)>& visit) {
  for (std::uint64_t sequence = 0;;) {
    const auto entries = read_entries(connection_name, sequence);
    if (!entries || entries->empty()) {
      return entries ? Status() : entries.error();
    }
    std::ranges::for_each(*entries, visit);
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
    const auto add_message = [&](const MessageHeader& header, const SegmentReader* /*segment*/) {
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
  const auto add_header = [&](const MessageHeader& header, const SegmentReader* /*segment*/) {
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

void OutboxReader::close_segment(std::uint64_t id) {
  std::erase_if(open_segments_, [id](const auto& entry) { return entry.second.get_id() == id; });
}

}  // namespace pullwire
