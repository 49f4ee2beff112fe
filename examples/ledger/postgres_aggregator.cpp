// Stores each batch in a PostgreSQL ledger, exactly once. DATABASE is a connection string.
#include <pullwire/postgres.hpp>

#include "aggregator.hpp"

int main(int argc, char** argv) {
  return run_aggregator(std::span(argv, argc), [](const char* database, auto options) {
    return pullwire::postgres::open_consumer({.connection_string = database}, std::move(options));
  });
}
