// The message headers that `send` adds for `receive`. See docs/contributors/file-transfer.md.
#pragma once

#include <optional>

#include "pullwire/types.hpp"

namespace pullwire::tool {

/// The file must not replace a different one, even with --overwrite.
inline constexpr const char* kKeepExistingHeader = "pullwire-keep-existing";

/// An earlier attempt may have been taken. An application that cannot flag the file refuses it.
inline constexpr const char* kRepeatHeader = "pullwire-repeat";
/// Makes an abort part a probe. The value is the name of an entry that the sender has created
/// beside the source; a receiver that has it beside its copy rejects the probe with `same_file`.
inline constexpr const char* kProbeHeader = "pullwire-probe";
/// The reply to a last part if the receiver has kept an existing file that may be the source.
inline constexpr const char* kExistingCopyReply = "pullwire: an identical file has this name";
/// The reply in the place of a program's output that is too long or has a NUL.
inline constexpr const char* kDroppedOutputReply =
    "pullwire: the reply was dropped; expected at most 1024 bytes and no NUL";

/// What the first and last parts of a file state about its source. Times are Unix nanoseconds.
struct SourceAttributes {
  std::int64_t modification_time = 0;
  /// No run can have sent this version of the file earlier.
  std::int64_t version_time = 0;
  /// The sender's clock when it made the header.
  std::int64_t send_time = 0;
  /// The result of `make_legacy_transfer_id`. Releases before 0.3.0 set none, and used it as the
  /// transfer identifier.
  std::optional<UniqueId> legacy_id;
};

/// Requires `attributes.legacy_id`. The size of the result does not depend on `attributes`.
Header make_source_header(const SourceAttributes& attributes);
/// Returns nothing unless `headers` has a valid source header.
std::optional<SourceAttributes> parse_source_header(const std::vector<Header>& headers);
/// Returns `headers` without the reserved ones.
std::vector<Header> list_user_headers(std::vector<Header> headers);

}  // namespace pullwire::tool
