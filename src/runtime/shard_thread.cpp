#include "runtime/shard_thread.hpp"

#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

// A larger batch leaves the first-level cache before it is decrypted.
constexpr std::size_t kReadBufferCount = 16;
// A busy thread runs once per tick instead of once per input, because a wake-up costs as much as
// a dozen packets. See journal/receiver-threads.md.
constexpr Duration kTickInterval = 500us;
// The application's threads then poll too, because a wake-up from another CPU costs more than a
// timer's. They settle in time for the next tick.
constexpr Duration kApplicationPollInterval = kTickInterval / 2;

/// Tells whether inputs come often enough for ticks to save wake-ups.
class LoadMeter {
 public:
  bool record_inputs(Instant now, std::size_t input_count) {
    if (now >= window_end_) {
      was_busy_ = input_count_ >= kBusyInputCount && now < window_end_ + kWindow;
      window_end_ = now + kWindow;
      input_count_ = 0;
    }
    input_count_ += input_count;
    return was_busy_ || input_count_ >= kBusyInputCount;
  }

 private:
  static constexpr Duration kWindow = 10ms;
  static constexpr std::size_t kBusyInputCount = 4 * kWindow / kTickInterval;

  Instant window_end_;
  std::size_t input_count_ = 0;
  bool was_busy_ = false;
};

}  // namespace

ShardThread::ShardThread(std::uint32_t index, ReceiverShard& shard,
                         std::vector<const UdpSocket*> sockets, Inbox& inbox, ReceiptStore& store,
                         ResidentMemory& resident_memory, HandshakeSink handshake_sink)
    : index_(index),
      sockets_(std::move(sockets)),
      inbox_(inbox),
      mailbox_(inbox.get_mailbox(index)),
      store_(store),
      is_store_durable_(store.is_durable()),
      resident_memory_(resident_memory),
      handshake_sink_(std::move(handshake_sink)),
      shard_(shard),
      reader_(kReadBufferCount, kCoalescedBufferSize) {}

void ShardThread::start() {
  thread_ = start_thread("pullwire-shard", [this] { run_loop(); });
}

bool ShardThread::stop() {
  is_stopping_ = true;
  mailbox_.wake_thread();
  thread_.join();
  commit_worker_.stop();
  // What the application settled before `close` must not come again, even with no time to drain.
  commit_batch();
  handle_mailbox();
  produce_output();
  commit_batch();
  const bool is_drained = inspect_shard([this](ReceiverShard& shard, Instant now) {
    const bool was_drained = shard.is_drained();
    shard.close(now, output_);
    shard.take_events(events_);
    return was_drained;
  });
  inbox_.publish_events(events_);
  writer_.write_datagrams(output_, sockets_);
  return is_drained;
}

void ShardThread::run_loop() {
  std::vector<pollfd> poll_entries(1);
  for (const UdpSocket* socket : sockets_) {
    poll_entries.push_back({.fd = socket->get_descriptor(), .events = POLLIN});
  }
  LoadMeter load_meter;
  while (true) {
    const Instant start_time = read_clock();
    std::size_t input_count = read_sockets();
    // Settlements come last, so that those made during the reads leave with this round's packets.
    input_count += handle_mailbox();
    // After `handle_mailbox`, which consumes the wake-up from `stop`.
    if (is_stopping_) {
      return;
    }
    const bool is_busy = load_meter.record_inputs(start_time, input_count);
    poll_interval_ = is_busy ? kApplicationPollInterval : 0s;
    const Instant deadline = produce_output();
    if (deadline <= start_time) {
      continue;
    }
    if (is_busy && input_count > 0) {
      std::this_thread::sleep_until(start_time + kTickInterval);
    } else {
      mailbox_.wait_for_input(poll_entries, deadline);
    }
  }
}

std::size_t ShardThread::handle_mailbox() {
  mailbox_.take_input(settlements_, forwarded_);
  const auto datagrams = forwarded_.get_datagrams();
  const std::size_t input_count = settlements_.size() + datagrams.size();
  if (input_count > 0) {
    inspect_shard([&](ReceiverShard& shard, Instant now) {
      shard.handle_settlements(now, settlements_);
      for (const Datagram& datagram : datagrams) {
        shard.handle_datagram(now, datagram, output_);
      }
    });
    forwarded_.clear();
  }
  return input_count;
}

std::size_t ShardThread::read_sockets() {
  const Instant end_time = read_clock() + kTickInterval;
  std::size_t datagram_count = 0;
  bool has_more = true;
  while (has_more && read_clock() < end_time) {
    has_more = false;
    for (std::uint32_t socket_index = 0; socket_index < sockets_.size(); ++socket_index) {
      const auto datagrams = reader_.read_datagrams(*sockets_[socket_index], socket_index);
      has_more |= reader_.is_full();
      datagram_count += datagrams.size();
      const std::lock_guard lock(mutex_);
      shard_.prefetch_sessions(datagrams);
      const Instant now = read_clock();
      for (const Datagram& datagram : datagrams) {
        dispatch_datagram(now, datagram);
      }
    }
  }
  return datagram_count;
}

void ShardThread::dispatch_datagram(Instant now, const Datagram& datagram) {
  const PacketKind kind = get_packet_kind(datagram.bytes);
  if (kind == PacketKind::handshake) {
    handshake_sink_(datagram);
    return;
  }
  // The kernel steers a coalesced batch by its first datagram only.
  const std::uint32_t shard_index =
      kind == PacketKind::invalid
          ? index_
          : static_cast<std::uint32_t>(datagram.bytes[kSteeringByteOffset]) %
                inbox_.get_shard_count();
  if (shard_index == index_) {
    shard_.handle_datagram(now, datagram, output_);
  } else {
    inbox_.get_mailbox(shard_index).post_datagram(datagram);
  }
}

Instant ShardThread::produce_output() {
  const Instant deadline = inspect_shard([this](ReceiverShard& shard, Instant now) {
    shard.add_send_time(std::exchange(send_time_, 0s));
    // Committing first lets the outcomes leave with this round's packets.
    start_commit(now);
    const Instant next_time = shard.poll_transmit(now, output_);
    const bool has_new_input = start_commit(now);
    shard.take_deliveries(deliveries_);
    shard.take_events(events_);
    return has_new_input ? Instant() : next_time;
  });
  resident_memory_.check_usage();
  inbox_.publish_events(events_);
  inbox_.publish_deliveries(deliveries_, poll_interval_);
  if (!output_.get_transmits().empty()) {
    const Instant start_time = read_clock();
    writer_.write_datagrams(output_, sockets_);
    send_time_ = read_clock() - start_time;
  }
  return deadline;
}

bool ShardThread::start_commit(Instant now) {
  const ReceiptBatch* batch = shard_.take_receipt_batch(now);
  if (batch == nullptr) {
    return false;
  }
  if (is_store_durable_) {
    pending_batch_ = batch;
    commit_worker_.post_task([this] { commit_batch(); });
    return false;
  }
  shard_.handle_receipt_result(now, store_.commit_receipts(batch->receipts, batch->compactions));
  return true;
}

void ShardThread::commit_batch() {
  const ReceiptBatch* batch = inspect_shard([this](ReceiverShard& /*shard*/, Instant /*now*/) {
    return std::exchange(pending_batch_, {});
  });
  if (batch != nullptr) {
    const Status status = store_.commit_receipts(batch->receipts, batch->compactions);
    update_shard(
        [&](ReceiverShard& shard, Instant now) { shard.handle_receipt_result(now, status); });
  }
}

}  // namespace pullwire
