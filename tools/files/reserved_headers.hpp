// The message headers that `send` adds for `receive`. See docs/command.md.
#pragma once

#include <optional>

#include "pullwire/types.hpp"

namespace pullwire::tool {

/// The file must not replace a different one, even with --overwrite.
inline constexpr const char* kKeepExistingHeader = "pullwire-keep-existing";

/// Whether the sender deletes a file once it is delivered.
enum class SourceRemoval : std::uint8_t {
  never = 0,
  requested = 1,
  /// A later run with --remove can adopt the file from the outbox.
  possible = 2,
};

/// What the last part of a file states about its source. Times are Unix nanoseconds.
struct SourceAttributes {
  std::int64_t modification_time = 0;
  /// No run can have sent this version of the file earlier.
  std::int64_t version_time = 0;
  /// The sender's clock when it made the header.
  std::int64_t send_time = 0;
  SourceRemoval removal = SourceRemoval::never;
};

/// The size of the result does not depend on `attributes`.
Header make_source_header(const SourceAttributes& attributes);
/// Returns nothing unless `headers` has a valid source header.
std::optional<SourceAttributes> parse_source_header(const std::vector<Header>& headers);
/// Returns `headers` without the reserved ones.
std::vector<Header> list_user_headers(std::vector<Header> headers);

}  // namespace pullwire::tool
