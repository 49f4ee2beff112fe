#include "lab/sim/sender_host.hpp"

#include "lab/load/names.hpp"
#include "runtime/sender/name_resolver.hpp"
#include "store/outbox/directory_outbox.hpp"

namespace pullwire::sim {
namespace {

/// Source ports are reused after this many restarts.
constexpr std::uint32_t kPortCount = 3;
/// A core that still asks for an immediate call after this many waits for the next tick.
constexpr int kMaxFlushCount = 64;

/// Every address of the simulator is numeric.
class NumericResolver final : public AddressResolver {
 public:
  Result<ResolvedReceiver> parse_receiver(const ReceiverAddress& receiver) const override {
    return parse_receiver_address(receiver);
  }
  void request_addresses(const ResolvedReceiver& /*receiver*/) override {}
  void forget_receiver(const ResolvedReceiver& /*receiver*/) override {}
};

NumericResolver numeric_resolver;

double count_payload_bytes(const OutboxRequest& request, const OutboxResponse& response) {
  std::size_t count = 0;
  for (const OutboxRecord& record : request.records) {
    const auto* message = std::get_if<StoredMessage>(&record.change);
    count += message != nullptr ? message->payload.bytes.size() : 0;
  }
  for (const StoredMessage& message : response.read_result.messages) {
    count += message.payload.bytes.size();
  }
  return static_cast<double>(count);
}

}  // namespace

SenderHost::Instance::Instance(SenderConfig config, RandomSource& random,
                               ClientHandshakeFactory& handshakes)
    : core(std::move(config), random, handshakes, &numeric_resolver) {}

SenderHost::SenderHost(Environment& environment, SenderHostConfig config,
                       SenderApplication& application)
    : Host(environment, config.name),
      config_(std::move(config)),
      application_(application),
      tls_handshakes_(tls_engine_, random_),
      handshakes_(tls_handshakes_, greed_),
      thread_(process_, environment.get_host_model().sender_tick,
              [this] { return run_iteration(); }),
      socket_(environment.get_fabric().get_pool(),
              environment.get_host_model().sender_socket_buffer) {
  environment.get_fabric().add_gateway(*this);
  for (std::uint32_t path = 0; config_.uses_tcp && path < config_.uplinks.size(); ++path) {
    config_.uplinks[path].get_tcp_state = [this, path](const Address& remote) {
      return find_current_host().get_tcp_state(path, remote);
    };
  }
}

Status SenderHost::start_process() {
  // A new process has no history of the routes.
  tls_handshakes_ = TlsClientHandshakeFactory(tls_engine_, random_);
  const OutboxNames names{config_.name, config_.outbox_name};
  SenderConfig core_config{.max_message_size = config_.max_message_size,
                           .sender_name = config_.name,
                           .outbox_identity = {.names = names},
                           .start_time = read_clock()};
  core_config.read_wall_clock = [this] { return find_current_host().read_wall_clock(); };
  core_config.start_wall_time = core_config.read_wall_clock();
  std::unique_ptr<OutboxStore> outbox;
  if (config_.is_durable) {
    Result<OpenedOutbox> opened = open_directory_outbox(
        get_disk(), random_, "outbox", environment_.get_host_model().log_options,
        choose_segment_charge(config_.max_outbox_size));
    if (!opened) {
      return opened.error();
    }
    if (Status status = bind_outbox_names(*opened, names); !status) {
      return status;
    }
    core_config.outbox_identity = std::move(opened->identity);
    for (auto& [name, connection] : opened->recovered.connections) {
      auto tags = opened->store->read_tags(name, connection.pending_messages);
      if (!tags) {
        return tags.error();
      }
      connection.pending_tags = std::move(*tags);
    }
    core_config.recovered_outbox = std::move(opened->recovered);
    core_config.max_outbox_size = config_.max_outbox_size;
    outbox = std::move(opened->store);
  }
  core_config.has_increasing_tags = config_.has_increasing_tags;
  instance_ = std::make_unique<Instance>(std::move(core_config), random_, handshakes_);
  instance_->outbox = std::move(outbox);
  if (Status status = add_uplinks_and_connections(); !status) {
    kill_process();
    return status;
  }
  process_.start();
  instance_->port_index = process_.get_incarnation() % kPortCount;
  process_.post({}, [this] {
    instance_->has_application_started = true;
    application_.handle_start();
    thread_.wake();
  });
  return {};
}

SendState SenderHost::get_tcp_state(std::uint32_t path, const Address& remote) {
  SendState state = environment_.get_fabric().get_tcp_state(config_.gateway, instance_->port_index,
                                                            {path, remote});
  if (!state.is_writable) {
    thread_.wake_at(state.drain_time);
  }
  state.drain_time = process_.to_local_time(state.drain_time);
  return state;
}

Status SenderHost::add_uplinks_and_connections() {
  for (const UplinkConfig& uplink : config_.uplinks) {
    if (const auto index = instance_->core.add_uplink(read_clock(), uplink); !index) {
      return index.error();
    }
  }
  instance_->connection_count = config_.connections.size();
  instance_->member_count = config_.connections.size() - (has_removed_member_ ? 1 : 0);
  if (config_.is_group) {
    GroupConfig group{lab::kGroupName, config_.connections[0].receivers,
                      config_.connections[0].send_buffer, config_.lane_count};
    if (config_.lane_count == 0) {
      group.members.clear();
      for (std::size_t index = 0; index < instance_->member_count; ++index) {
        group.members.push_back(config_.connections[index].receivers[0]);
      }
    }
    const auto layout = instance_->core.add_group(read_clock(), group);
    instance_->connection_count = layout ? layout->connection_names.size() : 0;
    return layout ? Status() : layout.error();
  }
  for (const ConnectionConfig& connection : config_.connections) {
    if (const auto index = instance_->core.add_connection(read_clock(), connection); !index) {
      return index.error();
    }
  }
  return {};
}

void SenderHost::kill_process() {
  process_.kill();
  get_disk().kill_process();
  instance_.reset();
  socket_.clear();
}

bool SenderHost::can_resume() const {
  return process_.is_running() && instance_->has_notified_application && !instance_->is_closing &&
         !greed_.ignores_link_credit && !greed_.ignores_admission && !active_disk_->has_crashed();
}

void SenderHost::resume_snapshot(SenderHost& snapshot, Duration clock_skew) {
  kill_process();
  // The discarded run's history of the routes has times that are ahead of the reverted clock.
  tls_handshakes_ = TlsClientHandshakeFactory(tls_engine_, random_);
  snapshot.successor_ = this;
  instance_ = std::move(snapshot.instance_);
  active_disk_ = snapshot.active_disk_;
  active_disk_->set_faults({});
  process_.start();
  process_.set_clock(snapshot.read_clock() + clock_skew);
  if (instance_->request != nullptr) {
    schedule_outbox_request();
  }
  thread_.wake();
}

void SenderHost::begin_close() {
  instance_->is_closing = true;
  thread_.wake();
}

bool SenderHost::is_closed() const {
  return instance_ && instance_->is_closed && !instance_->core.has_outbox_records();
}

SenderCore& SenderHost::access_core() {
  thread_.wake();
  return instance_->core;
}

void SenderHost::accept_packet(Packet* packet) {
  if (!process_.is_alive() || packet->flow.port_index != instance_->port_index) {
    environment_.get_fabric().get_pool().recycle_packet(packet);
    return;
  }
  socket_.push_packet(packet);
  thread_.wake_at(packet->arrival);
}

Instant SenderHost::run_iteration() {
  const Instant now = read_clock();
  socket_.read_packets(environment_.get_loop().get_time(), [&](Packet& packet) {
    instance_->core.handle_datagram(now, {make_gateway_route(packet.flow), packet.bytes,
                                          process_.to_local_time(packet.arrival)});
  });
  thread_.wake_at(socket_.get_next_arrival());
  const Instant deadline = transmit_packets(now);
  check_group_store();
  start_outbox_commit();
  notify_application();
  return deadline;
}

void SenderHost::check_group_store() {
  const SenderCore& core = instance_->core;
  for (std::uint32_t index = 0; index < core.count_connections(); ++index) {
    const std::optional<UniqueId> id = core.get_receipt_store_id(index);
    const std::optional<std::uint32_t> lane_index = core.find_own_urgent_lane(index);
    if (id && lane_index && core.get_receipt_store_id(*lane_index).value_or(*id) != id) {
      environment_.report_violation("P1: a connection's two classes use two receipt stores");
    }
  }
  std::optional<UniqueId> first_id;
  for (std::uint32_t index = 0; config_.is_group && index < instance_->core.count_connections();
       ++index) {
    const std::optional<UniqueId> id = instance_->core.get_receipt_store_id(index);
    first_id = first_id ? first_id : id;
    if (id && id != first_id) {
      environment_.report_violation("P1: a group uses two receipt stores at once");
    }
  }
}

Instant SenderHost::transmit_packets(Instant now) {
  Fabric& fabric = environment_.get_fabric();
  TransmitQueue& queue = fabric.get_transmit_queue();
  if (instance_->is_closing && !instance_->is_closed) {
    instance_->core.close(now, queue);
    instance_->is_closed = true;
  }
  Instant deadline = now;
  for (int count = 0; deadline <= now && count < kMaxFlushCount; ++count) {
    deadline = instance_->core.poll_transmit(now, queue);
    fabric.send_from_gateway(config_.gateway, instance_->port_index, queue);
  }
  return deadline;
}

void SenderHost::start_outbox_commit() {
  if (const OutboxRequest* request = instance_->core.take_outbox_request(read_clock())) {
    instance_->request = request;
    schedule_outbox_request();
  }
}

void SenderHost::schedule_outbox_request() {
  const auto [low, high] = environment_.get_host_model().disk_delay;
  const Duration return_delay = random_.draw_duration(low, high);
  process_.post(random_.draw_duration(low, high), [this, return_delay] {
    if (!instance_->response) {
      instance_->response = execute_request(*instance_->outbox, *instance_->request);
    }
    const double rate = environment_.get_host_model().outbox_rate;
    const Duration transfer_time =
        rate != 0
            ? from_seconds(count_payload_bytes(*instance_->request, *instance_->response) / rate)
            : Duration();
    process_.post(return_delay + transfer_time, [this] {
      instance_->request = nullptr;
      access_core().handle_outbox_response(read_clock(), instance_->response.value());
      instance_->response.reset();
      notify_application();
    });
  });
}

void SenderHost::notify_application() {
  if (!instance_->has_application_started) {
    return;
  }
  instance_->core.take_events(events_);
  instance_->core.mark_reports_seen();
  instance_->core.take_completions(completions_);
  for (const Event& event : events_) {
    application_.handle_event(event);
  }
  for (const Completion::Data& completion : completions_) {
    application_.handle_completion(completion);
  }
  instance_->has_notified_application = true;
  events_.clear();
  completions_.clear();
}

}  // namespace pullwire::sim
