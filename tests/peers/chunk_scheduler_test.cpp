// Striping over two loopback connections to a server that the test drives, in virtual time.
#include "lab/peers/chunk_scheduler.hpp"

#include <gtest/gtest.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <limits>
#include <set>

#include "crypto/certificate_authority.hpp"
#include "lab/load/payload.hpp"
#include "runtime/net/socket_address.hpp"
#include "tests/support/private_network.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kChunkCount = 64;

class ChunkSchedulerTest : public testing::Test {
 protected:
  void SetUp() override {
    // A small receive buffer makes TCP stop acknowledging a stream that the server does not read.
    const int buffer_size = 16_KiB;
    setsockopt(listener_.get(), SOL_SOCKET, SO_RCVBUF, &buffer_size, sizeof buffer_size);
    SocketAddress address{};
    socklen_t size = sizeof address;
    getsockname(listener_.get(), &address.generic, &size);
    const SubflowConfig config{
        *authority_.issue_credentials("gateway"),
        "server",
        to_address(address),
        {.transport = Transport::tcp_cubic, .max_segment_size = 1400, .unsent_limit = 32_KiB}};
    std::vector<Subflow> subflows;
    subflows.emplace_back(config);
    subflows.emplace_back(config);
    scheduler_.emplace(MessageQueue(true, 16_MiB), std::move(subflows));
    exchange_until([this] {
      return std::ranges::all_of(scheduler_->get_subflows(), &Subflow::is_established) &&
             std::ranges::all_of(streams_, &TlsStream::is_established);
    });
    scheduler_->get_queue().push_message(0, generate_payload(1, {}, kChunkCount * kMaxChunkLength));
  }

  void exchange_until(const std::function<bool()>& condition) {
    const Instant deadline = read_clock() + 60s;
    while (!condition()) {
      ASSERT_LT(read_clock(), deadline);
      now_ += 5ms;
      scheduler_->transmit_chunks(now_);
      std::vector<AckFrame> acks;
      for (Subflow& subflow : scheduler_->get_subflows()) {
        pollfd request = subflow.get_poll_request();
        poll(&request, 1, 1);
        subflow.handle_events(request.revents, scratch_, acks);
      }
      run_server();
    }
  }

  void run_server() {
    if (UniqueDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
        socket) {
      streams_.push_back(std::make_unique<TlsStream>(std::move(socket), credentials_, ""));
    }
    // Each read must take a whole record, so that the next one starts with a header.
    std::array<ChunkHeader, kMaxRecordSize / sizeof(ChunkHeader) + 1> record;
    for (const auto& stream : std::span(streams_).subspan(unread_stream_count_)) {
      stream->receive_input(scratch_);
      while (stream->read_plaintext(std::as_writable_bytes(std::span(record))) > 0) {
        offsets_.insert(record[0].offset);
      }
    }
  }

  CertificateAuthority authority_ = *CertificateAuthority::generate_root("test");
  Credentials credentials_ = *authority_.issue_credentials("server");
  UniqueDescriptor listener_ =
      *open_tcp_listener(Address::from_ipv4(INADDR_LOOPBACK, 0), Transport::tcp_cubic);
  std::vector<std::unique_ptr<TlsStream>> streams_;
  std::size_t unread_stream_count_ = 0;
  std::set<std::uint32_t> offsets_;
  std::vector<std::byte> scratch_ = std::vector<std::byte>(256_KiB);
  std::optional<ChunkScheduler> scheduler_;
  Instant now_ = read_clock();
};

TEST_F(ChunkSchedulerTest, ReinjectsTheChunksOfAStalledSubflow) {
  unread_stream_count_ = 2;
  exchange_until(
      [this] { return std::ranges::all_of(scheduler_->get_subflows(), &Subflow::is_stalled); });
  unread_stream_count_ = 1;
  // Every chunk arrives but those that the unread socket has received and acknowledged.
  exchange_until([this] {
    int unread_bytes = 0;
    ioctl(streams_[0]->get_descriptor(), FIONREAD, &unread_bytes);
    return !scheduler_->get_queue().peek_chunk() &&
           offsets_.size() + unread_bytes / kMaxRecordSize >= kChunkCount;
  });
  EXPECT_EQ(streams_.size(), 2) << "the chunks were resent after a reconnect, not reinjected";
}

TEST_F(ChunkSchedulerTest, StaysStalledWhileAnyOverdueChunkIsUnacknowledged) {
  Subflow& subflow = scheduler_->get_subflows().front();
  const ChunkHeader header = scheduler_->get_queue().peek_chunk().value();
  subflow.write_chunk(header, scheduler_->get_queue().get_bytes(header));
  subflow.track_chunk(header, now_);
  const SentChunk first_chunk = subflow.get_sent_chunks().back();
  subflow.mark_overdue(first_chunk);
  subflow.mark_overdue({.end_offset = std::numeric_limits<std::uint64_t>::max()});
  exchange_until([&] {
    subflow.refresh_state(now_);
    return subflow.has_acknowledged(first_chunk);
  });
  EXPECT_TRUE(subflow.is_stalled());
}

TEST_F(ChunkSchedulerTest, ReconnectsAndResendsAfterAReset) {
  exchange_until([this] { return offsets_.size() == kChunkCount; });
  offsets_.clear();
  streams_.clear();
  exchange_until([this] { return offsets_.size() == kChunkCount && streams_.size() == 2; });
  EXPECT_TRUE(scheduler_->is_connected());
}

}  // namespace
}  // namespace pullwire::lab
