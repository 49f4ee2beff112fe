// The tables and functions of a PostgreSQL receipt store. journal/sql-rows.md gives the reasons.
#pragma once

#include <array>

#include "postgres_location.hpp"
#include "postgres_restore.hpp"

namespace pullwire::postgres {

// The functions keep their plans, and these settings, out of the application's statements. A plan
// that scans a small table would get slower with every write while a backup holds a snapshot.
#define PULLWIRE_FUNCTION_SETTINGS                                                       \
  " LANGUAGE plpgsql SET enable_seqscan = off SET enable_bitmapscan = off SET jit = off" \
  " SET enable_hashjoin = off SET enable_mergejoin = off"                                \
  " SET plan_cache_mode = force_generic_plan"

// A restart or a failover changes the start time. A restore changes the table's path, which has the
// numbers of its database and its file. A dump that is loaded into these tables adds a row to
// pullwire_store.
#define PULLWIRE_INCARNATION                                                         \
  " hashtextextended(encode(timestamptz_send(pg_postmaster_start_time()), 'hex') ||" \
  "                  pg_relation_filepath('pullwire_rows'),"                         \
  "                  (SELECT count(*) - 1 FROM pullwire_store)) "

/// The version is in the primary key, and each lookup asks for the highest, so that it visits one
/// tuple however many old ones a snapshot keeps. That index cannot make a key unique, so
/// pullwire_keys does.
inline constexpr std::array kCreateTables{
    kRefuseRunningRestore,
    R"(CREATE TABLE IF NOT EXISTS pullwire_rows (
         key BYTEA NOT NULL, version BIGINT NOT NULL, value BYTEA NOT NULL,
         PRIMARY KEY (key, version)))",
    "CREATE TABLE IF NOT EXISTS pullwire_keys (key BYTEA PRIMARY KEY)", kCompleteNewStore,
    // Compressing the entries of a receipt log would gain nothing.
    "ALTER TABLE pullwire_rows SET (toast_tuple_target = 8160)",
    // Release 0.2.0 refuses these versions when it connects. If it is running, it can neither
    // attach nor write without that function.
    "UPDATE pullwire_store SET schema_version = schema_version + 2 WHERE schema_version <= 2",
    "DROP FUNCTION IF EXISTS pullwire_lock_rows", kCreateRecordLocation, kCreateVerifyLocation,
    R"(CREATE OR REPLACE FUNCTION pullwire_lock_latest_rows(keys BYTEA[]) RETURNS void AS $$ BEGIN
         PERFORM FROM unnest(keys) AS k, LATERAL (
           SELECT FROM pullwire_rows WHERE key = k
           ORDER BY version DESC LIMIT 1 FOR NO KEY UPDATE) AS r;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    R"(CREATE OR REPLACE FUNCTION pullwire_read_rows(keys BYTEA[])
       RETURNS TABLE (row_key BYTEA, row_version BIGINT, row_value BYTEA) AS $$ BEGIN
         RETURN QUERY
           SELECT r.* FROM unnest(keys) AS k, LATERAL (
             SELECT * FROM pullwire_rows WHERE key = k ORDER BY version DESC LIMIT 1) AS r
           UNION ALL
           SELECT '', )" PULLWIRE_INCARNATION R"(, '';
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    R"(CREATE OR REPLACE FUNCTION pullwire_list_rows(
         indexes BIGINT[], begin_keys BYTEA[], end_keys BYTEA[], limits BIGINT[])
       RETURNS TABLE (row_key BYTEA, row_version BIGINT, row_value BYTEA, range_index BIGINT)
       AS $$ BEGIN
         RETURN QUERY
           SELECT r.*, q.i FROM unnest(indexes, begin_keys, end_keys, limits) AS q(i, b, e, n),
           LATERAL (SELECT key FROM pullwire_keys WHERE key >= q.b AND key < q.e
                    ORDER BY key LIMIT q.n) AS k,
           LATERAL (SELECT * FROM pullwire_rows WHERE key = k.key
                    ORDER BY version DESC LIMIT 1) AS r
           ORDER BY q.i, r.key;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    // The limits make the planner expect one key. For its default of 10 it would scan the whole
    // index, with all old versions, while the table has fewer live rows than that.
    R"(CREATE OR REPLACE FUNCTION pullwire_replace_rows(
         keys BYTEA[], versions BIGINT[], new_values BYTEA[]) RETURNS void AS $$
       DECLARE changed_count BIGINT;
       BEGIN
         IF new_values[1] <> '' THEN
           UPDATE pullwire_rows SET version = n.v, value = n.new_value
           FROM (SELECT * FROM unnest(keys, versions, new_values) LIMIT cardinality(keys))
                AS n(k, v, new_value)
           WHERE key = n.k AND version = n.v - 1;
         ELSE
           DELETE FROM pullwire_keys WHERE key = ANY(keys);
           DELETE FROM pullwire_rows
           USING (SELECT * FROM unnest(keys, versions) LIMIT cardinality(keys)) AS n(k, v)
           WHERE key = n.k AND version = n.v - 1;
         END IF;
         GET DIAGNOSTICS changed_count = ROW_COUNT;
         IF changed_count <> cardinality(keys) THEN
           RAISE serialization_failure USING MESSAGE = 'a row of pullwire_rows has another version';
         END IF;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    // ON CONFLICT finds the previous entry without a plan, a snapshot or a predicate lock.
    R"(CREATE OR REPLACE FUNCTION pullwire_append_entry(
         log_key BYTEA, entry_index BIGINT, entry BYTEA, incarnation BIGINT)
       RETURNS void AS $$ BEGIN
         INSERT INTO pullwire_rows VALUES (log_key, entry_index, entry) ON CONFLICT DO NOTHING;
         IF NOT FOUND THEN
           RAISE serialization_failure USING MESSAGE =
             'a connection of this pullwire worker has changed; the worker repeats its batch';
         END IF;
         INSERT INTO pullwire_rows AS r SELECT log_key, entry_index - 1, '' WHERE entry_index > 0
         ON CONFLICT (key, version) DO UPDATE SET value = '' WHERE substr(r.value, 1, 1) <> 'c';
         IF FOUND OR incarnation <> )" PULLWIRE_INCARNATION R"( THEN
           RAISE serialization_failure USING MESSAGE = 'a receipt log was retired or rolled back';
         END IF;
       END $$ LANGUAGE plpgsql)",
    // A fold or a retirement may have deleted the last entry and its successors meanwhile.
    R"(CREATE OR REPLACE FUNCTION pullwire_append_at_end(log_key BYTEA, entry BYTEA)
       RETURNS void AS $$ DECLARE last_index BIGINT; BEGIN
         LOOP
           SELECT version INTO last_index FROM pullwire_rows WHERE key = log_key
           ORDER BY version DESC LIMIT 1;
           EXIT WHEN NOT FOUND;
           INSERT INTO pullwire_rows VALUES (log_key, last_index + 1, entry) ON CONFLICT DO NOTHING;
           CONTINUE WHEN NOT FOUND;
           EXIT WHEN EXISTS (SELECT FROM pullwire_rows WHERE key = log_key AND version = last_index);
           DELETE FROM pullwire_rows WHERE key = log_key AND version = last_index + 1;
         END LOOP;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    R"(CREATE OR REPLACE FUNCTION pullwire_read_entries(
         log_keys BYTEA[], begin_indexes BIGINT[], end_indexes BIGINT[])
       RETURNS TABLE (range_number BIGINT, entry_index BIGINT, entry BYTEA) AS $$ BEGIN
         RETURN QUERY
           SELECT q.n, r.* FROM unnest(log_keys, begin_indexes, end_indexes)
                                WITH ORDINALITY AS q(k, b, e, n),
           LATERAL (SELECT version, value FROM pullwire_rows
                    WHERE key = q.k AND version >= q.b AND version < q.e ORDER BY version) AS r;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    R"(CREATE OR REPLACE FUNCTION pullwire_delete_entries(
         log_key BYTEA, begin_index BIGINT, end_index BIGINT) RETURNS void AS $$ BEGIN
         DELETE FROM pullwire_rows
         WHERE key = log_key AND version >= begin_index AND version < end_index;
       END $$)" PULLWIRE_FUNCTION_SETTINGS,
    // Only row locks count: a process that holds a table lock is an administrator's. A row's xmax
    // names its holder, so that all holders end at once and not one after another.
    // The timeout applies to a holder that waits for its client. One that runs or commits ends by
    // itself, and terminating those on a slow server causes more takeovers, so they get 20 times as
    // long. Unlike pg_stat_activity, pg_locks shows the waiter to every role, but it stops the
    // server's lock manager while it is read. A start in the future means that the server's clock
    // was set back.
    R"(CREATE OR REPLACE FUNCTION pullwire_terminate_blockers(
         waiter_id INT, timeout INTERVAL, has_timed_out BOOLEAN, spared_ids INT[], target_ids INT[],
         keys BYTEA[]) RETURNS void AS $$
       DECLARE
         stalled_ids INT[] := ARRAY(
           SELECT pid FROM pg_stat_get_activity(NULL)
           WHERE backend_xid IS NOT NULL AND pid <> ALL(spared_ids || waiter_id)
             AND coalesce(pid = ANY(target_ids), true)
             AND CASE WHEN (xact_start <= clock_timestamp()) IS NOT TRUE THEN has_timed_out
                      ELSE now() - xact_start >= 20 * timeout OR
                           wait_event_type = 'Client' AND now() - state_change >= timeout END);
         blocker_ids INT[];
         locker_ids XID[];
       BEGIN
         IF stalled_ids = '{}' THEN
           RETURN;
         END IF;
         PERFORM FROM pg_locks
         WHERE pid = waiter_id AND NOT granted AND locktype IN ('transactionid', 'tuple');
         IF FOUND THEN
           blocker_ids := pg_blocking_pids(waiter_id);
           locker_ids := ARRAY(
             SELECT r.xmax FROM unnest(keys) AS k, LATERAL (
               SELECT xmax FROM pullwire_rows WHERE key = k ORDER BY version DESC LIMIT 1) AS r);
           PERFORM pg_terminate_backend(pid) FROM pg_stat_get_activity(NULL)
           WHERE pid = ANY(stalled_ids)
             AND (pid = ANY(blocker_ids) OR backend_xid = ANY(locker_ids));
         END IF;
       END $$)" PULLWIRE_FUNCTION_SETTINGS};

#undef PULLWIRE_INCARNATION
#undef PULLWIRE_FUNCTION_SETTINGS

/// The row lock makes a migration wait for the writes that have passed the check.
inline constexpr std::array kGuardLegacyTables{
    // A restore of a dump of version 1 keeps the newer tables, whose receipts then lack their
    // effects.
    R"(DO $$ BEGIN
         IF EXISTS (SELECT FROM pullwire_rows)
            AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgname = 'pullwire_migration'
                            AND tgrelid = 'pullwire_senders'::regclass)
            AND NOT EXISTS (SELECT FROM pullwire_senders WHERE owner_id = 'pullwire-schema2') THEN
           TRUNCATE pullwire_rows, pullwire_keys;
         END IF;
       END $$)",
    "CREATE INDEX IF NOT EXISTS pullwire_receipts_by_stream ON pullwire_receipts (stream_id)",
    R"(CREATE OR REPLACE FUNCTION pullwire_refuse_migrated_sender() RETURNS trigger AS $$ BEGIN
         IF (SELECT owner_id FROM pullwire_senders WHERE sender_name = NEW.sender_name FOR SHARE)
             = 'pullwire-schema2' THEN
           RAISE 'a newer release of pullwire has migrated this sender; upgrade this receiver';
         END IF;
         RETURN NEW;
       END $$ LANGUAGE plpgsql)",
    R"(DO $$ BEGIN
         CREATE TRIGGER pullwire_migration BEFORE UPDATE ON pullwire_senders
           FOR EACH ROW WHEN (OLD.owner_id = 'pullwire-schema2')
           EXECUTE FUNCTION pullwire_refuse_migrated_sender();
       EXCEPTION WHEN duplicate_object THEN
       END $$)",
    R"(DO $$ BEGIN
         CREATE TRIGGER pullwire_migration BEFORE INSERT ON pullwire_receipts
           FOR EACH ROW EXECUTE FUNCTION pullwire_refuse_migrated_sender();
       EXCEPTION WHEN duplicate_object THEN
       END $$)"};

}  // namespace pullwire::postgres
