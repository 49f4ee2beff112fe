// The codecs of the audit log's segment and index files. See docs/contributors/storage-formats.md.
#pragma once

#include "pullwire/audit.hpp"
#include "store/log/file_system.hpp"

namespace pullwire {

inline constexpr std::size_t kMaxAuditBlockSize = 32_KiB;
inline constexpr std::uint64_t kMaxAuditSegmentSize = 16_MiB;

/// The blocks `[begin_number, end_number)`, which cover the records that ended between two times.
struct AuditSpan {
  std::uint64_t begin_number = 0;
  std::uint64_t end_number = 0;
  SystemTime begin_time;
  SystemTime end_time;
  std::uint64_t flags = 0;

  static constexpr std::uint64_t kOpens = 1;
  static constexpr std::uint64_t kCloses = 2;
  static constexpr std::uint64_t kOverflowed = 4;
};

struct AuditBlock {
  AuditSpan span;
  std::vector<std::byte> body;
  /// `hash_audit_key` of each record.
  std::vector<std::uint64_t> keys;

  bool is_full() const;
  void add_record(const AuditRecord& record);
  std::vector<std::byte> encode_block() const;
};

/// The content of a segment's index.
struct AuditSummary {
  std::vector<AuditSpan> spans;
  std::vector<std::uint64_t> keys;
};

std::uint64_t hash_audit_key(std::string_view sender_name, std::uint64_t tag);
/// Extends the last of `spans` instead, if `span` continues it and neither has a flag.
void append_audit_span(std::vector<AuditSpan>& spans, const AuditSpan& span);
/// Skips damaged blocks.
std::vector<AuditSpan> parse_audit_segment(ByteSpan bytes, const AuditVisitor& visit);

std::vector<std::byte> encode_audit_index(const AuditSummary& summary);
/// Returns the segment's spans if `index` is intact and shows that no record has `key`.
std::optional<std::vector<AuditSpan>> read_spans_unless_indexed(File& index, std::uint64_t key);

}  // namespace pullwire
