// `pullwire inspect` for an audit log.
#pragma once

#include "common/output.hpp"
#include "pullwire/audit.hpp"

namespace pullwire::tool {

/// Prints the records that match `query`, if there is one, and then the log's gaps.
/// Returns false if `directory` holds no audit log.
bool print_audit_log(const std::filesystem::path& directory, const std::optional<AuditQuery>& query,
                     const Output& output);

}  // namespace pullwire::tool
