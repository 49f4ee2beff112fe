# The upgrade created a second store in another schema

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** With the tables in the second schema of `search_path`, the upgrade gave a false `receipts_lost`.

**Cause.** `CREATE TABLE IF NOT EXISTS` looks only at the first schema.

**Fix.** The creating transaction uses the schema of an existing `pullwire_store`.

**Tests.** `Migration.PostgresStoreInALaterSchemaOfTheSearchPath`.

**Cost and limits.** None.
