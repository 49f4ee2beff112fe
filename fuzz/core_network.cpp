#include "fuzz/core_network.hpp"

#include "lab/fake_crypto/checksum_protector.hpp"
#include "lab/fake_disk/fake_disk.hpp"
#include "path/packet_builder.hpp"
#include "receiver/delivery/decompression.hpp"
#include "store/backends/memory_receipts.hpp"
#include "store/outbox/directory_outbox.hpp"

namespace pullwire {
namespace {

using Bytes = std::vector<std::byte>;

constexpr Duration kOneWayDelay = 5ms;
constexpr std::size_t kMaxActionCount = 48;
constexpr std::uint64_t kSendBuffer = 4 * CoreNetwork::kMaxMessageSize;
/// More polls than this at one instant mean that a core is spinning.
constexpr std::size_t kMaxPollsPerInstant = 1000;
const Address kReceiverAddress = Address::from_ipv4(0xc0000201, 7400);

ChecksumProtector make_protector() {
  return {1, 1};
}

AuthenticatedPeer make_peer(const std::string& name, const Route& route) {
  return {name, std::make_shared<PeerIdentity>(),
          std::make_unique<ChecksumProtector>(make_protector()), route};
}

/// Ends when its result is set, without any packet.
class DirectHandshake final : public ClientHandshake {
 public:
  explicit DirectHandshake(std::shared_ptr<CompletedHandshake> result)
      : result_(std::move(result)) {}
  bool handle_datagram(Instant /*now*/, const Datagram& /*datagram*/) override { return false; }
  Instant poll_transmit(Instant /*now*/, TransmitQueue& /*output*/) override { return kNever; }
  bool has_response() const override { return true; }
  std::optional<Result<CompletedHandshake>> take_result() override {
    // The network shares the result until the receiver has replied or has stopped.
    if (result_.use_count() != 1) {
      return std::nullopt;
    }
    return std::move(*std::exchange(result_, {}));
  }

 private:
  std::shared_ptr<CompletedHandshake> result_;
};

Status make_storage_status(bool is_failing) {
  return is_failing ? Status({ErrorCode::storage, "injected failure"}) : Status();
}

class FailingStore final : public ReceiptStore {
 public:
  UniqueId get_id() const override { return {}; }
  bool is_durable() const override { return false; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind /*kind*/) override {
    return make_storage_status(true).error();
  }
};

// Replaces the varint that follows `index` others.
void rewrite_varint(FuzzInput& input, Bytes& bytes, std::size_t index) {
  const auto is_last_byte = [](std::byte value) { return value < std::byte{0x80}; };
  auto begin = bytes.begin();
  for (; index > 0 && begin != bytes.end(); ++begin) {
    index -= is_last_byte(*begin) ? 1 : 0;
  }
  const auto last = std::find_if(begin, bytes.end(), is_last_byte);
  const std::uint64_t value = input.take_number(ByteReader({begin, bytes.end()}).read_varint());
  Bytes encoding(get_varint_size(value));
  ByteWriter(encoding).write_varint(value);
  bytes.insert(bytes.erase(begin, last == bytes.end() ? last : last + 1), encoding.begin(),
               encoding.end());
}

}  // namespace

struct CoreNetwork::SenderHost final : ClientHandshakeFactory {
  SenderHost(CoreNetwork& owner, std::string sender_name)
      : network(owner),
        index(owner.senders_.size()),
        name(std::move(sender_name)),
        core({kMaxMessageSize, owner.is_durable_ ? std::optional(RecoveredOutbox()) : std::nullopt},
             owner.random_, *this) {}

  Route get_receiver_route(std::uint32_t uplink_index) const {
    return {0, Address::from_ipv4(index, uplink_index + (index == 0 ? network.port_offset_ : 0)),
            kReceiverAddress};
  }

  std::unique_ptr<ClientHandshake> start_handshake(Instant /*now*/,
                                                   const std::string& receiver_name,
                                                   std::vector<Route> routes,
                                                   Bytes request) override {
    auto result = std::make_shared<CompletedHandshake>(
        CompletedHandshake{make_peer(receiver_name, routes[0]), {}, 2 * kOneWayDelay});
    if (index == 0 && network.hostile_end_ == HostileEnd::sender) {
      network.rewrite_bytes(request);
    }
    const std::uint64_t id = network.handshake_count_++;
    network.handshakes_[id] = {index, result};
    network.receiver_->get_shard(0).attach_sender(
        network.now_,
        {id, make_peer(name, get_receiver_route(routes[0].socket_index)), std::move(request)}, {});
    return std::make_unique<DirectHandshake>(std::move(result));
  }

  CoreNetwork& network;
  std::size_t index;
  std::string name;
  lab::FakeDisk disk{1};
  OpenedOutbox outbox =
      *open_directory_outbox(disk, network.random_, "outbox", {.min_checkpoint_offset = 0}, 64_KiB);
  SenderCore core;
  std::set<MessageId> pending_ids;
  std::size_t delivered_count = 0;
};

CoreNetwork::CoreNetwork(FuzzInput& input, HostileEnd hostile_end)
    : input_(input),
      hostile_end_(hostile_end),
      config_{.link_rate = 100_mbit,
              .link_buffer = 256_KiB,
              .memory_budget = kMaxMessageSize << (input.take_byte() % 8U),
              .max_message_size = kMaxMessageSize},
      is_durable_(input.take_flag()) {
  restart_receiver(true);
  add_sender("subject");
}

CoreNetwork::~CoreNetwork() = default;

void CoreNetwork::restart_receiver(bool has_new_store) {
  held_messages_.clear();
  handed_ids_.clear();
  handshakes_.clear();
  receiver_.reset();
  if (has_new_store) {
    store_ = make_memory_receipts(random_);
  }
  receiver_ = std::make_unique<ReceiverCore>(now_, config_, *store_, random_);
}

std::size_t CoreNetwork::add_sender(const std::string& name) {
  SenderCore& core = senders_.emplace_back(std::make_unique<SenderHost>(*this, name))->core;
  PW_CHECK(core.add_uplink(now_, {}) && core.add_uplink(now_, {}));
  PW_CHECK(core.add_connection(now_, {{{"receiver", {kReceiverAddress}}}, kSendBuffer}));
  return senders_.size() - 1;
}

void CoreNetwork::submit_message(std::size_t sender_index, std::size_t size, bool is_ordered) {
  static const Bytes kPayload(kMaxMessageSize);
  SenderHost& sender = *senders_[sender_index];
  if (const auto id = sender.core.submit_message(now_, 0, {std::span(kPayload).first(size)},
                                                 {.ordered = is_ordered})) {
    PW_CHECK(sender.pending_ids.insert(*id).second);
  }
}

std::size_t CoreNetwork::get_pending_count(std::size_t sender_index) const {
  return senders_[sender_index]->pending_ids.size();
}

std::size_t CoreNetwork::get_delivered_count(std::size_t sender_index) const {
  return senders_[sender_index]->delivered_count;
}

void CoreNetwork::close_sender(std::size_t sender_index) {
  TransmitQueue output;
  senders_[sender_index]->core.close(now_, output);
  poll_sender(*senders_[sender_index]);
}

ReceiverStatistics CoreNetwork::close_receiver() {
  ReceiverShard& shard = receiver_->get_shard(0);
  TransmitQueue output;
  shard.begin_drain(now_);
  shard.close(now_, output);
  poll_receiver();
  poll_receiver();
  ReceiverStatistics statistics;
  receiver_->add_statistics(statistics);
  shard.add_statistics(now_, false, statistics);
  return statistics;
}

void CoreNetwork::run_input() {
  for (std::size_t count = 0; count < kMaxActionCount && !input_.empty(); ++count) {
    run_action(input_.take_byte());
    run_for(input_.take_duration() / 64);
  }
}

void CoreNetwork::run_action(std::uint8_t selector) {
  if (selector < 160) {
    const std::size_t root = input_.take_byte() / 2;
    for (int count = 0; count <= selector / 32; ++count) {
      submit_message(selector % 4 == 3 ? senders_.size() - 1 : 0, root * root, selector % 8 < 6);
    }
  } else if (selector < 176) {
    is_consuming_ = !is_consuming_;
  } else if (selector < 192 && !held_messages_.empty()) {
    const auto message = held_messages_.begin() + input_.take_byte() % std::ssize(held_messages_);
    settle_message(std::move(*message), selector);
    held_messages_.erase(message);
  } else if (selector < 208) {
    cut_uplinks_ = selector % 4;
  } else if (selector < 216) {
    port_offset_ += kMaxPathCount;
  } else if (selector < 224) {
    is_storage_failing_ = !is_storage_failing_;
  } else if (selector < 232) {
    senders_[0]->core.verify_peers(now_, [](const auto&) { return Error{ErrorCode::closed, ""}; });
  } else if (selector < 240) {
    restart_receiver(selector % 2 == 0);
  } else if (selector < 248) {
    receiver_->get_shard(0).set_sender_policy(
        now_, "subject", {.memory_quota = selector % 4 * 8_KiB, .paused = selector == 247});
  } else if (senders_.size() < 3) {
    add_sender(selector % 2 == 0 ? "subject" : "other");
  }
}

void CoreNetwork::heal() {
  hostile_end_ = HostileEnd::none;
  cut_uplinks_ = 0;
  is_storage_failing_ = false;
  is_consuming_ = true;
  for (auto& delivery : std::exchange(held_messages_, {})) {
    settle_message(std::move(delivery), 0);
  }
}

void CoreNetwork::run_for(Duration duration) {
  const Instant end_time = now_ + duration;
  for (std::size_t poll_count = 0;; ++poll_count) {
    PW_CHECK(poll_count < kMaxPollsPerInstant);
    for (; !packets_.empty() && packets_.front().arrival_time <= now_; packets_.pop_front()) {
      deliver_packet(std::move(packets_.front()));
    }
    Instant next_time = kNever;
    for (const auto& sender : senders_) {
      next_time = std::min(next_time, poll_sender(*sender));
    }
    next_time = std::min(next_time, poll_receiver());
    next_time = std::min(next_time, packets_.empty() ? kNever : packets_.front().arrival_time);
    if (next_time > end_time) {
      now_ = end_time;
      return;
    }
    if (next_time > now_) {
      // Like a real timer, this one is never more precise than its resolution.
      now_ = std::min(end_time, std::max(next_time, now_ + 500us));
      poll_count = 0;
    }
  }
}

bool CoreNetwork::run_store_requests() {
  ReceiverShard& shard = receiver_->get_shard(0);
  while (const auto request = shard.take_store_request(now_)) {
    FailingStore failing_store;
    request->execute(is_storage_failing_ ? failing_store : *store_);
    request->complete(now_);
  }
  std::vector<HandshakeReply> replies = shard.take_handshake_replies();
  for (HandshakeReply& reply : replies) {
    const auto [sender_index, result] = handshakes_.extract(reply.handshake_id).mapped();
    if (sender_index == 0 && hostile_end_ == HostileEnd::receiver) {
      rewrite_bytes(reply.bytes);
    }
    result->reply = std::move(reply.bytes);
  }
  return !replies.empty();
}

Instant CoreNetwork::poll_sender(SenderHost& sender) {
  TransmitQueue output;
  Instant next_time = sender.core.poll_transmit(now_, output);
  send_packets(output, &sender);
  if (const OutboxRequest* request = sender.core.take_outbox_request(now_)) {
    sender.core.handle_outbox_response(now_, is_storage_failing_
                                                 ? OutboxResponse{make_storage_status(true)}
                                                 : execute_request(*sender.outbox.store, *request));
    next_time = now_;
  }
  std::vector<Completion::Data> completions;
  sender.core.take_completions(completions);
  for (const Completion::Data& completion : completions) {
    PW_CHECK(sender.pending_ids.erase(completion.id) == 1);
    sender.delivered_count += completion.outcome == Outcome::delivered ? 1 : 0;
    sender.core.acknowledge_outcome(now_, 0, completion.id.sequence);
  }
  std::vector<Event> events;
  sender.core.take_events(events);
  if (!events.empty() || !completions.empty()) {
    PW_CHECK(sender.core.get_statistics(now_).connections[0].buffered_bytes <= kSendBuffer);
  }
  return next_time;
}

Instant CoreNetwork::poll_receiver() {
  ReceiverShard& shard = receiver_->get_shard(0);
  run_receiving_application();
  const bool has_replied = run_store_requests();
  TransmitQueue output;
  const Instant next_time = shard.poll_transmit(now_, output);
  send_packets(output, nullptr);
  std::vector<Event> events;
  shard.take_events(events);

  ReceiverStatistics statistics;
  receiver_->add_statistics(statistics);
  shard.add_statistics(now_, !events.empty(), statistics);
  const CreditStatistics& credit = statistics.credit;
  PW_CHECK(statistics.peak_unconsumed_bytes <= config_.memory_budget);
  PW_CHECK(credit.granted ==
           credit.arrived + credit.lost + credit.written_off + credit.expired + credit.outstanding);
  return has_replied || shard.take_queue_change() ? now_ : next_time;
}

void CoreNetwork::run_receiving_application() {
  DeliveryQueue& queue = receiver_->get_delivery_queue();
  DeliveryList deliveries;
  DeliveryList settled;
  std::vector<Event> events;
  queue.pop_deliveries(now_, {queue.begin_receive(), SIZE_MAX}, deliveries);
  PayloadCodec codec;
  settled = decompress_deliveries(codec, queue.get_traits(), deliveries);
  queue.take_output(settled, events);
  receiver_->get_shard(0).handle_settlements(now_, settled);
  for (auto& delivery : deliveries) {
    PW_CHECK(handed_ids_.emplace(delivery->source->key.sender_name, delivery->id).second ||
             delivery->is_redelivered);
    if (is_consuming_) {
      settle_message(std::move(delivery), 0);
    } else {
      held_messages_.push_back(std::move(delivery));
    }
  }
}

void CoreNetwork::settle_message(std::unique_ptr<Delivery> delivery, std::uint8_t selector) {
  if (selector % 4 == 3) {
    receiver_->get_delivery_queue().release_delivery(now_, std::move(delivery), {});
    return;
  }
  if (selector % 4 == 2) {
    delivery->settle(Settlement::needs_receipt, Verdict::rejected, 1,
                     std::string(kMaxReasonSize, 'x'));
  } else {
    delivery->settle(Settlement::needs_receipt, Verdict::consumed);
  }
  DeliveryList settled;
  settled.push_back(std::move(delivery));
  receiver_->get_shard(0).handle_settlements(now_, settled);
}

void CoreNetwork::send_packets(const TransmitQueue& output, const SenderHost* sender) {
  for (const Transmit& transmit : output.get_transmits()) {
    const Address& remote = transmit.route.remote;
    const std::uint32_t uplink_index =
        sender != nullptr ? transmit.route.socket_index : remote.port % kMaxPathCount;
    const std::size_t sender_index = sender != nullptr ? sender->index : remote.ip.back();
    if (sender_index == 0 && (cut_uplinks_ >> uplink_index & 1U) != 0) {
      continue;
    }
    const Route route = sender != nullptr ? sender->get_receiver_route(uplink_index)
                                          : Route{uplink_index, kReceiverAddress};
    for (auto bytes = output.get_bytes(transmit); !bytes.empty();) {
      const auto segment = bytes.first(std::min(bytes.size(), transmit.segment_size));
      packets_.push_back({now_ + kOneWayDelay,
                          sender_index,
                          sender != nullptr,
                          route,
                          {segment.begin(), segment.end()}});
      bytes = bytes.subspan(segment.size());
    }
  }
}

void CoreNetwork::deliver_packet(Packet packet) {
  const HostileEnd origin = packet.is_for_receiver ? HostileEnd::sender : HostileEnd::receiver;
  if (packet.sender_index == 0 && origin == hostile_end_ &&
      get_packet_kind(packet.bytes) == PacketKind::protected_packet) {
    rewrite_packet(packet.bytes);
  }
  const Datagram datagram{packet.route, packet.bytes, now_};
  if (packet.is_for_receiver) {
    TransmitQueue output;
    receiver_->get_shard(0).handle_datagram(now_, datagram, output);
    send_packets(output, nullptr);
  } else {
    senders_[packet.sender_index]->core.handle_datagram(now_, datagram);
  }
}

void CoreNetwork::rewrite_packet(Bytes& bytes) {
  const std::uint8_t selector = input_.take_byte();
  if (selector < 128) {
    return;
  }
  if (selector < 144) {
    bytes.resize(std::min<std::size_t>(bytes.size(), input_.take_byte()));
    return;
  }
  PacketHeader header = read_packet_header(bytes);
  if (selector < 160) {
    header.path_index = static_cast<std::uint8_t>(input_.take_number(header.path_index));
    header.truncated_number =
        static_cast<std::uint32_t>(input_.take_number(header.truncated_number));
  }
  Bytes body(get_packet_body(bytes).begin(), get_packet_body(bytes).end());
  rewrite_bytes(body);
  bytes.resize(kPacketHeaderSize + body.size() + kPacketTrailerSize);
  ByteWriter writer(bytes);
  write_packet_header(writer, PacketKind::protected_packet, header);
  writer.write_bytes(body);
  make_protector().seal_packet(header.path_index, header.truncated_number, bytes);
}

void CoreNetwork::rewrite_bytes(Bytes& bytes) {
  for (std::uint8_t selector = input_.take_byte(); selector >= 96; selector = input_.take_byte()) {
    if (selector < 224) {
      rewrite_varint(input_, bytes, selector % 32);
      continue;
    }
    const auto offset = std::min<std::ptrdiff_t>(std::ssize(bytes), input_.take_byte());
    if (selector < 248) {
      const auto inserted = input_.take_bytes(input_.take_byte() % 32);
      bytes.insert(selector % 2 == 0 ? bytes.begin() + offset : bytes.end(), inserted.begin(),
                   inserted.end());
    } else {
      bytes.resize(offset);
    }
  }
}

}  // namespace pullwire
