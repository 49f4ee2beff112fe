// The input is an audit block's body under a valid checksum, and then a whole segment and index.
// Each record that a scan yields is also found through the index.
#include "audit/audit_reader.hpp"
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "lab/fake_disk/fake_disk.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire;
  const ByteSpan input = std::as_bytes(std::span(data, size));
  const AuditBlock block{.body = {input.begin(), input.end()}};
  AuditSummary summary;
  AuditQuery query{"", 0};
  summary.spans = parse_audit_segment(block.encode_block(), [&](const AuditRecord& record) {
    summary.keys.push_back(hash_audit_key(record.sender_name, record.tag));
    query = {std::string(record.sender_name), record.tag};
  });
  const std::filesystem::path path = "/audit";
  lab::FakeDisk disk(1);
  disk.restore_snapshot({{path / format_audit_segment_name(0), block.encode_block()},
                         {path / format_audit_index_name(0), encode_audit_index(summary)},
                         {path / format_audit_segment_name(1), block.body},
                         {path / format_audit_index_name(1), block.body}});
  bool is_found = false;
  PW_CHECK(read_audit_log(**disk.open_directory(path, DirectoryAccess::read_only), query,
                          [&](const AuditRecord& /*record*/) { is_found = true; }));
  PW_CHECK(is_found || summary.keys.empty());
  return 0;
}
