// The statements that tell a PostgreSQL store from a copy of it. See journal/store-location.md.
//
// A store's *location* is its cluster's system identifier, its database and its schema. One row of
// pullwire_rows has it, so that each copy of the receipts has it too, and so that a role without
// the right to change tables can add it. The row's key is above those of all other rows.
#pragma once

#include <string_view>

namespace pullwire::postgres {

#define PULLWIRE_LOCATION_KEY R"((decode('ffff', 'hex') || 'location'::bytea))"
#define PULLWIRE_CURRENT_LOCATION                                                          \
  "(SELECT convert_to(jsonb_build_object("                                                 \
  "   'system_identifier', (SELECT system_identifier::text FROM pg_control_system()),"     \
  "   'database_oid', d.oid, 'database_name', d.datname,"                                  \
  "   'schema_oid', n.oid, 'schema_name', n.nspname)::text, 'UTF8')"                       \
  " FROM pg_database AS d, pg_class AS c JOIN pg_namespace AS n ON n.oid = c.relnamespace" \
  " WHERE d.datname = current_database() AND c.oid = 'pullwire_rows'::regclass)"

/// Writes only if the store has no location.
inline constexpr const char* kCreateRecordLocation =
    "CREATE OR REPLACE FUNCTION pullwire_record_location() RETURNS void AS $$ BEGIN"
    "  IF NOT EXISTS (SELECT FROM pullwire_rows WHERE key = " PULLWIRE_LOCATION_KEY
    ") THEN"
    "    INSERT INTO pullwire_rows"
    "    VALUES (" PULLWIRE_LOCATION_KEY ", 1, " PULLWIRE_CURRENT_LOCATION
    ")"
    "    ON CONFLICT DO NOTHING;"
    "  END IF;"
    "END $$ LANGUAGE plpgsql SET enable_seqscan = off";

inline constexpr const char* kReplaceLocation =
    "UPDATE pullwire_rows SET value = " PULLWIRE_CURRENT_LOCATION
    " WHERE key = " PULLWIRE_LOCATION_KEY;

/// The SQLSTATE with which pullwire_verify_location fails.
inline constexpr std::string_view kStoreIsCopyState = "PW001";

/// A location selects the database with its OID, or if that was dropped, the one with its name, and
/// likewise the schema. So it selects at most one store, also after a renaming or a restore.
inline constexpr const char* kCreateVerifyLocation = R"(
  CREATE OR REPLACE FUNCTION pullwire_verify_location() RETURNS void AS $$ DECLARE
    recorded JSONB := (SELECT convert_from(value, 'UTF8')::jsonb FROM pullwire_rows
                       WHERE key = )" PULLWIRE_LOCATION_KEY R"();
    actual JSONB := convert_from()" PULLWIRE_CURRENT_LOCATION R"(, 'UTF8')::jsonb;
  BEGIN
    IF recorded <> actual AND (
         recorded->>'system_identifier' = actual->>'system_identifier'
         AND actual->>'database_name' = coalesce(
               (SELECT datname::text FROM pg_database WHERE oid = (recorded->>'database_oid')::oid),
               recorded->>'database_name')
         AND actual->>'schema_name' = coalesce(
               (SELECT nspname::text FROM pg_namespace WHERE oid = (recorded->>'schema_oid')::oid),
               recorded->>'schema_name')) IS NOT TRUE THEN
      RAISE SQLSTATE 'PW001' USING MESSAGE = format(
        'the receipt store in %I.%I of cluster %s is a copy of the one in %I.%I of cluster %s; '
        'if it replaces that one, stop the original and run `pullwire store promote`',
        actual->>'database_name', actual->>'schema_name', actual->>'system_identifier',
        recorded->>'database_name', recorded->>'schema_name', recorded->>'system_identifier');
    END IF;
  END $$ LANGUAGE plpgsql SET enable_seqscan = off)";

#undef PULLWIRE_CURRENT_LOCATION
#undef PULLWIRE_LOCATION_KEY

}  // namespace pullwire::postgres
