#include "store/receipts/legacy_receipts.hpp"

#include <algorithm>
#include <iterator>
#include <sstream>

namespace pullwire {
namespace {

/// Bytes 8 to 11 of every id that this release draws.
constexpr std::array<std::uint8_t, 4> kStreamIdMarker{0x70, 0x77, 0x75, 0x00};
constexpr std::size_t kMarkerOffset = 8;

/// Returns the start time in a legacy id, in units of 10 ms since 1970, or 0 if it has none.
std::uint64_t get_legacy_start_tick(const StreamId& id) {
  constexpr std::uint64_t kTickMarker = 0x707774;
  constexpr unsigned kTickBitCount = 40;
  std::uint64_t suffix = 0;
  for (const std::uint8_t byte : std::span(id.bytes).subspan(kMarkerOffset)) {
    suffix = (suffix << 8U) | byte;
  }
  return suffix >> kTickBitCount == kTickMarker ? suffix - (kTickMarker << kTickBitCount) : 0;
}

struct LegacySender {
  /// The ends of the receipts under the reserved ids, by their last byte: the horizon's sequence,
  /// stream index and start tick.
  std::array<std::uint64_t, 3> horizon{};
  std::map<StreamId, std::vector<const LegacyReceipt*>> streams;
};

bool is_reserved_id(const StreamId& id) {
  return std::ranges::count(std::span(id.bytes).first<15>(), 0xff) == 15;
}

/// Returns the sequence from which `receipts` show that none of the stream's was evicted.
std::uint64_t find_trusted_sequence(const StreamId& stream_id,
                                    std::span<const LegacyReceipt* const> receipts,
                                    std::uint64_t horizon_index) {
  IntervalSet verdicts;
  for (const LegacyReceipt* receipt : receipts) {
    if (receipt->verdict != Verdict::forgotten) {
      verdicts.insert(receipt->sequences);
    }
  }
  // A renewal has an empty range. It is void if the horizon has passed its index, or if a verdict
  // that its reason names is missing.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> renewal;
  for (const LegacyReceipt* receipt : receipts) {
    if (receipt->sequences.end == 0) {
      std::istringstream witnesses(receipt->rejection_reason);
      const bool is_valid =
          std::all_of(std::istream_iterator<std::uint64_t>(witnesses), {},
                      [&](std::uint64_t witness) { return verdicts.contains(witness); });
      renewal = std::max(renewal, {{receipt->stream_index,
                                    is_valid ? receipt->tag.value_or(kMaxCounter) : kMaxCounter}});
    }
  }
  if (renewal) {
    return renewal->first < horizon_index ? kMaxCounter : renewal->second;
  }
  // The releases that drew ids without a start time wrote no renewals.
  return get_legacy_start_tick(stream_id) == 0 && !verdicts.empty() ? verdicts.front().begin
                                                                    : kMaxCounter;
}

/// Returns the stream's index.
std::uint64_t fold_receipts(std::span<const LegacyReceipt* const> receipts,
                            StreamReceipts& folded) {
  std::uint64_t index = 0;
  const auto withdrawn_sequence = folded.withdrawn_sequence;
  // Where receipts overlap, the verdict that comes first here holds.
  for (const Verdict verdict : {Verdict::rejected, Verdict::forgotten, Verdict::consumed}) {
    for (const LegacyReceipt* receipt : receipts) {
      const auto [begin, end] = receipt->sequences;
      if (receipt->verdict == verdict && begin < end) {
        const bool is_valid = verdict != Verdict::rejected || end == begin + 1;
        folded.add_run({receipt->sequences, is_valid ? verdict : Verdict::forgotten,
                        receipt->rejection_code, receipt->rejection_reason});
        index = std::max(index, receipt->stream_index);
      }
    }
  }
  // Those releases could not withdraw a message, but this one may have since an earlier import.
  folded.withdrawn_sequence = withdrawn_sequence;
  std::map<std::uint64_t, std::uint64_t> tags;
  for (const LegacyReceipt* receipt : receipts) {
    if (receipt->tag && receipt->sequences.begin < receipt->sequences.end) {
      tags[receipt->sequences.end - 1] = *receipt->tag;
      folded.max_tag = std::max(folded.max_tag, receipt->tag);
    }
  }
  for (const auto& [sequence, tag] : tags) {
    folded.add_tag(sequence, tag);
  }
  folded.trim_tags();
  return index;
}

void migrate_sender(RowCache& cache, const std::string& name, const LegacySender& sender) {
  const auto [end_sequence, end_index, start_tick] = sender.horizon;
  if (end_sequence != 0) {
    cache.request_row(make_sender_key(RowKind::horizon, name)).change_content<HorizonRow>() = {
        end_sequence, start_tick};
  }
  for (const auto& [stream_id, receipts] : sender.streams) {
    CachedRow& cached = cache.request_row(make_stream_key(stream_id));
    const bool is_new = cached.find_content<StreamRow>() == nullptr;
    auto& row = cached.change_content<StreamRow>();
    const std::uint64_t trusted_sequence = find_trusted_sequence(stream_id, receipts, end_index);
    row.trusted_sequence = std::max(trusted_sequence, is_new ? 0 : row.trusted_sequence);
    row.sender_name = is_new || row.sender_name == name ? name : "";
    const bool has_index_row = row.receipts.settled_end != 0;
    const std::uint64_t index = fold_receipts(receipts, row.receipts) + 1;
    if (!has_index_row) {
      row.index = index;
    }
    if (!has_index_row && row.receipts.settled_end != 0) {
      cache.create_row(make_index_key({name}, index, stream_id), IndexRow());
    }
  }
}

}  // namespace

Status migrate_receipts(RowCache& cache, std::span<const LegacyReceipt> receipts) {
  std::map<std::string, LegacySender> senders;
  for (const LegacyReceipt& receipt : receipts) {
    LegacySender& sender = senders[receipt.sender_name];
    const std::size_t field = receipt.stream_id.bytes.back();
    if (!is_reserved_id(receipt.stream_id)) {
      sender.streams[receipt.stream_id].push_back(&receipt);
      cache.request_row(make_stream_key(receipt.stream_id));
    } else if (field < sender.horizon.size()) {
      sender.horizon[field] = std::max(sender.horizon[field], receipt.sequences.end);
      cache.request_row(make_sender_key(RowKind::horizon, receipt.sender_name));
    }
  }
  if (Status status = cache.load_rows(); !status) {
    return status;
  }
  for (const auto& [name, sender] : senders) {
    migrate_sender(cache, name, sender);
  }
  return {};
}

Status import_legacy_receipts(ReceiptStore& store, std::span<const LegacyReceipt> receipts) {
  return run_transaction(store, TransactionKind::write,
                         [&](ReceiptTransaction& /*transaction*/, RowCache& cache) {
                           return migrate_receipts(cache, receipts);
                         });
}

std::uint64_t find_evicted_end(const HorizonRow& horizon, const StreamId& stream_id,
                               const StreamRow& row) {
  return is_legacy_stream_id(stream_id) && get_legacy_start_tick(stream_id) <= horizon.start_tick
             ? std::min(horizon.end_sequence, row.trusted_sequence)
             : 0;
}

bool is_legacy_stream_id(const StreamId& stream_id) {
  return !std::ranges::equal(
      std::span(stream_id.bytes).subspan(kMarkerOffset, kStreamIdMarker.size()), kStreamIdMarker);
}

}  // namespace pullwire
