// Encoded receipt rows in memory.
#pragma once

#include <map>

#include "pullwire/receipts.hpp"

namespace pullwire {

struct VersionedValue {
  std::uint64_t version = 0;
  std::string value;
  bool operator==(const VersionedValue&) const = default;
};
/// By key.
using RowMap = std::map<std::string, VersionedValue, std::less<>>;

/// Returns the error of a write that does not replace the version before its own.
inline Error make_version_conflict(const StoredRow& row, std::uint64_t stored_version) {
  return {ErrorCode::storage, "version " + std::to_string(row.version) +
                                  " of a receipt row cannot replace version " +
                                  std::to_string(stored_version)};
}

}  // namespace pullwire
