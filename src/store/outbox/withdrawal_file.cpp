#include "store/outbox/withdrawal_file.hpp"

#include "store/log/unreadable_blocks.hpp"
#include "store/outbox/outbox_reader.hpp"

namespace pullwire {
namespace {

Result<std::vector<Withdrawal>> read_withdrawals(Directory& directory, const UniqueId& log_id) {
  std::vector<Withdrawal> withdrawals;
  const auto file = directory.open_file(kWithdrawalFileName);
  if (file && *file == nullptr) {
    return withdrawals;
  }
  const Result<std::uint64_t> size = file ? (*file)->get_size() : file.error();
  std::vector<std::byte> bytes(size ? *size : 0);
  std::set<std::uint64_t> block_indexes;
  const Status status =
      size ? read_available_blocks(**file, 0, bytes, block_indexes) : size.error();
  std::optional<Block> block = parse_block(bytes, 0);
  // The records have a second copy.
  if (const std::vector<Block> blocks = find_blocks(bytes, log_id); !block && !blocks.empty()) {
    block = blocks.front();
  }
  if (!status && !block) {
    return status.error();
  }
  ByteReader records(block && block->header.log_id == log_id ? block->records : ByteSpan());
  Withdrawal next;
  decode_outbox_records(records, [&](const std::string& name, const DecodedRecord& record) {
    if (const auto* start = std::get_if<StreamStart>(&record)) {
      next = {.connection_name = name,
              .first_unstored_id = {start->stream_id, start->first_sequence}};
    } else if (const auto* cancellation = std::get_if<StoredCancellation>(&record)) {
      next.sequences.insert(cancellation->sequences);
    } else if (const auto* passed_tag = std::get_if<StoredPassedTag>(&record)) {
      next.passed_tag = passed_tag->tag;
    } else if (const auto* last_tag = std::get_if<StoredLastTag>(&record)) {
      next.last_stored_tag = last_tag->tag;
      withdrawals.push_back(next);
    } else if (std::holds_alternative<StoredArbitraryTags>(record)) {
      for (Withdrawal& withdrawal : withdrawals) {
        withdrawal.keeps_higher_tag = false;
      }
    }
  });
  return withdrawals;
}

}  // namespace

Status write_withdrawal_file(Directory& directory, const UniqueId& log_id,
                             std::span<const Withdrawal> withdrawals) {
  RecordEncoder encoder;
  for (const Withdrawal& withdrawal : withdrawals) {
    const MessageId& id = withdrawal.first_unstored_id;
    encoder.set_connection(withdrawal.connection_name);
    encoder.add_record(StreamStart{id.stream_id, id.sequence});
    for (const Interval& sequences : withdrawal.sequences) {
      encoder.add_record(StoredCancellation{sequences});
    }
    if (withdrawal.passed_tag) {
      encoder.add_record(StoredPassedTag{withdrawal.passed_tag});
    }
    encoder.add_record(StoredLastTag{withdrawal.last_stored_tag});
  }
  if (!std::ranges::all_of(withdrawals, &Withdrawal::keeps_higher_tag)) {
    encoder.add_record(StoredArbitraryTags());
  }
  FrameBody block;
  write_block(BlockKind::changes, log_id, 0, encoder, block);
  std::vector<ByteSpan> pieces;
  block.append_pieces(pieces);
  // `create_file` would empty the file before the write.
  auto file = directory.open_file(kWithdrawalFileName);
  if (file && *file == nullptr) {
    file = directory.create_file(kWithdrawalFileName);
  }
  return file ? (*file)->write_bytes(0, pieces) : file.error();
}

Result<std::vector<OutboxRecord>> read_withdrawal_file(Directory& directory, const UniqueId& log_id,
                                                       const OutboxState& state) {
  const auto withdrawals = read_withdrawals(directory, log_id);
  if (!withdrawals) {
    return withdrawals.error();
  }
  std::vector<OutboxRecord> records;
  std::vector<OutboxRecord> passed_tags;
  for (const auto& [name, first_id, sequences, last_stored_tag, keeps_higher_tag, passed_tag] :
       *withdrawals) {
    const ConnectionState& connection = state.get_connection(name);
    if (passed_tag && connection.get_last_stored_tag() &&
        *passed_tag < connection.export_connection().passed_tag.value_or(UINT64_MAX)) {
      passed_tags.push_back({name, StoredPassedTag{passed_tag}});
    }
    // If the commit was lost, a later start may have used these sequences.
    const auto& streams = connection.get_streams();
    const auto stream = std::ranges::find(streams, first_id.stream_id, &StreamStart::stream_id);
    if (stream == streams.end() || std::next(stream) != streams.end()) {
      continue;
    }
    const IntervalSet pending = connection.export_connection().pending_messages;
    const IntervalSet remaining = pending.subtract(sequences);
    if (remaining == pending) {
      continue;
    }
    for (const Interval& range : pending.subtract(remaining)) {
      records.push_back({name, StoredCancellation{range}});
    }
    const auto tags = OutboxReader(state, directory, log_id)
                          .read_tags(name, remaining.intersect({first_id.sequence, UINT64_MAX}));
    if (!tags) {
      return tags.error();
    }
    StoredLastTag last_tag{last_stored_tag};
    for (const std::uint64_t tag : *tags) {
      last_tag.tag = std::max(tag, keeps_higher_tag ? last_tag.tag.value_or(0) : 0);
    }
    records.push_back({name, last_tag});
  }
  // Without a message to withdraw, the journal is as recent as the file, or lacks that commit.
  if (!records.empty()) {
    std::ranges::move(passed_tags, std::back_inserter(records));
  }
  return records;
}

}  // namespace pullwire
