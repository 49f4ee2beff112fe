// Finds records and gaps in the files of an audit log.
#pragma once

#include "audit/audit_format.hpp"

namespace pullwire {

std::string format_audit_segment_name(std::uint64_t number);
std::string format_audit_index_name(std::uint64_t number);
/// Returns the segments' numbers in ascending order.
Result<std::vector<std::uint64_t>> list_audit_segments(Directory& directory);
/// A segment that does not exist has no spans.
Result<std::vector<AuditSpan>> read_audit_segment(Directory& directory, std::uint64_t number,
                                                  const AuditVisitor& visit);
Result<std::vector<AuditGap>> read_audit_log(Directory& directory, const AuditQuery& query,
                                             const AuditVisitor& visit);

}  // namespace pullwire
