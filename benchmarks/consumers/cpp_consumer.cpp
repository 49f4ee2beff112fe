// The C++ consumer of compare_consumers.py, which describes the arguments.
#include <unistd.h>

#include <iostream>
#include <pullwire/postgres.hpp>
#include <pullwire/sqlite.hpp>

int main(int argument_count, char** arguments) {
  if (argument_count != 9) {
    return 2;
  }
  const std::string database = arguments[4];
  const auto apply = [is_joined = std::string_view(arguments[6]) == "insert_row",
                      text = std::string_view(arguments[8])](
                         pullwire::sql::Transaction& transaction, auto messages) {
    for (const pullwire::Message* message : messages) {
      if (is_joined) {
        transaction.insert_row(text, message->sender_name(), message->id().sequence,
                               message->payload());
      } else {
        transaction.execute(text, message->sender_name(), message->id().sequence,
                            message->payload());
      }
    }
    return pullwire::Status();
  };
  const pullwire::ConsumerOptions options{
      .receiver = {.credentials = *pullwire::Credentials::load_files(
                       {arguments[1], arguments[2], arguments[3]}),
                   .listen = {"127.0.0.1:0"},
                   .io_threads = 1},
      .schema = {arguments[7]},
      .apply = apply,
      .max_batch_size = std::stoul(arguments[5])};
  auto consumer = database.starts_with('/')
                      ? pullwire::sqlite::open_consumer(database, options)
                      : pullwire::postgres::open_consumer({database}, options);
  if (!consumer) {
    std::cerr << consumer.error().message << '\n';
    return 1;
  }
  std::cout << consumer->get_receiver().get_addresses()[0] << '\n' << std::flush;
  pause();
}
