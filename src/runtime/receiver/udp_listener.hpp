// A receiver thread's UDP sockets.
#pragma once

#include "runtime/net/datagram_reader.hpp"
#include "runtime/net/datagram_writer.hpp"
#include "runtime/net/datapath.hpp"
#include "runtime/receiver/overflow_writer.hpp"
#include "runtime/receiver/reply_router.hpp"

namespace pullwire {

class UdpListener final : public Datapath {
 public:
  /// `sockets` is indexed by `Route::socket_index`. Without `is_reader`, it can only write.
  UdpListener(std::vector<const UdpSocket*> sockets, bool is_reader);

  bool read_datagrams(const BatchHandler& handle_batch) override;
  void write_datagrams(Instant now, const TransmitQueue& queue) override;
  std::vector<int> list_descriptors() const override;
  void close_send_sockets() override { overflow_writer_.reset(); }

 private:
  /// A larger batch leaves the first-level cache before it is decrypted.
  static constexpr std::size_t kReadBufferCount = 16;

  struct Input {
    DatagramReader reader{kReadBufferCount, kCoalescedBufferSize};
    ReplyRouter reply_router;
  };

  const std::vector<const UdpSocket*> sockets_;
  const std::unique_ptr<Input> input_;
  DatagramWriter writer_;
  /// Created when a send buffer is first full.
  std::unique_ptr<OverflowWriter> overflow_writer_;
};

}  // namespace pullwire
