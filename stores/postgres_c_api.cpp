// The PostgreSQL entry points of the C ABI.
#include "c_api.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::c_api {
namespace {

postgres::StoreOptions read_database(const pullwire_postgres_options* database) {
  const pullwire_postgres_options source = read_options(database);
  const postgres::StoreOptions defaults;
  return {read_string(source.connection_string, "connection_string"),
          read_timeout(source.statement_timeout, defaults.statement_timeout),
          read_timeout(source.takeover_timeout, defaults.takeover_timeout)};
}

}  // namespace

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_status pullwire_postgres_open_receipt_store(const pullwire_postgres_options* database,
                                                     pullwire_receipt_store** store) {
  return call_guarded([&] {
    return export_store(postgres::open_receipt_store(read_database(database)),
                        dereference(store, "store"));
  });
}

pullwire_status pullwire_postgres_open_consumer(const pullwire_postgres_options* database,
                                                const pullwire_consumer_options* options,
                                                pullwire_consumer** consumer) {
  const auto open_consumer = [&](ConsumerOptions converted) {
    return postgres::open_consumer(read_database(database), std::move(converted));
  };
  return call_guarded(
      [&] { return export_consumer(options, open_consumer, dereference(consumer, "consumer")); });
}

pullwire_status pullwire_postgres_promote_store(const pullwire_postgres_options* database) {
  return call_guarded([&] {
    const Result<UniqueId> store_id = postgres::promote_store(read_database(database));
    return store_id ? Status() : store_id.error();
  });
}

pullwire_status pullwire_postgres_claim_receipts(pg_conn* connection,
                                                 const pullwire_receipt* receipts,
                                                 size_t receipt_count, int64_t timeout,
                                                 pullwire_claim_result* results) {
  const auto claim = [&](auto claims) {
    return postgres::claim_receipts(connection, claims, read_timeout(timeout));
  };
  return call_guarded([&] { return export_claims(receipts, receipt_count, claim, results); });
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
