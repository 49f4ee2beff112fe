#include "common/database.hpp"

#include "common/errors.hpp"
#include "pullwire/postgres.hpp"
#include "pullwire/sqlite.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kSqlitePrefix = "sqlite:";

}  // namespace

void DatabaseSettings::add_options(OptionSet& options) {
  options.add_value("database", "DATABASE", text, std::identity(),
                    "A libpq connection string or URI, or sqlite:PATH");
}

std::shared_ptr<ReceiptStore> DatabaseSettings::open_store() const {
  if (text.empty()) {
    throw UsageError("pass --database with a libpq connection string or URI, or with sqlite:PATH");
  }
  return get_value(text.starts_with(kSqlitePrefix)
                       ? sqlite::open_existing_store(text.substr(kSqlitePrefix.size()))
                       : postgres::open_existing_store({text}));
}

}  // namespace pullwire::tool
