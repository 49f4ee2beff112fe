// What `exit`, `fork` and the limits of a process do to its endpoints.
#include <pthread.h>
#include <sys/eventfd.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/unique_descriptor.hpp"
#include "runtime/os/cpu_quota.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/support/forked_child.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

[[noreturn]] void exit_during_handshakes() {
  // `exit` destroys no local object, so the threads of the endpoints keep running.
  Receiver receiver = open_receiver({});
  std::vector<Sender> senders;
  for (int index = 0; index < 16; ++index) {
    senders.push_back(open_sender({.credentials = issue_credentials(std::to_string(index))}));
  }
  for (Sender& sender : senders) {
    connect_sender(sender, receiver.get_addresses());
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): that is the subject of the test.
}

TEST(ProcessDeathTest, ExitDuringHandshakesDoesNotCrash) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  for (int index = 0; index < 10; ++index) {
    EXPECT_EXIT(exit_during_handshakes(), testing::ExitedWithCode(0), "");
  }
}

TEST(ProcessTest, AForkedChildCannotUseOrStopItsParentsEndpoints) {
  auto pair = std::make_unique<EndpointPair>();
  send_message(pair->connection, 0, 100_KiB);
  Message held = receive_message(pair->receiver);
  ForkedChild child([&] {
    const auto is_closed = [](const auto& result) {
      return !result && result.error().code == ErrorCode::closed;
    };
    held.reject(1, "by the child");
    const bool is_refused =
        is_closed(pair->connection.try_send(make_payload(1, 10))) &&
        is_closed(pair->sender.flush(kNoTimeout)) && is_closed(pair->sender.close(kNoTimeout)) &&
        is_closed(pair->receiver.close(kNoTimeout)) && !pair->receiver.receive(kNoTimeout) &&
        pair->sender.poll_completions(kNoTimeout).empty();
    pair.reset();
    return is_refused;
  });
  EXPECT_TRUE(child.join_child());
  held.consume();
  send_message(pair->connection, 1);
  consume_messages(pair->receiver, 1, 2);
  expect_delivered(pair->sender, 2);
  EXPECT_EQ(pair->sender.get_statistics().connections.at(0).reconnects, 0);
}

TEST(ProcessTest, AForkedChildKeepsNoPortOrDirectoryOfItsParent) {
  const TemporaryDirectory directory;
  std::string address = "127.0.0.1:0";
  const auto open_endpoints = [&] {
    Receiver receiver = open_receiver(
        {.listen = {address},
         .receipts = unwrap_result(ReceiptStore::in_directory(directory.get_path() / "receipts"))});
    address = receiver.get_addresses().at(0);
    return std::pair(
        std::move(receiver),
        open_sender({.outbox = Outbox::in_directory(directory.get_path() / "outbox")}));
  };
  std::optional endpoints = open_endpoints();
  ForkedChild child([] { return true; });
  endpoints.reset();
  EXPECT_NO_THROW(open_endpoints());
  EXPECT_TRUE(child.join_child());
}

// ThreadSanitizer allows threads in a child only if the parent has a single thread at the `fork`.
TEST(ProcessTest, AForkedChildOpensItsOwnEndpoints) {
  ForkedChild child([] {
    EndpointPair pair;
    send_message(pair.connection, 1);
    return receive_message(pair.receiver).tag() == 1;
  });
  EXPECT_TRUE(child.join_child());
}

TEST(ProcessTest, AForkWaitsForADescriptorThatIsBeingOpened) {
  std::promise<int> opened_value;
  std::packaged_task<UniqueDescriptor()> open_descriptor([&] {
    return UniqueDescriptor::open_private([&] {
      const int value = eventfd(0, EFD_CLOEXEC);
      opened_value.set_value(value);
      std::this_thread::sleep_for(100ms);
      return value;
    });
  });
  std::future<UniqueDescriptor> descriptor = open_descriptor.get_future();
  // ThreadSanitizer would report a joinable thread as leaked by the child.
  std::thread(std::move(open_descriptor)).detach();
  const int value = opened_value.get_future().get();
  ForkedChild child([value] { return eventfd_write(value, 1) != 0; });
  EXPECT_TRUE(child.join_child());
  EXPECT_EQ(eventfd_write(descriptor.get().get(), 1), 0);
}

// A thread's stack of this size cannot be mapped, so no thread starts.
void set_default_stack_size(std::size_t size) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
}

TEST(ProcessTest, AReceiverOpensWithAllItsThreadsOrNotAtAll) {
  const TemporaryDirectory directory;
  const ReceiverOptions options{
      .credentials = issue_credentials(kReceiverName),
      .listen = {"127.0.0.1:0"},
      .receipts = unwrap_result(ReceiptStore::in_directory(directory.get_path())),
      .authorize = [](std::string_view /*name*/) { return true; }};
  Receiver receiver = unwrap_result(Receiver::open(options));
  std::array senders = {open_sender(), open_sender({.credentials = issue_credentials("other")})};

  set_default_stack_size(std::size_t{1} << 60U);
  EXPECT_THAT(Receiver::open(options), IsError(ErrorCode::limit_exceeded, "thread"));
  for (Sender& sender : senders) {
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_message(connection, 0, 1_MiB);
  }
  receive_message(receiver).release(1ms);
  receive_message(receiver).consume();
  receive_message(receiver).consume();
  for (Sender& sender : senders) {
    expect_delivered(sender, 1);
  }
  set_default_stack_size(8_MiB);
}

TEST(ProcessTest, TheCpuQuotaIsTheTightestOfAControlGroupsAncestors) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::string& path, const std::string& text) {
    std::filesystem::create_directories((root.get_path() / path).parent_path());
    std::ofstream(root.get_path() / path) << text;
  };
  write_file("proc/self/cgroup", "0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 3);

  write_file("proc/self/cgroup", "5:cpuset:/\n4:cpu,cpuacct:/docker/1\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 1);
}

}  // namespace
}  // namespace pullwire
