// Measures a directory outbox with a long backlog, through the public API and over loopback. Each
// phase is a process of its own, so that its peak RSS is known.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/check.hpp"
#include "crypto/certificate_authority.hpp"
#include "pullwire/pullwire.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/os/system.hpp"

namespace pullwire {
namespace {

constexpr const char* kReceiverName = "receiver.test";

template <typename T>
T require_value(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
    std::_Exit(EXIT_FAILURE);
  }
  return std::move(*result);
}

pid_t start_process(const std::function<void()>& function) {
  const pid_t pid = fork();
  PW_CHECK(pid >= 0);
  if (pid == 0) {
    function();
    std::_Exit(EXIT_SUCCESS);
  }
  return pid;
}

/// Returns whether the phase exited with 0 or was killed by SIGKILL.
bool run_phase(std::string_view name, const std::function<void()>& function) {
  int status = 0;
  rusage usage{};
  wait4(start_process(function), &status, 0, &usage);
  fmt::print("{}: peak RSS {} MiB\n", name, usage.ru_maxrss / 1024);
  return status == 0 || (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL);
}

class BacklogBenchmark {
 public:
  BacklogBenchmark(std::filesystem::path directory, std::uint64_t count, std::size_t size)
      : directory_(std::move(directory)), count_(count), payload_(size) {}

  bool run_phases() {
    bool has_succeeded = run_phase("fill", [this] { fill_outbox(); });
    read_files();
    has_succeeded &= run_with_receiver("drain", false, [this] { drain_outbox(); });
    fmt::print("after the drain: {:.1f} MiB on disk\n", count_disk_bytes() / 1_MiB);
    std::filesystem::remove_all(directory_);
    for (const bool holds_first : {false, true}) {
      has_succeeded &= run_with_receiver(holds_first ? "first held" : "none held", holds_first,
                                         [this] { send_unordered_messages(); });
    }
    return has_succeeded;
  }

 private:
  Sender open_sender(Outbox outbox) const {
    return require_value(
        Sender::open({.credentials = require_value(authority_.issue_credentials("sender.test")),
                      .outbox = outbox}));
  }

  Connection connect_receiver(Sender& sender) const {
    return require_value(sender.connect({.name = kReceiverName, .addresses = {address_}}));
  }

  void print_rate(std::string_view phase, Instant start) const {
    const double seconds = to_seconds(read_clock() - start);
    const double rate = static_cast<double>(count_) / seconds;
    fmt::print("{}: {:.2f} s, {:.0f} messages/s, {:.0f} MB/s\n", phase, seconds, rate,
               rate * static_cast<double>(payload_.size()) / 1e6);
  }

  /// Returns whether the sender accepted the message.
  bool try_send(Connection& connection, std::uint64_t tag, bool is_ordered) {
    std::memcpy(payload_.data(), &tag, sizeof(tag));
    return static_cast<bool>(connection.try_send(payload_, {.tag = tag, .ordered = is_ordered}));
  }

  /// Ends with SIGKILL, while a commit of further messages is likely to be under way.
  void fill_outbox() {
    Sender sender = open_sender(Outbox::in_directory(directory_));
    Connection connection = connect_receiver(sender);
    const Instant start = read_clock();
    for (std::uint64_t tag = 0, stored_count = 0; stored_count < count_;) {
      const bool is_accepted = try_send(connection, tag, true);
      tag += is_accepted ? 1 : 0;
      if (is_accepted && tag < count_) {
        continue;
      }
      sender.poll_completions(1ms);
      for (const Event& event : sender.poll_events()) {
        stored_count =
            event.kind == EventKind::stored ? event.ranges.back().sequences.end : stored_count;
      }
    }
    print_rate("fill", start);
    PW_CHECK(std::raise(SIGKILL) == 0);
  }

  void evict_files() const {
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      const UniqueDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      fdatasync(file.get());
      posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }

  double count_disk_bytes() const {
    double size = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      size += static_cast<double>(entry.file_size());
    }
    return size;
  }

  /// Times a plain sequential read, as the disk's limit. Leaves nothing in the page cache.
  void read_files() const {
    evict_files();
    const Instant start = read_clock();
    std::vector<char> buffer(1_MiB);
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      for (std::ifstream file(entry.path()); file.read(buffer.data(), std::ssize(buffer));) {
      }
    }
    fmt::print("plain read of {:.0f} MB: {:.0f} MB/s\n", count_disk_bytes() / 1e6,
               count_disk_bytes() / 1e6 / to_seconds(read_clock() - start));
    evict_files();
  }

  static std::uint64_t acknowledge_outcomes(Sender& sender, Duration timeout) {
    std::vector<Completion> completions = sender.poll_completions(timeout);
    for (Completion& completion : completions) {
      PW_CHECK(completion.outcome() == Outcome::delivered);
      completion.acknowledge();
    }
    return completions.size();
  }

  void drain_outbox() {
    const Credentials credentials = require_value(authority_.issue_credentials("sender.test"));
    Instant start = read_clock();
    Sender sender = require_value(
        Sender::open({.credentials = credentials, .outbox = Outbox::in_directory(directory_)}));
    Connection connection = connect_receiver(sender);
    fmt::print("open: {:.0f} ms\n", 1e3 * to_seconds(read_clock() - start));
    start = read_clock();
    const std::uint64_t pending_count = sender.get_statistics().connections.at(0).pending_messages;
    PW_CHECK(pending_count >= count_);
    for (std::uint64_t count = 0; count < pending_count;) {
      count += acknowledge_outcomes(sender, 1s);
    }
    print_rate("drain", start);
  }

  /// Uses an outbox in memory, and so also shows the limit of the link.
  void send_unordered_messages() {
    Sender sender = open_sender(Outbox::in_memory());
    Connection connection = connect_receiver(sender);
    const Instant start = read_clock();
    for (std::uint64_t tag = 0, completed_count = 0; completed_count + 1 < count_;) {
      if (tag < count_ && try_send(connection, tag, false)) {
        ++tag;
      } else {
        completed_count += acknowledge_outcomes(sender, 1s);
      }
    }
    print_rate("unordered, from memory", start);
  }

  [[noreturn]] void run_receiver(bool holds_first) const {
    Receiver receiver = require_value(
        Receiver::open({.credentials = require_value(authority_.issue_credentials(kReceiverName)),
                        .listen = {address_},
                        .link_rate = 40_gbit,
                        .receipts = ReceiptStore::in_memory()}));
    std::vector<Message> held_messages;
    while (true) {
      for (Message& message : receiver.receive_batch(1s, 256)) {
        const std::uint64_t tag = message.tag();
        PW_CHECK(message.payload().size() == payload_.size() &&
                 std::memcmp(message.payload().data(), &tag, sizeof(tag)) == 0);
        if (holds_first && tag == 0) {
          held_messages.push_back(std::move(message));
        } else {
          message.consume();
        }
      }
    }
  }

  bool run_with_receiver(std::string_view name, bool holds_first,
                         const std::function<void()>& function) const {
    const pid_t receiver = start_process([&] { run_receiver(holds_first); });
    std::this_thread::sleep_for(500ms);
    const bool has_succeeded = run_phase(name, function);
    kill(receiver, SIGKILL);
    rusage usage{};
    wait4(receiver, nullptr, 0, &usage);
    fmt::print("{}: receiver's peak RSS {} MiB\n", name, usage.ru_maxrss / 1024);
    return has_succeeded;
  }

  std::filesystem::path directory_;
  std::uint64_t count_;
  std::vector<std::byte> payload_;
  CertificateAuthority authority_ = require_value(CertificateAuthority::generate_root("root.test"));
  /// A loopback address that no other process uses.
  std::string address_ =
      to_string(Address::from_ipv4((127U << 24U) + (1U << 23U) + getpid(), 7500));
};

}  // namespace
}  // namespace pullwire

int main(int argc, char** argv) {
  const std::uint64_t count = argc == 4 ? std::strtoull(argv[2], nullptr, 10) : 0;
  const std::uint64_t size = argc == 4 ? std::strtoull(argv[3], nullptr, 10) : 0;
  if (count == 0 || size < sizeof(std::uint64_t) || std::filesystem::exists(argv[1])) {
    fmt::print(stderr, "usage: {} NEW_DIRECTORY MESSAGE_COUNT MESSAGE_SIZE (at least 8)\n",
               argv[0]);
    return EXIT_FAILURE;
  }
  // The phases end without flushing their streams.
  PW_CHECK(std::setvbuf(stdout, nullptr, _IOLBF, 0) == 0);
  return pullwire::BacklogBenchmark(argv[1], count, size).run_phases() ? EXIT_SUCCESS
                                                                       : EXIT_FAILURE;
}
