// `pullwire store promote`, `pullwire store losses` and `pullwire store upgrade`
#include <fmt/format.h>

#include <filesystem>

#include "commands/commands.hpp"
#include "common/database.hpp"
#include "common/errors.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::tool {
namespace {

constexpr std::string_view kDirectoryPrefix = "directory:";
constexpr std::string_view kLossRow = "{:<28} {:<16} {:>9} {:>12} {:>12} {}";

/// A command whose argument names an existing store of any kind.
class StoreCommand : public Command {
 protected:
  StoreCommand() {
    options
        .add_value("database", "DATABASE", database_.text, std::identity(),
                   "A libpq connection string or URI, sqlite:PATH, or directory:PATH")
        .is_positional = true;
  }

  /// Returns nothing unless the store is in PostgreSQL.
  std::optional<postgres::StoreOptions> find_postgres_options() const {
    if (database_.text.empty()) {
      throw UsageError("pass a libpq connection string or URI, sqlite:PATH, or directory:PATH");
    }
    return database_.is_sqlite() || database_.text.starts_with(kDirectoryPrefix)
               ? std::nullopt
               : std::optional(postgres::StoreOptions{database_.text});
  }

  std::shared_ptr<ReceiptStore> open_store() const {
    if (find_postgres_options() || database_.is_sqlite()) {
      return database_.open_store();
    }
    const std::filesystem::path directory = database_.text.substr(kDirectoryPrefix.size());
    if (std::error_code error; !std::filesystem::exists(directory / "receipts.0.log", error)) {
      throw UsageError(fmt::format("\"{}\" is not a receipt directory", directory.string()));
    }
    return get_value(ReceiptStore::in_directory(directory));
  }

 private:
  DatabaseSettings database_;
};

class PromoteCommand final : public StoreCommand {
 public:
  PromoteCommand() {
    options.add_flag("replay", is_replay_,
                     "After a failover: senders send again what the store lacks");
    options.add_flag("discard", is_discard_,
                     "After a deliberate restore: what the store lacks is never sent again");
  }

  int run(const Output& output) override {
    if (is_replay_ && is_discard_) {
      throw UsageError("--replay cannot be combined with --discard");
    }
    std::optional<PromotionMode> mode;
    if (is_replay_ || is_discard_) {
      mode = is_replay_ ? PromotionMode::replay : PromotionMode::discard;
    }
    const std::optional<postgres::StoreOptions> postgres_options = find_postgres_options();
    if (!postgres_options && !mode) {
      throw UsageError("pass --replay or --discard");
    }
    UniqueId store_id;
    std::uint64_t generation = 0;
    if (postgres_options) {
      store_id = get_value(postgres::promote_store(*postgres_options, mode));
      generation = mode ? get_value(read_store_generation(*open_store())).generation : 0;
    } else {
      const std::shared_ptr<ReceiptStore> store = open_store();
      store_id = store->get_id();
      generation = get_value(promote_store(*store, *mode)).generation;
    }
    Json record{{"event", "promoted"}, {"store_id", to_string(store_id)}};
    std::string text = "promoted receipt store " + to_string(store_id);
    if (mode) {
      record["mode"] = is_replay_ ? "replay" : "discard";
      record["generation"] = generation;
      text += fmt::format(" to generation {}; senders {} what it lacks", generation,
                          is_replay_ ? "replay" : "discard");
    }
    output.print_result(record, text);
    return 0;
  }

 private:
  bool is_replay_ = false;
  bool is_discard_ = false;
};

void print_loss(const LostMessages& loss, const Output& output) {
  const auto convert_tag = [](std::optional<std::uint64_t> tag) {
    return tag ? Json(*tag) : Json();
  };
  const auto format_tag = [](std::optional<std::uint64_t> tag) {
    return tag ? fmt::to_string(*tag) : "-";
  };
  const auto& [stream_id, sequences] = loss.range;
  const bool is_listed = stream_id != StreamId();
  output.print_result(
      {{"sender", loss.key.sender_name},
       {"outbox", loss.key.outbox_name},
       {"connection", loss.key.connection_name},
       {"stream", is_listed ? Json(to_string(stream_id)) : Json()},
       {"begin", sequences.begin},
       {"end", sequences.end},
       {"previous_tag", convert_tag(loss.previous_tag)},
       {"max_tag", convert_tag(loss.max_tag)},
       {"generation", loss.generation}},
      fmt::format(kLossRow, loss.key.sender_name, loss.key.connection_name,
                  fmt::format("{}{}", is_listed ? "" : "<= ", sequences.end - sequences.begin),
                  format_tag(loss.previous_tag), format_tag(loss.max_tag), loss.key.outbox_name));
}

class LossesCommand final : public StoreCommand {
 public:
  LossesCommand() {
    options.add_flag("acknowledge", is_acknowledged_, "Delete the losses that it has printed");
  }

  int run(const Output& output) override {
    const std::shared_ptr<ReceiptStore> store = open_store();
    const std::vector<LostMessages> losses = get_value(list_losses(*store));
    output.print_text(losses.empty() ? "the store has no unacknowledged losses"
                                     : fmt::format(kLossRow, "SENDER", "CONNECTION", "MESSAGES",
                                                   "AFTER TAG", "UP TO TAG", "OUTBOX"));
    for (const LostMessages& loss : losses) {
      print_loss(loss, output);
    }
    if (is_acknowledged_ && !losses.empty()) {
      check_status(Output::flush_streams()
                       ? acknowledge_losses(*store, losses)
                       : Error{ErrorCode::storage,
                               "cannot write to standard output, so no loss was acknowledged"});
      output.print_text(fmt::format("acknowledged {} losses", losses.size()));
    }
    return 0;
  }

 private:
  bool is_acknowledged_ = false;
};

class UpgradeCommand final : public Command {
 public:
  UpgradeCommand() {
    options
        .add_value("database", "DATABASE", store_options_.connection_string, std::identity(),
                   "The libpq connection string or URI, with the role that owns the tables")
        .is_positional = true;
  }

  int run(const Output& output) override {
    if (store_options_.connection_string.empty()) {
      throw UsageError("pass the connection string of the PostgreSQL database to upgrade");
    }
    const std::string store_id =
        to_string(get_value(postgres::open_receipt_store(store_options_))->get_id());
    output.print_result({{"event", "upgraded"}, {"store_id", store_id}},
                        "upgraded receipt store " + store_id);
    return 0;
  }

 private:
  postgres::StoreOptions store_options_;
};

}  // namespace

std::unique_ptr<Command> create_store_losses_command() {
  return std::make_unique<LossesCommand>();
}

std::unique_ptr<Command> create_store_promote_command() {
  return std::make_unique<PromoteCommand>();
}

std::unique_ptr<Command> create_store_upgrade_command() {
  return std::make_unique<UpgradeCommand>();
}

}  // namespace pullwire::tool
