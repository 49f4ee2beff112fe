// The statements that keep a PostgreSQL store closed until the restore of its dump is complete.
// See journal/bugs/store-resumes-during-restore.md.
//
// One row of pullwire_rows has the OID of a pullwire_store that is known to be complete. A restore
// creates that table again, with another OID.
#pragma once

namespace pullwire::postgres {

#define PULLWIRE_COMPLETION_KEY R"((decode('ffff', 'hex') || 'completion'::bytea))"
#define PULLWIRE_COMPLETION_VALUE "convert_to('pullwire_store'::regclass::oid::text, 'UTF8')"
#define PULLWIRE_RECORD_COMPLETION                                                                \
  " INSERT INTO pullwire_rows VALUES (" PULLWIRE_COMPLETION_KEY ", 1, " PULLWIRE_COMPLETION_VALUE \
  ") ON CONFLICT (key, version) DO UPDATE SET value = excluded.value;"

/// Precedes the creation of the tables, which a restore may be about to create.
inline constexpr const char* kRefuseRunningRestore = R"(
  DO $$ BEGIN
    IF EXISTS (SELECT FROM pg_stat_activity
               WHERE datname = current_database() AND application_name = 'pg_restore') THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE =
        'pg_restore is running in this database';
    END IF;
  END $$)";

/// A store whose row this transaction has inserted is new, also in tables from a dump without data.
/// Its row gets a key of its own, so that a dump which is loaded into its tables adds a second row.
inline constexpr const char* kCompleteNewStore = R"(
  DO $$ BEGIN
    IF EXISTS (SELECT FROM pullwire_store WHERE age(xmin) = 0) THEN
      ALTER TABLE pullwire_store DROP CONSTRAINT IF EXISTS pullwire_store_row_key_check;
      UPDATE pullwire_store SET row_key = hashtextextended(store_id::text, 0);)" PULLWIRE_RECORD_COMPLETION
                                                 " END IF; END $$";

/// The operator's statement that a restore has ended.
inline constexpr const char* kConfirmRestore = PULLWIRE_RECORD_COMPLETION;

/// A restore creates a table's primary key after its rows, and refreshes the materialized views
/// after all data, indexes, triggers and grants. A dump without the marker view is complete if one
/// transaction has created the table with its key, if an earlier release has since written a
/// connection's row, or if no session exists that could be restoring it. Only the last holds if
/// the data was loaded after the keys and the view, as by `pg_restore --data-only`. An upgrade
/// of the schema in this transaction, whose row has the age 0, is no such load.
/// The first statements keep the tables from being dropped until the transaction ends.
inline constexpr const char* kVerifySchema = R"(
  DO $$ DECLARE
    store_version BIGINT := (SELECT min(schema_version) FROM pullwire_store);
    store_oid OID := to_regclass('pullwire_store');
    tables OID[] := ARRAY[store_oid, to_regclass('pullwire_rows'), to_regclass('pullwire_keys')];
    key_age INT;
    data_age INT;
    marker RECORD;
  BEGIN
    IF (SELECT count(*) FROM pullwire_store) > 1 THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE =
        'a dump was loaded into the tables of another receipt store; '
        'stop the receivers, and restore it again with --clean';
    ELSIF store_version <= 2 THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE =
        'the pullwire_* tables are those of an earlier release; '
        'run `pullwire store upgrade` as their owner';
    END IF;
    PERFORM FROM pullwire_rows, pullwire_keys WHERE false;
    IF store_version = 3 THEN
      tables := tables || to_regclass('pullwire_senders')::oid;
    END IF;
    IF store_version IS NULL
       OR (SELECT count(*) FROM pg_index WHERE indrelid = ANY(tables) AND indisprimary)
          < cardinality(tables)
       OR EXISTS (
            SELECT FROM unnest('{record_location, verify_location, lock_latest_rows, read_rows,
                                 list_rows, replace_rows, append_entry, append_at_end, read_entries,
                                 delete_entries, terminate_blockers}'::text[]) AS name
            WHERE to_regproc('pullwire_' || name) IS NULL)
       OR store_version = 3 AND NOT EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = tables[4] AND tgname = 'pullwire_migration') THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE =
        'the pullwire_* tables lack a row, primary key, function or trigger, as during a restore';
    END IF;
    IF EXISTS (SELECT FROM pullwire_read_rows(ARRAY[)" PULLWIRE_COMPLETION_KEY R"(])
               WHERE row_value = )" PULLWIRE_COMPLETION_VALUE R"() THEN
      RETURN;
    END IF;
    PERFORM pullwire_verify_location();
    SELECT min(age(xmin)) INTO key_age FROM pg_index WHERE indrelid = ANY(tables) AND indisprimary;
    SELECT nullif(age(xmin), 0) INTO data_age FROM pullwire_store;
    SELECT relispopulated, age(xmin) BETWEEN 0 AND key_age AS is_refreshed,
           data_age < least(age(xmin), key_age) AS precedes_data
    INTO marker FROM pg_class
    WHERE relname = 'pullwire_restore_marker'
      AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = store_oid);
    IF marker.relispopulated IS FALSE OR NOT (
         marker.precedes_data IS NOT TRUE AND (
           marker.is_refreshed IS TRUE
           OR EXISTS (SELECT FROM pg_index AS i, pg_type AS t
                      WHERE indrelid = store_oid AND indisprimary AND typrelid = store_oid
                        AND i.xmin = t.xmin)
           OR EXISTS (SELECT FROM pullwire_rows
                      WHERE key >= 'c' AND key < 'd' AND age(xmin) <= least(key_age, data_age)))
         OR NOT EXISTS (SELECT FROM pg_stat_activity
                        WHERE datname = current_database() AND pid <> pg_backend_pid()
                          AND usesysid IS NOT NULL AND application_name <> 'pullwire')) THEN
      RAISE object_not_in_prerequisite_state USING MESSAGE =
        'the restore of this database may be incomplete; '
        'if it has finished without errors, run `pullwire store promote`';
    END IF;
    IF has_table_privilege('pullwire_rows', 'INSERT') THEN)" PULLWIRE_RECORD_COMPLETION
                                             " END IF; END $$";

/// Follows kVerifySchema, and does nothing for a role that does not own the tables. The view
/// depends on no table, so that the restore of a dump without it can drop the tables.
inline constexpr const char* kCreateRestoreMarker = R"(
  DO $$ DECLARE
    store RECORD;
  BEGIN
    SELECT relowner, relnamespace INTO store FROM pg_class AS s
    WHERE oid = 'pullwire_store'::regclass AND pg_has_role(session_user, relowner, 'USAGE')
      AND has_schema_privilege(relowner, relnamespace, 'CREATE')
      AND NOT EXISTS (SELECT FROM pg_class WHERE relname = 'pullwire_restore_marker'
                      AND relnamespace = s.relnamespace AND relispopulated);
    IF FOUND THEN
      PERFORM pg_advisory_xact_lock(hashtext('pullwire_store')),
              set_config('search_path', store.relnamespace::regnamespace::text, true),
              set_config('role', pg_get_userbyid(store.relowner), true);
      CREATE MATERIALIZED VIEW IF NOT EXISTS pullwire_restore_marker AS SELECT true AS is_complete;
      REFRESH MATERIALIZED VIEW pullwire_restore_marker;
    END IF;
  END $$)";

#undef PULLWIRE_RECORD_COMPLETION
#undef PULLWIRE_COMPLETION_VALUE
#undef PULLWIRE_COMPLETION_KEY

}  // namespace pullwire::postgres
