// The statements that find and end stalled transactions in PostgreSQL.
#pragma once

#include "sql_activity.hpp"

namespace pullwire::postgres {

/// Behind a pooler, each transaction of a connection may run in another server process. A shared
/// advisory lock names the transaction itself, needs no round trip, and is visible to every role.
inline constexpr const char* kMarkTransaction = "SELECT pg_advisory_xact_lock_shared($1)";

static_assert(sql::kMarkerPrefix == 1799 && sql::kMarkerStoreBits == 20);
#define PULLWIRE_WITH_MARKERS                                                          \
  "WITH markers AS MATERIALIZED ("                                                     \
  "  SELECT pid, classid, (classid::int8 << 32) | objid::int8 AS marker FROM pg_locks" \
  "  WHERE locktype = 'advisory' AND objsubid = 1 AND mode = 'ShareLock'"              \
  "    AND classid::int8 >> 20 = 1799)"

/// Reading pg_locks stops the server's lock manager, so the statement first looks for a stalled
/// transaction. If the statement itself was delayed, its waiter may now wait for something else.
/// The function alone would end any transaction after 20 timeouts. One that keeps starting
/// statements gets 150, because its retry would be as slow, and would cause the next takeover.
inline constexpr const char* kTerminateBlockers = PULLWIRE_WITH_MARKERS R"(,
  writers AS MATERIALIZED (
    SELECT pid,
           CASE WHEN (xact_start <= clock_timestamp()) IS NOT TRUE THEN $3 = 1
                ELSE now() - xact_start >= $2 * interval '150 ms' OR
                     now() - coalesce(query_start, xact_start) >= $2 * interval '20 ms' OR
                     wait_event_type = 'Client' AND now() - state_change >= $2 * interval '1 ms'
           END AS is_stalled
    FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL)
  SELECT pullwire_terminate_blockers(
           waiter.pid, $2 * interval '1 ms', $3 = 1,
           ARRAY(SELECT pid FROM markers WHERE marker = ANY($4::text::int8[])
                 UNION ALL SELECT pid FROM writers WHERE is_stalled IS NOT TRUE),
           CASE WHEN $5::text IS NOT NULL THEN
             ARRAY(SELECT pid FROM markers
                   WHERE marker = ANY($5::text::int8[]) OR classid <> waiter.classid) END,
           $6)
  FROM markers AS waiter
  WHERE marker = $1 AND clock_timestamp() < now() + interval '1 s'
    AND EXISTS (SELECT FROM writers WHERE is_stalled))";

inline constexpr const char* kTerminateReplicaWaits = PULLWIRE_WITH_MARKERS R"(
  SELECT pg_terminate_backend(pid) FROM markers JOIN pg_stat_activity USING (pid)
  WHERE marker = ANY($1::text::int8[]) AND usename = session_user AND wait_event = 'SyncRep'
    AND now() - xact_start >= $2 * interval '1 ms')";

#undef PULLWIRE_WITH_MARKERS

}  // namespace pullwire::postgres
