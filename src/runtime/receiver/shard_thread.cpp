#include "runtime/receiver/shard_thread.hpp"

#include "runtime/receiver/tick_pacer.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

// A backlog in the sockets is read for this long, or for a tick, before the output is sent.
constexpr Duration kMinReadTime = 500us;
// With a longer one, more settlements would miss the next tick.
constexpr Duration kMaxDeliveryPollInterval = 250us;
// One read can hold a whole window of tiny messages. Passing them on in parts keeps their memory
// in the cache, and lets the application work at the same time.
constexpr std::size_t kMaxNewDeliveryCount = 512;

}  // namespace

ShardThread::ShardThread(std::uint32_t index, ReceiverShard& shard, DatapathList datapaths,
                         Inbox& inbox, StoreExecutor& executor, ResidentMemory& resident_memory,
                         HandshakeSinks handshake_sinks)
    : index_(index),
      datapaths_(std::move(datapaths)),
      inbox_(inbox),
      mailbox_(inbox.get_mailbox(index)),
      executor_(executor),
      resident_memory_(resident_memory),
      handshake_sinks_(std::move(handshake_sinks)),
      shard_(shard) {}

void ShardThread::start() {
  thread_ = start_thread("pullwire-shard", [this] { run_loop(); });
}

void ShardThread::end_ownerships() {
  is_ending_ownerships_ = true;
  mailbox_.wake_thread();
}

bool ShardThread::stop() {
  is_stopping_ = true;
  mailbox_.wake_thread();
  if (thread_.joinable()) {
    thread_.join();
  }
  const bool is_drained = inspect_shard([this](ReceiverShard& shard, Instant now) {
    const bool was_drained = shard.is_drained();
    shard.close(now, output_);
    shard.take_events(events_);
    return was_drained;
  });
  inbox_.publish_events(events_);
  flush_datagrams(read_clock(), datapaths_, output_);
  std::ranges::for_each(datapaths_, &Datapath::close_send_sockets);
  return is_drained;
}

void ShardThread::run_loop() {
  std::vector<pollfd> poll_entries(1);
  for (const auto& datapath : datapaths_) {
    for (const int descriptor : datapath->list_descriptors()) {
      poll_entries.push_back({.fd = descriptor, .events = POLLIN});
    }
  }
  TickPacer tick_pacer;
  Duration tick_interval{};
  while (true) {
    const Instant start_time = read_clock();
    std::size_t input_count = read_sockets(start_time + std::max(tick_interval, kMinReadTime));
    const bool is_ending_ownerships = is_ending_ownerships_;
    // Settlements come last, so that those made during the reads leave with this round's packets.
    input_count += handle_mailbox();
    // After `handle_mailbox`, which consumes the wake-up from `stop`.
    if (is_stopping_) {
      return;
    }
    if (is_ending_ownerships) {
      inspect_shard([](ReceiverShard& shard, Instant /*now*/) { shard.end_ownerships(); });
    } else if (is_ending_ownerships_) {
      continue;
    }
    tick_pacer.record_round(start_time, input_count, cpu_time_);
    tick_interval = tick_pacer.get_tick_interval(round_trip_time_);
    // The application's threads then poll too, because a wake-up from another CPU costs more than
    // a timer's. They settle in time for the next tick.
    poll_interval_ = std::min(tick_interval / 2, kMaxDeliveryPollInterval);
    const Instant deadline = produce_output();
    if (deadline <= start_time) {
      continue;
    }
    if (tick_interval > 0s && input_count > 0) {
      std::this_thread::sleep_until(start_time + tick_interval);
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

std::size_t ShardThread::read_sockets(Instant end_time) {
  std::size_t datagram_count = 0;
  const Datapath::BatchHandler handle_batch = [&](std::span<Datagram> datagrams) {
    datagram_count += datagrams.size();
    while (!(datagrams = dispatch_datagrams(datagrams)).empty()) {
      inbox_.notify_application(poll_interval_);
      datagram_count += handle_mailbox();
    }
  };
  bool has_more = false;
  do {
    has_more = false;
    for (const auto& datapath : datapaths_) {
      has_more |= datapath->read_datagrams(handle_batch);
    }
  } while (has_more && read_clock() < end_time);
  return datagram_count;
}

std::span<Datagram> ShardThread::dispatch_datagrams(std::span<Datagram> datagrams) {
  const std::lock_guard lock(mutex_);
  shard_.prefetch_sessions(datagrams);
  const Instant now = read_clock();
  for (; !datagrams.empty(); datagrams = datagrams.subspan(1)) {
    if (shard_.count_new_deliveries() >= kMaxNewDeliveryCount) {
      shard_.push_deliveries();
      break;
    }
    dispatch_datagram(now, datagrams.front());
  }
  return datagrams;
}

void ShardThread::dispatch_datagram(Instant now, const Datagram& datagram) {
  const PacketKind kind = get_packet_kind(datagram.bytes);
  if (kind == PacketKind::handshake) {
    handshake_sinks_.post_datagram(datagram);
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
  bool has_queue_changed = false;
  std::vector<HandshakeReply> replies;
  Instant event_time;
  const Instant deadline = inspect_shard([&](ReceiverShard& shard, Instant now) {
    shard.set_suspended_time(read_suspended_time());
    // Committing first lets the outcomes leave with this round's packets.
    start_store_requests(now);
    const Instant next_time = shard.poll_transmit(now, output_);
    const bool has_new_input = start_store_requests(now);
    round_trip_time_ = shard.get_round_trip_time();
    has_queue_changed = shard.take_queue_change();
    replies = shard.take_handshake_replies();
    shard.take_events(events_);
    const Duration previous_cpu_time = std::exchange(cpu_time_, read_thread_cpu_time());
    shard.add_cpu_time(cpu_time_ - previous_cpu_time, std::exchange(send_time_, 0s));
    event_time = now;
    return has_new_input ? Instant() : next_time;
  });
  resident_memory_.check_usage();
  inbox_.publish_events(events_, event_time);
  if (has_queue_changed) {
    inbox_.notify_application(poll_interval_);
  }
  for (HandshakeReply& reply : replies) {
    handshake_sinks_.post_reply(std::move(reply));
  }
  if (!output_.get_transmits().empty()) {
    flush_datagrams(read_clock(), datapaths_, output_);
    send_time_ = read_thread_cpu_time() - cpu_time_;
  }
  return deadline;
}

bool ShardThread::start_store_requests(Instant now) {
  const auto complete_request = [this](StoreRequest& request) {
    update_shard([&](ReceiverShard& /*shard*/, Instant time) { request.complete(time); });
  };
  bool has_result = false;
  while (std::unique_ptr<StoreRequest> request = shard_.take_store_request(now)) {
    if (const auto executed = executor_.execute_request(std::move(request), complete_request)) {
      executed->complete(now);
      has_result = true;
    }
  }
  return has_result;
}

}  // namespace pullwire
