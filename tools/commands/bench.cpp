// `pullwire bench`
#include <fmt/format.h>

#include <cmath>

#include "commands/commands.hpp"
#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "crypto/certificate_authority.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {
namespace {

constexpr Duration kConnectTimeout = 10s;
constexpr Duration kDrainTimeout = 30s;
/// Loopback has no link to protect.
constexpr std::uint64_t kLoopbackLinkRate = 100_gbit;

/// Latencies in buckets that are 1% wide.
class LatencyHistogram {
 public:
  void add_latency(Duration latency) {
    ++counts_[static_cast<std::size_t>(std::log1p(std::max<double>(latency.count(), 0)) * kScale)];
    ++total_count_;
  }

  double get_percentile_seconds(double fraction) const {
    const double rank = std::ceil(fraction * static_cast<double>(total_count_));
    std::size_t index = 0;
    for (std::uint64_t count = counts_[0]; static_cast<double>(count) < rank;) {
      count += counts_[++index];
    }
    return std::exp(static_cast<double>(index + 1) / kScale) * 1e-9;
  }

  std::uint64_t get_count() const { return total_count_; }

 private:
  static constexpr double kScale = 100;
  /// The logarithm of the largest Duration is below 44.
  std::array<std::uint64_t, 4400> counts_{};
  std::uint64_t total_count_ = 0;
};

void discard_messages(Receiver& receiver, const std::stop_token& stop) {
  while (!stop.stop_requested() && (stop.stop_possible() || !is_stop_requested())) {
    std::vector<Message> messages = receiver.receive_batch(kPollInterval);
    Message::consume_all(messages);
    receiver.poll_events();
  }
}

void wait_until_connected(Sender& sender) {
  const Instant deadline = make_deadline(kConnectTimeout);
  while (read_clock() < deadline && !is_stop_requested()) {
    sender.poll_completions(kPollInterval);
    for (const Event& event : sender.poll_events()) {
      if (event.kind == EventKind::connected) {
        return;
      }
      if (is_refusal(event)) {
        throw std::runtime_error(event.error->message);
      }
    }
  }
  throw std::runtime_error("the receiver does not answer; try `pullwire doctor`");
}

class BenchCommand final : public Command {
 public:
  BenchCommand() {
    options.add_value("size", "SIZE", size_, parse_size, "Message size (default 2 KiB)");
    options.add_value("duration", "DURATION", duration_, parse_duration, "Default 5s");
    options.add_value("rate", "COUNT", rate_, parse_count,
                      "Messages per second (default: as many as the send buffer accepts)");
    sender_settings_.add_options(options);
    receiver_settings_.add_options(options);
    endpoint_.add_options(options);
    endpoint_.add_audit_options(options);
  }

  int run(const Output& output) override {
    const bool is_client = !sender_settings_.connection.addresses.empty();
    const bool is_server = !receiver_settings_.receiver.listen.empty();
    if (is_client && is_server) {
      throw UsageError("pass --listen on one host and --to on the other, or neither for loopback");
    }
    if (!is_client && !is_server && !endpoint_.audit.directory.empty()) {
      throw UsageError("--audit needs --listen or --to, because each end has its own log");
    }
    install_signal_handlers();
    Output::start_writer_threads(false);
    endpoint_.max_message_size = std::max(endpoint_.max_message_size, size_);
    if (is_client) {
      return run_client(endpoint_.load_credentials(), output);
    }
    if (!is_server) {
      return run_loopback(output);
    }
    const Credentials credentials = endpoint_.load_credentials();
    Receiver receiver = open_receiver(credentials, output);
    print_addresses(receiver, credentials, output);
    discard_messages(receiver, {});
    check_status(receiver.close(kPollInterval));
    return 0;
  }

 private:
  Receiver open_receiver(const Credentials& credentials, const Output& output) const {
    return receiver_settings_.open_receiver(endpoint_, credentials, ReceiptStore::in_memory(),
                                            output);
  }

  int run_loopback(const Output& output) {
    const auto authority = get_value(CertificateAuthority::generate_root("bench-ca"));
    receiver_settings_.receiver.listen = {"127.0.0.1:0"};
    if (!options.find_option("link_rate")->is_set) {
      receiver_settings_.receiver.link_rate = kLoopbackLinkRate;
    }
    Receiver receiver = open_receiver(get_value(authority.issue_credentials("receiver")), output);
    const std::jthread consumer(
        [&](const std::stop_token& stop) { discard_messages(receiver, stop); });
    sender_settings_.connection.name = "receiver";
    sender_settings_.connection.addresses = receiver.get_addresses();
    return run_client(get_value(authority.issue_credentials("sender")), output);
  }

  int run_client(const Credentials& credentials, const Output& output) {
    Sender sender = sender_settings_.open_sender(endpoint_, credentials, output);
    Connection connection =
        get_value(sender.connect(sender_settings_.make_connect_options(endpoint_)));
    wait_until_connected(sender);
    const std::vector<std::byte> payload(size_);
    start_ = read_clock();
    std::uint64_t sent_count = 0;
    for (Duration elapsed{}; elapsed < duration_ && !is_stop_requested();) {
      Duration wait{};
      for (int burst = 0; burst < 64 && wait == 0s && elapsed < duration_; ++burst) {
        // At a fixed rate, latency counts from the scheduled time, so back-pressure is included.
        const Duration due =
            rate_ == 0 ? elapsed : from_seconds(static_cast<double>(sent_count) / rate_);
        if (due > elapsed) {
          wait = due - elapsed;
        } else if (send_message(connection, payload, due)) {
          ++sent_count;
        } else {
          wait = kPollInterval;
        }
        elapsed = read_clock() - start_;
      }
      collect_outcomes(sender, std::min(wait, kPollInterval));
      elapsed = read_clock() - start_;
    }
    const Instant deadline = make_deadline(is_stop_requested() ? 1s : kDrainTimeout);
    while (completed_count_ < sent_count && read_clock() < deadline) {
      collect_outcomes(sender, kPollInterval);
    }
    print_report(sent_count, output);
    return latencies_.get_count() == sent_count ? 0 : kExitFailure;
  }

  static bool send_message(Connection& connection, std::span<const std::byte> payload,
                           Duration due) {
    const auto id = connection.try_send(payload, {.tag = static_cast<std::uint64_t>(due.count())});
    if (!id && id.error().code != ErrorCode::would_block) {
      throw_error(id.error());
    }
    return static_cast<bool>(id);
  }

  void collect_outcomes(Sender& sender, Duration timeout) {
    std::vector<Completion> completions = sender.poll_completions(timeout);
    const Duration elapsed = read_clock() - start_;
    for (const Completion& completion : completions) {
      if (completion.outcome() == Outcome::delivered) {
        latencies_.add_latency(elapsed - Duration(completion.tag()));
      }
      ++completed_count_;
    }
    Completion::acknowledge_all(completions);
    sender.poll_events();
  }

  void print_report(std::uint64_t sent_count, const Output& output) const {
    const double seconds = to_seconds(read_clock() - start_);
    const double rate = static_cast<double>(latencies_.get_count()) / seconds;
    const double byte_rate = rate * static_cast<double>(size_);
    const auto get_percentile = [&](double fraction) {
      return latencies_.get_percentile_seconds(fraction);
    };
    output.print_result(
        {{"message_size", size_},
         {"sent_messages", sent_count},
         {"delivered_messages", latencies_.get_count()},
         {"seconds", seconds},
         {"messages_per_second", rate},
         {"bytes_per_second", byte_rate},
         {"p50_seconds", get_percentile(0.5)},
         {"p99_seconds", get_percentile(0.99)},
         {"max_seconds", get_percentile(1)}},
        fmt::format("{} of {} messages delivered: {:.0f} messages/s, {:.1f} MB/s; send to "
                    "delivered p50 {}, p99 {}, max {}",
                    latencies_.get_count(), sent_count, rate, byte_rate / 1e6,
                    format_seconds(get_percentile(0.5)), format_seconds(get_percentile(0.99)),
                    format_seconds(get_percentile(1))));
  }

  std::uint64_t size_ = 2_KiB;
  Duration duration_ = 5s;
  std::uint32_t rate_ = 0;
  SenderSettings sender_settings_;
  ReceiverSettings receiver_settings_;
  EndpointSettings endpoint_;
  Instant start_;
  LatencyHistogram latencies_;
  std::uint64_t completed_count_ = 0;
};

}  // namespace

std::unique_ptr<Command> create_bench_command() {
  return std::make_unique<BenchCommand>();
}

}  // namespace pullwire::tool
