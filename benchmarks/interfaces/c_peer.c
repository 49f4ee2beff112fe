/* The C end of compare_interfaces.py, which describes the arguments. */
#include <inttypes.h>
#include <pullwire/pullwire.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#define BATCH_CAPACITY 256
#define BURST_BYTES (4 << 20)

static double read_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static int run_receiver(const pullwire_credentials* credentials, size_t size) {
  const char* listen = "127.0.0.1:0";
  pullwire_receipt_store* receipts = NULL;
  pullwire_receipt_store_open_memory(&receipts);
  const pullwire_receiver_options options = {.struct_size = sizeof options,
                                             .credentials = credentials,
                                             .listen = &listen,
                                             .listen_count = 1,
                                             .link_rate = 100 * UINT64_C(125000000),
                                             .receipts = receipts,
                                             .io_threads = 1};
  pullwire_receiver* receiver = NULL;
  if (pullwire_receiver_open(&options, &receiver) != PULLWIRE_OK) {
    return 1;
  }
  puts(pullwire_receiver_get_address(receiver, 0));
  fflush(stdout);
  pullwire_message* messages[BATCH_CAPACITY];
  size_t count = 0;
  while (pullwire_receiver_receive_batch(receiver, PULLWIRE_NO_TIMEOUT, messages, BATCH_CAPACITY,
                                         &count) == PULLWIRE_OK) {
    for (size_t index = 0; index < count; ++index) {
      if (messages[index]->size != size || messages[index]->payload[size - 1] != 'x') {
        return 1;
      }
    }
    pullwire_message_consume_all(messages, count);
  }
  return 1;
}

static void count_completion(void* delivered_count, pullwire_completion* completion) {
  *(uint64_t*)delivered_count += completion->outcome == PULLWIRE_OUTCOME_DELIVERED;
  pullwire_completion_acknowledge(completion);
}

static int run_sender(const pullwire_credentials* credentials, size_t size, char** arguments) {
  const char* address = arguments[0];
  const int seconds = atoi(arguments[1]);
  const pullwire_sender_options options = {.struct_size = sizeof options,
                                           .credentials = credentials,
                                           .outbox_in_memory = true,
                                           .compression = strtoul(arguments[2], NULL, 10)};
  const pullwire_connect_options target = {
      .struct_size = sizeof target, .name = "receiver", .addresses = &address, .address_count = 1};
  pullwire_sender* sender = NULL;
  pullwire_connection* connection = NULL;
  if (pullwire_sender_open(&options, &sender) != PULLWIRE_OK ||
      pullwire_sender_connect(sender, &target, &connection) != PULLWIRE_OK) {
    return 1;
  }
  char* payload = malloc(size);
  if (fread(payload, 1, size, stdin) != size) {
    free(payload);
    return 1;
  }
  uint64_t delivered_count = 0;
  for (const double end = read_seconds() + seconds; read_seconds() < end;) {
    size_t sent_bytes = 0;
    while (sent_bytes < BURST_BYTES &&
           pullwire_connection_try_send(connection, payload, size, NULL, NULL) == PULLWIRE_OK) {
      sent_bytes += size;
    }
    pullwire_sender_poll_completions(sender,
                                     sent_bytes < BURST_BYTES ? 10 * PULLWIRE_MILLISECOND : 0,
                                     count_completion, &delivered_count);
  }
  printf("%" PRIu64 "\n", delivered_count);
  pullwire_sender_free(sender);
  free(payload);
  return 0;
}

int main(int argument_count, char** arguments) {
  pullwire_credentials* credentials = NULL;
  if ((argument_count != 5 && argument_count != 8) ||
      pullwire_credentials_load_files(arguments[1], arguments[2], arguments[3], NULL,
                                      &credentials) != PULLWIRE_OK) {
    return 2;
  }
  const size_t size = strtoul(arguments[4], NULL, 10);
  const int status = argument_count == 5 ? run_receiver(credentials, size)
                                         : run_sender(credentials, size, arguments + 5);
  pullwire_credentials_free(credentials);
  return status;
}
