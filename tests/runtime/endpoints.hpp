// Senders and receivers on loopback, for tests of the public API.
#pragma once

#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>
#include <random>

#include "base/check.hpp"
#include "crypto/certificate_authority.hpp"
#include "pullwire/pullwire.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {

/// Bounds every wait that is expected to succeed.
inline constexpr Duration kTestTimeout = 60s;
inline constexpr const char* kReceiverName = "receiver.test";
inline constexpr const char* kSenderName = "sender.test";

/// Throws, and so fails the test, if `result` is an error.
template <typename T>
T unwrap_result(Result<T> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  return std::move(*result);
}

MATCHER(IsOk, "succeeded") {
  if (!arg) {
    *result_listener << arg.error().message;
  }
  return static_cast<bool>(arg);
}

MATCHER_P2(IsError, code, text, "failed with this code and text") {
  if (!arg) {
    *result_listener << to_string(arg.error().code) << ": " << arg.error().message;
  }
  return !arg && arg.error().code == code && arg.error().message.find(text) != std::string::npos;
}

inline const CertificateAuthority& get_authority() {
  static const auto authority =
      unwrap_result(CertificateAuthority::generate_root("authority.test"));
  return authority;
}

inline Credentials issue_credentials(const std::string& name) {
  return unwrap_result(get_authority().issue_credentials(name));
}

/// Returns a loopback address that only this process uses, for a receiver that is opened again.
/// Once it is closed, the kernel may give an ephemeral port to a socket of a concurrent test.
inline std::string get_private_address() {
  return to_string(Address::from_ipv4((127U << 24U) + (1U << 23U) + getpid(), 7500));
}

/// Fills each required option that `options` leaves empty.
inline Result<Receiver> try_open_receiver(ReceiverOptions options = {}) {
  if (!options.credentials.context()) {
    options.credentials = issue_credentials(kReceiverName);
  }
  if (options.listen.empty()) {
    options.listen = {"127.0.0.1:0"};
  }
  if (!options.receipts) {
    options.receipts = ReceiptStore::in_memory();
  }
  return Receiver::open(std::move(options));
}

inline Result<Sender> try_open_sender(SenderOptions options = {}) {
  if (!options.credentials.context()) {
    options.credentials = issue_credentials(kSenderName);
  }
  options.outbox = options.outbox.value_or(Outbox::in_memory());
  return Sender::open(std::move(options));
}

inline Receiver open_receiver(ReceiverOptions options = {}) {
  return unwrap_result(try_open_receiver(std::move(options)));
}

inline Sender open_sender(SenderOptions options = {}) {
  return unwrap_result(try_open_sender(std::move(options)));
}

inline Connection connect_sender(Sender& sender, std::vector<std::string> addresses) {
  return unwrap_result(sender.connect({.name = kReceiverName, .addresses = std::move(addresses)}));
}

/// A sender that is connecting to a receiver.
struct EndpointPair {
  explicit EndpointPair(ReceiverOptions receiver_options = {}, SenderOptions sender_options = {})
      : receiver(open_receiver(std::move(receiver_options))),
        sender(open_sender(std::move(sender_options))),
        connection(connect_sender(sender, receiver.get_addresses())) {}

  Receiver receiver;
  Sender sender;
  Connection connection;
};

/// Returns bytes that depend on `tag`.
inline std::vector<std::byte> make_payload(std::uint64_t tag, std::size_t size) {
  std::vector<std::uint64_t> words(size / 8 + 1);
  std::ranges::generate(words, std::mt19937_64(tag));
  const auto bytes = std::as_bytes(std::span(words)).first(size);
  return {bytes.begin(), bytes.end()};
}

inline bool has_expected_payload(const Message& message) {
  const auto expected = make_payload(message.tag(), message.payload().size());
  return expected.empty() ||
         std::memcmp(expected.data(), message.payload().data(), expected.size()) == 0;
}

inline MessageId send_message(Connection& connection, std::uint64_t tag, std::size_t size = 100) {
  return unwrap_result(connection.send(make_payload(tag, size), {.tag = tag}, kTestTimeout));
}

inline Message receive_message(Receiver& receiver) {
  std::optional<Message> message = receiver.receive(kTestTimeout);
  if (!message) {
    throw std::runtime_error("no message arrived");
  }
  return std::move(*message);
}

/// Throws if `condition` does not become true.
inline void wait_until(const std::function<bool()>& condition) {
  const Instant deadline = make_deadline(kTestTimeout);
  while (!condition()) {
    if (read_clock() > deadline) {
      throw std::runtime_error("wait_until timed out");
    }
    std::this_thread::sleep_for(1ms);
  }
}

/// Returns at least `count` completions, not yet acknowledged.
inline std::vector<Completion> collect_completions(Sender& sender, std::size_t count) {
  std::vector<Completion> completions;
  wait_until([&] {
    std::ranges::move(sender.poll_completions(10ms), std::back_inserter(completions));
    return completions.size() >= count;
  });
  return completions;
}

/// Collects `count` completions, expects each to be `delivered` and acknowledges it.
inline void expect_delivered(Sender& sender, std::size_t count) {
  std::vector<Completion> completions = collect_completions(sender, count);
  EXPECT_EQ(completions.size(), count);
  for (Completion& completion : completions) {
    EXPECT_EQ(completion.outcome(), Outcome::delivered) << "tag " << completion.tag();
    completion.acknowledge();
  }
}

/// Expects the unflagged messages with the tags `[first_tag, end_tag)` in order, and consumes them.
/// `may_be_flagged` is for a sender with several addresses or a standby: any 400 ms in which the
/// receiver does not hear it flag a first hand-over. So does a receiver's restart, if the outbox is
/// durable.
inline void consume_messages(Receiver& receiver, std::uint64_t first_tag, std::uint64_t end_tag,
                             bool may_be_flagged = false) {
  for (std::uint64_t tag = first_tag; tag < end_tag; ++tag) {
    Message message = receive_message(receiver);
    EXPECT_EQ(message.tag(), tag);
    EXPECT_TRUE(may_be_flagged || !message.redelivered()) << "tag " << tag;
    EXPECT_TRUE(has_expected_payload(message)) << "tag " << tag;
    message.consume();
  }
}

/// Discards the other events that it finds.
template <typename Endpoint>
Event wait_for_event(Endpoint& endpoint, EventKind kind) {
  std::vector<Event> events;
  wait_until([&] {
    events = endpoint.poll_events();
    std::erase_if(events, [kind](const Event& event) { return event.kind != kind; });
    return !events.empty();
  });
  return events.front();
}

inline bool is_readable(int descriptor, std::chrono::milliseconds timeout = 0ms) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

inline std::string get_port(const std::string& address) {
  return address.substr(address.rfind(':') + 1);
}

/// Collects the lines of a LogCallback.
class LogRecorder {
 public:
  LogCallback make_callback() {
    return [this](LogLevel /*level*/, std::string_view line) {
      const std::lock_guard lock(mutex_);
      text_.append(line).append("\n");
    };
  }

  bool contains(std::string_view text) {
    const std::lock_guard lock(mutex_);
    return text_.find(text) != std::string::npos;
  }

 private:
  std::mutex mutex_;
  std::string text_;
};

}  // namespace pullwire
