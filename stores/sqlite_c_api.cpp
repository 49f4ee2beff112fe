// The SQLite entry points of the C ABI.
#include "c_api.hpp"
#include "pullwire/sqlite.hpp"

namespace pullwire::c_api {

extern "C" {

pullwire_status pullwire_sqlite_open_receipt_store(const pullwire_sqlite_options* database,
                                                   pullwire_receipt_store** store) {
  return call_guarded([&] {
    const pullwire_sqlite_options source = read_options(database);
    return export_store(
        sqlite::open_receipt_store(read_string(source.path, "path"),
                                   read_timeout(source.busy_timeout, sqlite::kDefaultBusyTimeout)),
        dereference(store, "store"));
  });
}

pullwire_status pullwire_sqlite_open_consumer(const pullwire_sqlite_options* database,
                                              const pullwire_consumer_options* options,
                                              pullwire_consumer** consumer) {
  const auto open_consumer = [&](ConsumerOptions converted) {
    const pullwire_sqlite_options source = read_options(database);
    return sqlite::open_consumer(read_string(source.path, "path"), std::move(converted),
                                 read_timeout(source.busy_timeout, sqlite::kDefaultBusyTimeout));
  };
  return call_guarded(
      [&] { return export_consumer(options, open_consumer, dereference(consumer, "consumer")); });
}

pullwire_status pullwire_sqlite_claim_receipts(sqlite3* database, const pullwire_receipt* receipts,
                                               size_t receipt_count,
                                               pullwire_claim_result* results) {
  const auto claim = [&](auto claims) { return sqlite::claim_receipts(database, claims); };
  return call_guarded([&] { return export_claims(receipts, receipt_count, claim, results); });
}

}  // extern "C"

}  // namespace pullwire::c_api
