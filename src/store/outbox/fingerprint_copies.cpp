#include "store/outbox/fingerprint_copies.hpp"

namespace pullwire {

void append_fingerprint(std::uint64_t sequence, std::uint32_t value,
                        std::vector<StoredFingerprints>& records) {
  if (value == 0) {
    return;
  }
  if (records.empty() || records.back().first_sequence + records.back().values.size() != sequence) {
    records.push_back({.first_sequence = sequence});
  }
  records.back().values.push_back(value);
}

void FingerprintCopies::set_value(std::uint64_t sequence, std::uint32_t value) {
  chunks_[sequence / kChunkSize][sequence % kChunkSize] = value;
}

std::uint32_t FingerprintCopies::get_value(std::uint64_t sequence) const {
  const auto chunk = chunks_.find(sequence / kChunkSize);
  return chunk == chunks_.end() ? 0 : chunk->second[sequence % kChunkSize];
}

void FingerprintCopies::erase_chunks(SequenceRange sequences,
                                     const std::function<bool(SequenceRange)>& is_needed) {
  for (auto chunk = chunks_.lower_bound(sequences.begin / kChunkSize);
       chunk != chunks_.end() && chunk->first * kChunkSize < sequences.end;) {
    const std::uint64_t begin = chunk->first * kChunkSize;
    chunk = is_needed({begin, begin + kChunkSize}) ? std::next(chunk) : chunks_.erase(chunk);
  }
}

void FingerprintCopies::encode_records(RecordEncoder& encoder) const {
  for (const auto& [index, values] : chunks_) {
    encoder.add_record(StoredFingerprints{index * kChunkSize, {values.begin(), values.end()}});
  }
}

std::uint64_t FingerprintCopies::estimate_encoded_size() const {
  // The type, the first sequence and the count.
  constexpr std::uint64_t kRecordHeaderSize = 12;
  return chunks_.size() * (kRecordHeaderSize + sizeof(Chunk));
}

}  // namespace pullwire
