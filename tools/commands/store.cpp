// `pullwire store promote` and `pullwire store upgrade`
#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::tool {
namespace {

/// Changes a PostgreSQL store, and prints its id.
class StoreCommand final : public Command {
 public:
  using ChangeFunction = Result<UniqueId> (*)(const postgres::StoreOptions&);

  /// `verb` names the command. It must end in "e".
  StoreCommand(std::string verb, const char* database_help, ChangeFunction change_store)
      : verb_(std::move(verb)), change_store_(change_store) {
    options
        .add_value("database", "DATABASE", store_options_.connection_string, std::identity(),
                   database_help)
        .is_positional = true;
  }

  int run(const Output& output) override {
    if (store_options_.connection_string.empty()) {
      throw UsageError("pass the connection string of the PostgreSQL database to " + verb_);
    }
    const std::string store_id = to_string(get_value(change_store_(store_options_)));
    const std::string event = verb_ + "d";
    output.print_result({{"event", event}, {"store_id", store_id}},
                        event + " receipt store " + store_id);
    return 0;
  }

 private:
  std::string verb_;
  ChangeFunction change_store_;
  postgres::StoreOptions store_options_;
};

Result<UniqueId> upgrade_store(const postgres::StoreOptions& options) {
  const auto store = postgres::open_receipt_store(options);
  return store ? Result((*store)->get_id()) : store.error();
}

}  // namespace

std::unique_ptr<Command> create_store_promote_command() {
  return std::make_unique<StoreCommand>("promote", "The libpq connection string or URI of the copy",
                                        postgres::promote_store);
}

std::unique_ptr<Command> create_store_upgrade_command() {
  return std::make_unique<StoreCommand>(
      "upgrade", "The libpq connection string or URI, with the role that owns the tables",
      upgrade_store);
}

}  // namespace pullwire::tool
