// A complete aggregator that stores each message in PostgreSQL exactly once. A batch that a
// gateway submits again is a new message, and gets a second row; aggregator.cpp prevents that.
#include <err.h>
#include <unistd.h>

#include <pullwire/postgres.hpp>

int main() {
  const auto credentials = pullwire::Credentials::load_files({"agg.pem", "agg.key", "ca.pem"});
  if (!credentials) {
    errx(EXIT_FAILURE, "%s", credentials.error().message.c_str());
  }
  const auto apply = [](pullwire::sql::Transaction& transaction, auto messages) {
    for (const pullwire::Message* message : messages) {
      transaction.insert_row("INSERT INTO batches VALUES ($1, $2, $3)", message->sender_name(),
                             message->tag(), message->payload());
    }
    return pullwire::Status();
  };
  const auto log = [](auto /*level*/, auto line) { warnx("%s", std::string(line).c_str()); };
  const auto consumer = pullwire::postgres::open_consumer(
      {"dbname=ledger"},
      {.receiver = {.credentials = *credentials, .listen = {"0.0.0.0:7400"}, .log = log},
       .schema = {"CREATE TABLE IF NOT EXISTS batches (sender TEXT, tag BIGINT, data BYTEA)"},
       .apply = apply});
  if (!consumer) {
    errx(EXIT_FAILURE, "%s", consumer.error().message.c_str());
  }
  pause();
}
