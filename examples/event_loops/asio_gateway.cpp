// Sends 1,000 messages from an Asio event loop, without blocking it, and waits for their outcomes.
// Usage: asio-gateway CERTIFICATE PRIVATE_KEY AUTHORITY RECEIVER_NAME HOST:PORT
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <cstdlib>
#include <iostream>
#include <pullwire/pullwire.hpp>

namespace {

constexpr std::uint64_t kMessageCount = 1000;
constexpr std::size_t kMessageSize = 32 * 1024;

template <typename T>
T get_or_exit(pullwire::Result<T> result) {
  if (!result) {
    std::cerr << result.error().message << '\n';
    std::quick_exit(EXIT_FAILURE);
  }
  return *std::move(result);
}

class Gateway {
 public:
  // Asio closes the descriptor that it is given, so it gets a duplicate.
  Gateway(asio::io_context& context, pullwire::Sender& sender, pullwire::Connection connection)
      : sender_(sender),
        connection_(std::move(connection)),
        readiness_(context, dup(sender.get_descriptor())) {}

  void make_progress() {
    for (const pullwire::Event& event : sender_.poll_events()) {
      if (event.error) {
        std::cerr << to_string(event.kind) << ": " << event.error->message << '\n';
      }
    }
    for (pullwire::Completion& completion : sender_.poll_completions({})) {
      delivered_count_ += completion.outcome() == pullwire::Outcome::delivered ? 1 : 0;
      ++completed_count_;
      completion.acknowledge();
    }
    send_until_full();
    if (completed_count_ < kMessageCount) {
      readiness_.async_wait(asio::posix::stream_descriptor::wait_read,
                            [this](const std::error_code& error) {
                              if (!error) {
                                make_progress();
                              }
                            });
    }
  }

  std::uint64_t get_delivered_count() const { return delivered_count_; }

 private:
  // After `would_block`, a `writable` event makes the descriptor readable.
  void send_until_full() {
    for (; sent_count_ < kMessageCount; ++sent_count_) {
      auto id = connection_.try_send(payload_, {.tag = sent_count_});
      if (!id && id.error().code == pullwire::ErrorCode::would_block) {
        return;
      }
      get_or_exit(std::move(id));
    }
  }

  pullwire::Sender& sender_;
  pullwire::Connection connection_;
  asio::posix::stream_descriptor readiness_;
  std::vector<std::byte> payload_ = std::vector<std::byte>(kMessageSize);
  std::uint64_t sent_count_ = 0;
  std::uint64_t completed_count_ = 0;
  std::uint64_t delivered_count_ = 0;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 6) {
    std::cerr << "usage: asio-gateway CERTIFICATE PRIVATE_KEY AUTHORITY RECEIVER_NAME HOST:PORT\n";
    return 2;
  }
  const auto credentials =
      get_or_exit(pullwire::Credentials::load_files({arguments[1], arguments[2], arguments[3]}));
  auto sender = get_or_exit(pullwire::Sender::open(
      {.credentials = credentials, .outbox = pullwire::Outbox::in_memory()}));
  asio::io_context context;
  Gateway gateway(context, sender,
                  get_or_exit(sender.connect({.name = arguments[4], .addresses = {arguments[5]}})));
  gateway.make_progress();
  context.run();
  std::cout << gateway.get_delivered_count() << " of " << kMessageCount << " delivered\n"
            << std::flush;
  return std::cout && gateway.get_delivered_count() == kMessageCount ? 0 : 1;
}
