/* Prints and consumes messages from an epoll loop, until SIGINT or SIGTERM.
 * Usage: epoll-aggregator CERTIFICATE PRIVATE_KEY AUTHORITY ADDRESS:PORT */
#include <inttypes.h>
#include <pullwire/pullwire.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#define BATCH_CAPACITY 64

static void check_status(pullwire_status status) {
  if (status != PULLWIRE_OK) {
    fprintf(stderr, "%s: %s\n", pullwire_get_status_name(status), pullwire_get_last_error());
    exit(EXIT_FAILURE);
  }
}

static int check_call(int result, const char* operation) {
  if (result < 0) {
    perror(operation);
    exit(EXIT_FAILURE);
  }
  return result;
}

static pullwire_receiver* open_receiver(char** arguments) {
  pullwire_credentials* credentials = NULL;
  check_status(pullwire_credentials_load_files(arguments[1], arguments[2], arguments[3], NULL,
                                               &credentials));
  pullwire_receipt_store* receipts = NULL;
  check_status(pullwire_receipt_store_open_memory(&receipts));
  const char* listen[] = {arguments[4]};
  const pullwire_receiver_options options = {.struct_size = sizeof options,
                                             .credentials = credentials,
                                             .listen = listen,
                                             .listen_count = 1,
                                             .receipts = receipts};
  pullwire_receiver* receiver = NULL;
  check_status(pullwire_receiver_open(&options, &receiver));
  pullwire_receipt_store_free(receipts);
  pullwire_credentials_free(credentials);
  return receiver;
}

static void print_event(void* stream, const pullwire_event* event) {
  fprintf(stream, "%s %s %s\n", pullwire_get_event_name(event->kind), event->peer_name,
          event->error_message);
}

/* The descriptor stays readable until both the events and the messages are taken. */
static void handle_readable(pullwire_receiver* receiver) {
  check_status(pullwire_receiver_poll_events(receiver, print_event, stderr));
  pullwire_message* messages[BATCH_CAPACITY];
  size_t count = 0;
  check_status(pullwire_receiver_receive_batch(receiver, 0, messages, BATCH_CAPACITY, &count));
  for (size_t index = 0; index < count; ++index) {
    check_call(printf("%s tag %" PRIu64 ": %zu bytes\n", messages[index]->sender_name,
                      messages[index]->tag, messages[index]->size),
               "printf");
  }
  check_call(fflush(stdout), "fflush");
  check_status(pullwire_message_consume_all(messages, count));
}

static void watch_descriptor(int epoll, int descriptor) {
  struct epoll_event event = {.events = EPOLLIN, .data.fd = descriptor};
  check_call(epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fprintf(stderr, "usage: %s CERTIFICATE PRIVATE_KEY AUTHORITY ADDRESS:PORT\n", arguments[0]);
    return 2;
  }
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, NULL);
  const int signal_descriptor = check_call(signalfd(-1, &signals, SFD_CLOEXEC), "signalfd");

  pullwire_receiver* receiver = open_receiver(arguments);
  printf("listening on %s\n", pullwire_receiver_get_address(receiver, 0));
  fflush(stdout);

  const int epoll = check_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  watch_descriptor(epoll, signal_descriptor);
  watch_descriptor(epoll, pullwire_receiver_get_descriptor(receiver));
  struct epoll_event event = {.data.fd = -1};
  while (event.data.fd != signal_descriptor) {
    if (epoll_wait(epoll, &event, 1, -1) == 1 && event.data.fd != signal_descriptor) {
      handle_readable(receiver);
    }
  }
  check_status(pullwire_receiver_close(receiver, 5 * PULLWIRE_SECOND));
  pullwire_receiver_free(receiver);
  close(epoll);
  close(signal_descriptor);
  return 0;
}
