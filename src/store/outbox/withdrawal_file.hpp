// The messages that were withdrawn while their commit was in doubt. The journal cannot say so until
// that commit ends. The file is not synced: it outlasts the process, but not a power loss.
#pragma once

#include "store/outbox/outbox_state.hpp"

namespace pullwire {

inline constexpr const char* kWithdrawalFileName = "outbox.withdrawn";

/// Replaces the contents of the file.
Status write_withdrawal_file(Directory& directory, const UniqueId& log_id,
                             std::span<const Withdrawal> withdrawals);

/// Returns the records that cancel those of the file's messages that `state` has as pending.
Result<std::vector<OutboxRecord>> read_withdrawal_file(Directory& directory, const UniqueId& log_id,
                                                       const OutboxState& state);

}  // namespace pullwire
