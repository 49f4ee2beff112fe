/* The C consumer of compare_consumers.py, which describes the arguments. */
#include <pullwire/sql.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static pullwire_status apply_messages(void* context, pullwire_transaction* transaction,
                                      const pullwire_message* messages, size_t count) {
  char** arguments = context;
  const bool is_joined = strcmp(arguments[6], "insert_row") == 0;
  for (const pullwire_message* message = messages; message != messages + count; ++message) {
    const pullwire_value values[] = {
        {.type = PULLWIRE_VALUE_TEXT,
         .bytes = {message->sender_name, strlen(message->sender_name)}},
        {.type = PULLWIRE_VALUE_INTEGER, .integer = (int64_t)message->id.sequence},
        {.type = PULLWIRE_VALUE_BLOB, .bytes = {(const char*)message->payload, message->size}}};
    if (is_joined) {
      pullwire_transaction_insert_row(transaction, arguments[8], values, 3);
    } else {
      pullwire_transaction_execute(transaction, arguments[8], values, 3);
    }
  }
  return PULLWIRE_OK;
}

int main(int argument_count, char** arguments) {
  pullwire_credentials* credentials = NULL;
  if (argument_count != 9 ||
      pullwire_credentials_load_files(arguments[1], arguments[2], arguments[3], NULL,
                                      &credentials) != PULLWIRE_OK) {
    return 2;
  }
  const char* listen = "127.0.0.1:0";
  const char* schema = arguments[7];
  const pullwire_receiver_options receiver = {.struct_size = sizeof receiver,
                                              .credentials = credentials,
                                              .listen = &listen,
                                              .listen_count = 1,
                                              .io_threads = 1};
  const pullwire_consumer_options options = {.struct_size = sizeof options,
                                             .receiver = &receiver,
                                             .schema = &schema,
                                             .schema_count = 1,
                                             .context = arguments,
                                             .apply = apply_messages,
                                             .max_batch_size = strtoul(arguments[5], NULL, 10)};
  const pullwire_sqlite_options sqlite = {.struct_size = sizeof sqlite, .path = arguments[4]};
  const pullwire_postgres_options postgres = {.struct_size = sizeof postgres,
                                              .connection_string = arguments[4]};
  pullwire_consumer* consumer = NULL;
  if ((arguments[4][0] == '/'
           ? pullwire_sqlite_open_consumer(&sqlite, &options, &consumer)
           : pullwire_postgres_open_consumer(&postgres, &options, &consumer)) != PULLWIRE_OK) {
    return 1;
  }
  puts(pullwire_receiver_get_address(pullwire_consumer_get_receiver(consumer), 0));
  fflush(stdout);
  pause();
}
