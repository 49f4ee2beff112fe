// The operator's part of a `promote_replica` event with retention.
#pragma once

#include "lab/load/launch.hpp"

namespace pullwire::lab {

/// As `pullwire store promote --replay` with `connection_string`.
Status promote_with_replay(const std::string& connection_string);

/// Polls the fleet list until every gateway's replay is complete, or the drain timeout has passed.
/// That timeout is no error: the checker reports the rows that the ledger then lacks.
Status wait_for_replays(const CommonLaunch& launch);

}  // namespace pullwire::lab
