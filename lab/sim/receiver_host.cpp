#include "lab/sim/receiver_host.hpp"

#include <fmt/core.h>

#include <utility>

#include "store/directory_receipts.hpp"
#include "store/memory_receipts.hpp"
#include "wire/attach.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

constexpr std::uint64_t kHandshakeSocketBuffer = 4_MiB;
constexpr Duration kApplicationTick = 20us;
/// An I/O thread with a CPU cost reads for this long before it sends.
constexpr Duration kMaxReadTime = 500us;
constexpr std::size_t kSendCostFactor = 3;
constexpr Duration kStoreRetryDelay = 50ms;
constexpr Duration kDrainPollInterval = 5ms;

std::uint64_t count_valid_packets(Instant now, const ReceiverShard& shard) {
  ReceiverStatistics statistics;
  shard.add_statistics(now, false, statistics);
  return statistics.packets_received;
}

}  // namespace

ReceiverHost::IoThread::IoThread(ReceiverHost& host, std::uint64_t socket_buffer,
                                 std::function<Instant()> iterate)
    : thread(host.process_, host.environment_.get_host_model().receiver_tick, std::move(iterate)),
      socket(host.environment_.get_fabric().get_pool(), socket_buffer) {}

ReceiverHost::Instance::Instance(ReceiverHost& host, std::shared_ptr<ReceiptStore> receipt_store)
    : store(std::move(receipt_store)),
      core(host.read_clock(), host.config_.budget, *store, host.random_,
           host.config_.kept_stream_count),
      handshake_server(host.tls_engine_, host.random_) {}

ReceiverHost::ReceiverHost(Environment& environment, ReceiverHostConfig config,
                           ReceiverApplication& application)
    : Host(environment, config.name),
      config_(std::move(config)),
      application_(application),
      handshake_thread_(*this, kHandshakeSocketBuffer,
                        [this] { return run_handshake_iteration(); }),
      application_thread_(process_, kApplicationTick,
                          [this] { return run_application_iteration(); }) {
  for (std::uint32_t index = 0; index < config_.budget.shard_count; ++index) {
    shard_threads_.emplace_back(*this, config_.budget.socket_buffer / config_.budget.shard_count,
                                [this, index] { return run_shard_iteration(index); });
  }
  environment.get_fabric().add_receiver(*this);
}

Result<std::shared_ptr<ReceiptStore>> ReceiverHost::open_store() {
  if (config_.shared_store) {
    return config_.shared_store;
  }
  if (config_.is_durable) {
    return open_directory_receipts(disk_, random_, "receipts",
                                   environment_.get_host_model().log_options);
  }
  return make_memory_receipts(random_);
}

Status ReceiverHost::start_process() {
  if (Status status = ReceiverCore::validate_config(config_.budget); !status) {
    return status;
  }
  Result<std::shared_ptr<ReceiptStore>> store = open_store();
  if (!store) {
    return store.error();
  }
  instance_ = std::make_unique<Instance>(*this, *std::move(store));
  process_.start();
  application_thread_.wake();
  return {};
}

void ReceiverHost::stop_process(StopCause cause) {
  process_.kill();
  disk_.kill_process();
  application_.handle_stop(cause);
  handshake_thread_.socket.clear();
  for (IoThread& shard_thread : shard_threads_) {
    shard_thread.socket.clear();
    shard_thread.settlements.clear();
  }
  instance_.reset();
}

void ReceiverHost::begin_drain(Duration timeout) {
  if (std::exchange(instance_->is_draining, true)) {
    return;
  }
  for (std::uint32_t index = 0; index < shard_threads_.size(); ++index) {
    access_core().get_shard(index).begin_drain(read_clock());
  }
  process_.post({}, [this, deadline = read_clock() + timeout] { continue_drain(deadline); });
}

void ReceiverHost::continue_drain(Instant deadline) {
  instance_->core.get_delivery_queue().discard_deliveries(deliveries_);
  return_settlements(deliveries_);
  bool is_drained = true;
  for (std::uint32_t index = 0; index < shard_threads_.size(); ++index) {
    is_drained &= instance_->core.get_shard(index).is_drained();
  }
  if (!is_drained && read_clock() < deadline) {
    process_.post(kDrainPollInterval, [this, deadline] { continue_drain(deadline); });
    return;
  }
  for (std::uint32_t index = 0; index < shard_threads_.size(); ++index) {
    instance_->core.get_shard(index).close(read_clock(),
                                           environment_.get_fabric().get_transmit_queue());
  }
  flush_transmit_queue();
  stop_process(is_drained ? StopCause::drain : StopCause::drain_timeout);
}

void ReceiverHost::receive_messages(std::size_t max_count, DeliveryList& handed) {
  if (instance_->is_draining) {
    return;
  }
  DeliveryQueue& queue = instance_->core.get_delivery_queue();
  const std::size_t old_count = handed.size();
  if (!queue.pop_deliveries(read_clock(), max_count, handed, deliveries_)) {
    application_thread_.wake_at(environment_.get_loop().get_time() + kStoreRetryDelay);
  } else if (handed.size() - old_count < max_count && !queue.empty()) {
    application_thread_.wake();
  }
  return_settlements(deliveries_);
}

void ReceiverHost::settle_message(std::unique_ptr<Delivery> delivery) {
  IoThread& shard_thread = shard_threads_[delivery->sender->shard_index];
  shard_thread.settlements.push_back(std::move(delivery));
  shard_thread.thread.wake();
}

void ReceiverHost::release_message(std::unique_ptr<Delivery> delivery) {
  instance_->core.get_delivery_queue().release_delivery(std::move(delivery));
  application_thread_.wake();
}

void ReceiverHost::return_settlements(DeliveryList& deliveries) {
  for (std::unique_ptr<Delivery>& delivery : deliveries) {
    settle_message(std::move(delivery));
  }
  deliveries.clear();
}

ReceiverCore& ReceiverHost::access_core() {
  for (IoThread& shard_thread : shard_threads_) {
    shard_thread.thread.wake();
  }
  return instance_->core;
}

ReceiverShard& ReceiverHost::access_shard(const std::string& sender_name) {
  const std::uint32_t index = instance_->core.get_shard_index(sender_name);
  shard_threads_[index].thread.wake();
  return instance_->core.get_shard(index);
}

ReceiverStatistics ReceiverHost::collect_statistics(bool include_connections) {
  ReceiverStatistics statistics;
  instance_->core.add_statistics(statistics);
  for (std::uint32_t index = 0; index < shard_threads_.size(); ++index) {
    instance_->core.get_shard(index).add_statistics(read_clock(), include_connections, statistics);
  }
  peak_unconsumed_bytes_ = std::max(peak_unconsumed_bytes_, statistics.peak_unconsumed_bytes);
  if (peak_unconsumed_bytes_ > config_.budget.memory_budget) {
    environment_.report_violation("P7: unconsumed_bytes exceeds memory_budget");
  }
  if (const auto violation =
          instance_->audit.check_statistics(statistics, environment_.has_greedy_sender())) {
    environment_.report_violation(fmt::format("{}: {}", config_.name, *violation));
  }
  return statistics;
}

void ReceiverHost::trace_statistics() {
  if (environment_.is_tracing() && instance_) {
    environment_.trace("R{} {}", config_.index, describe_statistics(collect_statistics()));
  }
}

void ReceiverHost::expect_whole_budget() {
  EventLoop& loop = environment_.get_loop();
  const Instant deadline = loop.get_time() + 2 * kReceiverIdleTimeout;
  while (process_.is_running() && !loop.is_stopped()) {
    const ReceiverStatistics statistics = collect_statistics();
    if (statistics.unconsumed_bytes == 0 && statistics.credit.outstanding == 0) {
      return;
    }
    if (loop.get_time() >= deadline) {
      environment_.report_violation(fmt::format("the budget of {} is not whole: {}", config_.name,
                                                describe_statistics(statistics)));
    }
    loop.run_until(loop.get_time() + 100ms);
  }
}

std::uint64_t ReceiverHost::take_peak_unconsumed_bytes() {
  if (instance_) {
    collect_statistics();
  }
  return std::exchange(peak_unconsumed_bytes_, 0);
}

std::uint64_t ReceiverHost::get_socket_drop_count() const {
  std::uint64_t drop_count = handshake_thread_.socket.get_drop_count();
  for (const IoThread& shard_thread : shard_threads_) {
    drop_count += shard_thread.socket.get_drop_count();
  }
  return drop_count;
}

void ReceiverHost::accept_packet(Packet* packet) {
  if (!process_.is_alive() || packet->bytes.size() <= kSteeringByteOffset) {
    environment_.get_fabric().get_pool().recycle_packet(packet);
    return;
  }
  const auto steering_byte = static_cast<std::size_t>(packet->bytes[kSteeringByteOffset]);
  IoThread& target = get_packet_kind(packet->bytes) == PacketKind::handshake
                         ? handshake_thread_
                         : shard_threads_[steering_byte % shard_threads_.size()];
  target.socket.push_packet(packet);
  target.thread.wake_at(packet->arrival);
}

Duration ReceiverHost::draw_store_delay() {
  const HostModel& model = environment_.get_host_model();
  const auto [low, high] =
      instance_->store->is_durable() ? model.disk_delay : model.memory_store_delay;
  return random_.draw_duration(low, high);
}

Datagram ReceiverHost::make_datagram(Packet& packet) const {
  return {make_receiver_route(packet.flow), packet.bytes, process_.to_local_time(packet.arrival)};
}

void ReceiverHost::flush_transmit_queue() {
  Fabric& fabric = environment_.get_fabric();
  fabric.send_from_receiver(config_.index, fabric.get_transmit_queue());
}

Instant ReceiverHost::run_handshake_iteration() {
  const Instant now = read_clock();
  HandshakeServer& server = instance_->handshake_server;
  TransmitQueue& queue = environment_.get_fabric().get_transmit_queue();
  handshake_thread_.socket.read_packets(environment_.get_loop().get_time(), [&](Packet& packet) {
    server.handle_datagram(now, make_datagram(packet), queue);
  });
  handshake_thread_.thread.wake_at(handshake_thread_.socket.get_next_arrival());
  const Instant deadline = server.poll_transmit(now, queue);
  flush_transmit_queue();
  for (IncomingHandshake& handshake : server.take_incoming()) {
    attach_sender(std::move(handshake));
  }
  server.take_failures();
  return deadline;
}

void ReceiverHost::attach_sender(IncomingHandshake handshake) {
  const auto incoming = std::make_shared<IncomingHandshake>(std::move(handshake));
  process_.post(draw_store_delay(), [this, incoming] {
    const Result<SenderReceipts> receipts =
        instance_->core.attach_to_store(read_clock(), *incoming);
    const Duration read_time = environment_.get_elapsed();
    process_.post(draw_store_delay(), [this, incoming, receipts, read_time] {
      const std::uint64_t handshake_id = incoming->handshake_id;
      ObservedAttach attach{
          .sender_name = incoming->peer.name, .request = incoming->request, .read_time = read_time};
      const std::vector<std::byte> reply =
          access_shard(attach.sender_name)
              .attach_sender(read_clock(), std::move(*incoming), receipts);
      if (const Result<AttachReply> accepted = decode_attach_reply(reply)) {
        attach.stored = *receipts;
        attach.session_id = accepted->session_id;
        application_.observe_attach(attach);
      }
      instance_->handshake_server.send_reply(read_clock(), handshake_id, reply);
      handshake_thread_.thread.wake();
    });
  });
}

Instant ReceiverHost::run_shard_iteration(std::uint32_t index) {
  const Instant now = read_clock();
  IoThread& io = shard_threads_[index];
  ReceiverShard& shard = instance_->core.get_shard(index);
  TransmitQueue& queue = environment_.get_fabric().get_transmit_queue();
  const auto handle_packet = [&](Packet& packet) {
    const std::uint64_t previous_count = count_valid_packets(now, shard);
    shard.handle_datagram(now, make_datagram(packet), queue);
    if (count_valid_packets(now, shard) != previous_count) {
      instance_->audit.record_arrival(packet);
      application_.observe_packet(read_packet_header(packet.bytes).session_id);
    }
  };
  const Duration packet_cost = environment_.get_host_model().packet_cost;
  const std::size_t read_count =
      io.socket.read_packets(environment_.get_loop().get_time(), handle_packet,
                             packet_cost == 0s ? SIZE_MAX : 1 + kMaxReadTime / packet_cost);
  io.thread.wake_at(io.socket.get_next_arrival());
  if (!io.settlements.empty()) {
    shard.handle_settlements(now, io.settlements);
  }
  const Instant deadline = shard.poll_transmit(now, queue);
  const Duration send_time = packet_cost * kSendCostFactor * queue.get_transmits().size();
  shard.add_send_time(send_time);
  io.thread.spend_cpu_time(packet_cost * read_count + send_time);
  flush_transmit_queue();
  start_receipt_commit(index);
  forward_shard_output(shard);
  if (now >= next_audit_) {
    next_audit_ = now + config_.audit_interval;
    collect_statistics();
  }
  return deadline;
}

void ReceiverHost::start_receipt_commit(std::uint32_t index) {
  const ReceiptBatch* batch = instance_->core.get_shard(index).take_receipt_batch(read_clock());
  if (std::exchange(shard_threads_[index].has_committed, false) || batch != nullptr) {
    application_.observe_backlog(index, batch != nullptr);
  }
  if (batch == nullptr) {
    return;
  }
  process_.post(draw_store_delay(), [this, index, batch] {
    const Status status = instance_->store->commit_receipts(batch->receipts, batch->compactions);
    if (status) {
      application_.observe_commit(batch->receipts);
    }
    process_.post(draw_store_delay(), [this, index, status] {
      instance_->core.get_shard(index).handle_receipt_result(read_clock(), status);
      shard_threads_[index].has_committed = static_cast<bool>(status);
      shard_threads_[index].thread.wake();
    });
  });
}

void ReceiverHost::forward_shard_output(ReceiverShard& shard) {
  std::vector<Event> events;
  shard.take_events(events);
  for (const Event& event : events) {
    application_.handle_event(event);
  }
  shard.take_deliveries(deliveries_);
  if (!deliveries_.empty()) {
    instance_->core.get_delivery_queue().push_deliveries(deliveries_);
    application_thread_.wake();
  }
}

Instant ReceiverHost::run_application_iteration() {
  const Duration next_time = application_.process_messages();
  return next_time == Duration::max()
             ? kNever
             : process_.to_local_time(environment_.get_origin() + next_time);
}

}  // namespace pullwire::sim
