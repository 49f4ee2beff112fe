#include "store/receipt_table.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// The values are stored and must not change.
enum class RecordType : std::uint8_t {
  receipt = 1,
  /// Deletes the receipts of one stream that end at or below a sequence.
  erasure = 2,
};

std::uint64_t estimate_size(const Receipt& receipt) {
  constexpr std::uint64_t kRecordOverhead = 40;
  return kRecordOverhead + receipt.sender_name.size() + receipt.rejection_reason.size();
}

void encode_receipt(const Receipt& receipt, FrameBody& body) {
  body.write_fixed(RecordType::receipt);
  body.write_string(receipt.sender_name);
  body.write_fixed(receipt.stream_id);
  body.write_varint(receipt.stream_index);
  body.write_varint(receipt.sequences.begin);
  body.write_varint(receipt.sequences.end);
  body.write_fixed(receipt.verdict);
  body.write_optional(receipt.tag);
  body.write_varint(receipt.rejection_code);
  body.write_string(receipt.rejection_reason);
}

Receipt decode_receipt(ByteReader& body) {
  return {.sender_name = std::string(body.read_string(SIZE_MAX)),
          .stream_id = body.read_fixed<StreamId>(),
          .stream_index = body.read_varint(),
          .sequences = {body.read_varint(), body.read_varint()},
          .verdict = static_cast<Verdict>(body.read_varint(static_cast<int>(Verdict::forgotten))),
          .tag = read_optional(body),
          .rejection_code = static_cast<std::uint32_t>(body.read_varint(UINT32_MAX)),
          .rejection_reason = std::string(body.read_string(SIZE_MAX))};
}

}  // namespace

void encode_receipt_changes(const ReceiptChanges& changes, FrameBody& body) {
  for (const Receipt& receipt : changes.receipts) {
    encode_receipt(receipt, body);
  }
  for (const ReceiptCompaction& compaction : changes.compactions) {
    body.write_fixed(RecordType::erasure);
    body.write_string(compaction.sender_name);
    body.write_fixed(compaction.stream_id);
    body.write_varint(compaction.below);
    for (const Receipt& receipt : compaction.summary) {
      encode_receipt(receipt, body);
    }
  }
}

void ReceiptTable::apply_changes(const ReceiptChanges& changes) {
  for (const Receipt& receipt : changes.receipts) {
    insert_receipt(receipt);
  }
  for (const ReceiptCompaction& compaction : changes.compactions) {
    erase_receipts(compaction.sender_name, compaction.stream_id, compaction.below);
    for (const Receipt& receipt : compaction.summary) {
      insert_receipt(receipt);
    }
  }
}

void ReceiptTable::replay_frame(FrameKind kind, ByteReader& body) {
  if (kind == FrameKind::checkpoint) {
    *this = {};
  }
  while (body.get_remaining() > 0) {
    const auto type = body.read_fixed<RecordType>();
    if (type == RecordType::receipt) {
      insert_receipt(decode_receipt(body));
    } else if (type == RecordType::erasure) {
      const std::string sender_name(body.read_string(SIZE_MAX));
      const auto stream_id = body.read_fixed<StreamId>();
      erase_receipts(sender_name, stream_id, body.read_varint());
    } else {
      body.mark_invalid();
    }
  }
}

void ReceiptTable::encode_state(FrameBody& body) const {
  for (const auto& [name, entries] : senders_) {
    for (const Receipt& receipt : find_receipts(name)) {
      encode_receipt(receipt, body);
    }
  }
}

std::vector<Receipt> ReceiptTable::find_receipts(const std::string& sender_name) const {
  std::vector<Receipt> receipts;
  if (const auto sender = senders_.find(sender_name); sender != senders_.end()) {
    for (const auto& [key, receipt] : sender->second.sorted) {
      receipts.push_back(receipt);
    }
    std::ranges::copy(sender->second.appended, std::back_inserter(receipts));
    // Of receipts with one key, the first holds.
    std::ranges::stable_sort(receipts, {}, get_key);
    receipts.erase(std::ranges::unique(receipts, {}, get_key).begin(), receipts.end());
  }
  return receipts;
}

std::map<std::string, std::vector<Receipt>> ReceiptTable::export_senders() const {
  std::map<std::string, std::vector<Receipt>> senders;
  for (const auto& [name, receipts] : senders_) {
    senders[name] = find_receipts(name);
  }
  return senders;
}

ReceiptTable::Key ReceiptTable::get_key(const Receipt& receipt) {
  return {receipt.stream_id, receipt.sequences.begin, receipt.sequences.end};
}

void ReceiptTable::insert_receipt(const Receipt& receipt) {
  senders_[receipt.sender_name].appended.push_back(receipt);
  encoded_size_ += estimate_size(receipt);
}

void ReceiptTable::erase_receipts(const std::string& sender_name, const StreamId& stream_id,
                                  std::uint64_t below) {
  auto& [receipts, appended] = senders_[sender_name];
  for (const Receipt& receipt : appended) {
    if ((receipt.stream_id == stream_id && receipt.sequences.end <= below) ||
        !receipts.try_emplace(get_key(receipt), receipt).second) {
      encoded_size_ -= estimate_size(receipt);
    }
  }
  appended.clear();
  const auto end = receipts.upper_bound({stream_id, below, UINT64_MAX});
  for (auto entry = receipts.lower_bound({stream_id, 0, 0}); entry != end;) {
    if (entry->second.sequences.end <= below) {
      encoded_size_ -= estimate_size(entry->second);
      entry = receipts.erase(entry);
    } else {
      ++entry;
    }
  }
}

}  // namespace pullwire
