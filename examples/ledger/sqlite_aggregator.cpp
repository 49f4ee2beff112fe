// Stores each batch in a SQLite ledger, exactly once. DATABASE is the path of the file.
#include <pullwire/sqlite.hpp>

#include "aggregator.hpp"

int main(int argc, char** argv) {
  return run_aggregator(std::span(argv, argc), [](const char* database, auto options) {
    return pullwire::sqlite::open_consumer(database, std::move(options));
  });
}
