// `pullwire store promote`
#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::tool {
namespace {

class StorePromoteCommand final : public Command {
 public:
  StorePromoteCommand() {
    options
        .add_value("database", "DATABASE", store_options_.connection_string, std::identity(),
                   "The libpq connection string or URI of the copy")
        .is_positional = true;
  }

  int run(const Output& output) override {
    if (store_options_.connection_string.empty()) {
      throw UsageError("pass the connection string of the PostgreSQL database to promote");
    }
    const std::string store_id = to_string(get_value(postgres::promote_store(store_options_)));
    output.print_result({{"event", "promoted"}, {"store_id", store_id}},
                        "promoted receipt store " + store_id);
    return 0;
  }

 private:
  postgres::StoreOptions store_options_;
};

}  // namespace

std::unique_ptr<Command> create_store_promote_command() {
  return std::make_unique<StorePromoteCommand>();
}

}  // namespace pullwire::tool
