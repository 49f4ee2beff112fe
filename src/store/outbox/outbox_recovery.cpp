#include "store/outbox/outbox_recovery.hpp"

#include <fmt/core.h>

#include <set>

#include "store/outbox/outbox_segment.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxDamageReportSize = 2048;

ByteSpan get_clipped_range(ByteSpan bytes, std::uint64_t offset, std::uint64_t size) {
  bytes = bytes.subspan(std::min<std::uint64_t>(offset, bytes.size()));
  return bytes.first(std::min<std::uint64_t>(size, bytes.size()));
}

std::vector<std::uint64_t> select_unknown_segments(const OutboxState& state,
                                                   std::vector<std::uint64_t> ids) {
  std::set<std::uint64_t> known_ids;
  for (const auto& [name, connection] : state.connections) {
    for (const auto& [end, segment] : connection.get_segments()) {
      known_ids.insert(segment.id);
    }
  }
  std::erase_if(ids, [&](std::uint64_t id) { return known_ids.contains(id); });
  return ids;
}

}  // namespace

Result<std::vector<std::uint64_t>> list_segments(Directory& directory) {
  const auto names = directory.list_files();
  if (!names) {
    return names.error();
  }
  std::vector<std::uint64_t> ids;
  for (const std::string& name : *names) {
    if (const std::optional<std::uint64_t> id = parse_segment_name(name)) {
      ids.push_back(*id);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

ReplayCallback OutboxRecovery::get_replay_callback() {
  return std::bind_front(&OutboxRecovery::replay_frame, this);
}

SalvageCallback OutboxRecovery::get_salvage_callback() {
  return std::bind_front(&OutboxRecovery::salvage_range, this);
}

bool OutboxRecovery::apply_records(ByteSpan records, ByteSpan payloads) {
  ByteReader reader(records);
  decode_outbox_records(reader, [&](const std::string& name, const DecodedRecord& decoded) {
    const auto apply_record = [&]<typename Record>(const Record& record) {
      if constexpr (std::is_same_v<Record, MessageHeader>) {
        const ByteSpan payload = get_clipped_range(payloads, record.payload_offset, record.size);
        state_.apply_record(name, verify_payload(record, copy_payload(payload)));
      } else if constexpr (!std::is_same_v<Record, StoredSnapshot> &&
                           !std::is_same_v<Record, StoredArbitraryTags>) {
        state_.apply_record(name, record);
      }
    };
    std::visit(apply_record, decoded);
    if (const auto* start = std::get_if<StreamStart>(&decoded)) {
      end_uncertain_range(name, start->first_sequence);
    }
  });
  return reader.is_valid() && reader.get_remaining() == 0;
}

void OutboxRecovery::mark_gap() {
  for (const auto& [name, connection] : state_.connections) {
    uncertain_begins_.try_emplace(name, connection.get_next_sequence());
  }
}

void OutboxRecovery::end_uncertain_range(const std::string& name, std::uint64_t end_sequence) {
  if (const auto begin = uncertain_begins_.extract(name)) {
    uncertain_sequences_[name].insert({begin.mapped(), end_sequence});
  }
}

bool OutboxRecovery::apply_block(const Block& block, ByteSpan bytes) {
  if (block.header.number > state_.commit_number + 1) {
    mark_gap();
  }
  state_.commit_number = block.header.number;
  return apply_records(block.records,
                       get_clipped_range(bytes, block.payload_offset, block.header.payload_size));
}

void OutboxRecovery::replay_frame(FrameKind kind, ByteReader& body) {
  if (kind == FrameKind::checkpoint) {
    *this = {};
    has_checkpoint_ = true;
  }
  const ByteSpan bytes = body.read_bytes(body.get_remaining());
  bool is_valid = true;
  if (!bytes.empty() && bytes.front() != kBlockMarker) {
    is_valid = apply_records(bytes, {});
  } else {
    for (std::uint64_t offset = 0; is_valid && offset < bytes.size();) {
      const std::optional<Block> block = parse_block(bytes, offset);
      is_valid = block && apply_block(*block, bytes);
      offset = block ? block->end_offset : offset;
    }
  }
  if (!is_valid) {
    body.mark_invalid();
  }
}

void OutboxRecovery::salvage_range(FrameKind kind, const UniqueId& log_id, ByteSpan bytes) {
  if (kind == FrameKind::checkpoint) {
    *this = {};
  }
  const std::vector<Block> blocks = find_blocks(bytes, log_id);
  if (blocks.empty() && !bytes.empty()) {
    mark_gap();
  }
  for (const Block& block : blocks) {
    // Blocks of earlier generations and of failed commits have no higher number.
    const bool is_state = block.header.kind == BlockKind::state && kind == FrameKind::checkpoint &&
                          &block == &blocks.front();
    if (is_state ||
        (block.header.kind == BlockKind::changes && block.header.number > state_.commit_number)) {
      has_checkpoint_ |= is_state;
      apply_block(block, bytes);
    }
  }
}

std::vector<std::uint64_t> OutboxRecovery::list_uncertain_segments() {
  std::vector<std::uint64_t> ids;
  for (const auto& [name, connection] : state_.connections) {
    for (const auto& [end, segment] : connection.get_segments()) {
      if (connection.get_message_id(segment.sequences.begin).stream_id == StreamId() ||
          uncertain_sequences_[name].find_first(segment.sequences)) {
        ids.push_back(segment.id);
      }
    }
  }
  return ids;
}

Status OutboxRecovery::apply_latest_snapshot(Directory& directory, const UniqueId& log_id,
                                             std::span<const std::uint64_t> ids) {
  StoredSnapshot snapshot;
  for (const std::uint64_t id : ids) {
    const auto segment = SegmentReader::open(directory, log_id, id);
    if (!segment) {
      return segment.error();
    }
    if (segment->get_snapshot().commit_number > snapshot.commit_number) {
      snapshot = segment->get_snapshot();
    }
  }
  if (snapshot.commit_number > state_.commit_number) {
    apply_block({.header = {.number = snapshot.commit_number}, .records = snapshot.records}, {});
    return {};
  }
  // Later commits have the positions, but only a connection's own commits have its attach state.
  std::map<std::string, std::vector<std::byte>> attach_states;
  ByteReader reader(snapshot.records);
  decode_outbox_records(reader, [&](const std::string& name, const DecodedRecord& record) {
    if (const auto* attach_state = std::get_if<StoredAttachState>(&record)) {
      attach_states[name] = attach_state->bytes;
    }
  });
  for (auto& [name, connection] : state_.connections) {
    if (!connection.has_attach_state()) {
      connection.apply_record(StoredAttachState{attach_states[name]});
    }
  }
  return {};
}

Status OutboxRecovery::adopt_segments(Directory& directory, const UniqueId& log_id,
                                      std::span<const std::uint64_t> ids) {
  for (const std::uint64_t id : ids) {
    const auto segment = SegmentReader::open(directory, log_id, id);
    if (!segment) {
      return segment.error();
    }
    if (!segment->get_headers().empty()) {
      ConnectionState& connection = state_.connections[segment->get_connection_name()];
      connection.adopt_segment(segment->describe_segment(), segment->get_streams());
      connection.apply_record(StoredSettlement{{0, segment->get_unfinished_sequence()}});
    }
  }
  return {};
}

Result<std::vector<std::uint64_t>> OutboxRecovery::finish_recovery(Directory& directory,
                                                                   const LogDescription& log,
                                                                   const StreamId& random_id) {
  const auto ids = list_segments(directory);
  if (!ids) {
    return ids.error();
  }
  if (!log.damage.empty()) {
    std::vector<std::uint64_t> adopted_ids = list_uncertain_segments();
    std::ranges::copy(select_unknown_segments(state_, *ids), std::back_inserter(adopted_ids));
    Status status = apply_latest_snapshot(directory, log.log_id, adopted_ids);
    if (status = status ? adopt_segments(directory, log.log_id, adopted_ids) : status; !status) {
      return status.error();
    }
  }
  std::string& report = state_.damage_report.text;
  for (const std::string& damage : log.damage) {
    report += (report.empty() ? "" : "; ") + damage;
  }
  if (log.may_be_cut) {
    report += fmt::format(
        "{}the journal of format version {} ends without its seal. After a crash or on a full "
        "disk, "
        "nothing is lost. If the file was cut or incompletely copied, it has lost the messages and "
        "outcomes that were stored last",
        report.empty() ? "" : "; ", log.format_version);
  }
  if (!log.damage.empty()) {
    // The checkpoint of the first generation is empty.
    has_checkpoint_ |= log.generation == 1;
    resolve_gaps(random_id);
  }
  report.resize(std::min(report.size(), kMaxDamageReportSize));
  std::vector<std::uint64_t> dead_ids;
  for (auto& [name, connection] : state_.connections) {
    connection.collect_garbage(dead_ids);
  }
  return select_unknown_segments(state_, *ids);
}

void OutboxRecovery::resolve_gaps(const StreamId& random_id) {
  for (auto& [name, connection] : state_.connections) {
    end_uncertain_range(name, connection.get_next_sequence());
    for (const Interval& sequences : uncertain_sequences_[name]) {
      // Each commit of a message states its stream, so these messages are lost.
      connection.discard_outcomes(sequences);
      connection.reopen_sequences(sequences);
    }
    connection.replace_lost_stream(random_id);
    connection.abandon_unknown_history(has_checkpoint_);
  }
}

}  // namespace pullwire
