#include "runtime/receiver/handshake_thread.hpp"

#include <algorithm>

namespace pullwire {

HandshakeThread::HandshakeThread(TlsEngine& engine, RandomSource& random, DatapathList datapaths,
                                 Callbacks callbacks)
    : server_(engine, random), datapaths_(std::move(datapaths)), callbacks_(std::move(callbacks)) {}

void HandshakeThread::start() {
  thread_ = start_thread("pullwire-tls", [this] { run_loop(); });
}

void HandshakeThread::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
  std::ranges::for_each(datapaths_, &Datapath::close_send_sockets);
}

void HandshakeThread::post_datagram(const Datagram& datagram) {
  {
    const std::lock_guard lock(mutex_);
    datagrams_.push_datagram(datagram);
  }
  condition_.notify_one();
}

void HandshakeThread::post_reply(std::uint64_t handshake_id, std::vector<std::byte> reply) {
  {
    const std::lock_guard lock(mutex_);
    replies_.emplace_back(handshake_id, std::move(reply));
  }
  condition_.notify_one();
}

void HandshakeThread::run_loop() {
  TransmitQueue output;
  Instant deadline = kNever;
  while (true) {
    DatagramBacklog datagrams;
    Replies replies;
    {
      std::unique_lock lock(mutex_);
      condition_.wait_until(lock, deadline, [this] {
        return is_stopping_ || !datagrams_.empty() || !replies_.empty();
      });
      if (is_stopping_) {
        return;
      }
      std::swap(datagrams, datagrams_);
      replies.swap(replies_);
    }
    const Instant now = read_clock();
    for (const Datagram& datagram : datagrams.get_datagrams()) {
      server_.handle_datagram(now, datagram, output);
    }
    for (const auto& [handshake_id, reply] : replies) {
      server_.send_reply(now, handshake_id, reply);
    }
    deadline = server_.poll_transmit(now, output);
    for (const HandshakeFailure& failure : server_.take_failures()) {
      callbacks_.handle_failure(failure);
    }
    flush_datagrams(now, datapaths_, output);
    for (IncomingHandshake& handshake : server_.take_incoming()) {
      callbacks_.handle_incoming(*this, std::move(handshake));
    }
  }
}

}  // namespace pullwire
