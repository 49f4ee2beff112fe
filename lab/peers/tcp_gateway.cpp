#include <fmt/format.h>

#include <algorithm>

#include "lab/load/identities.hpp"
#include "lab/peers/chunk_scheduler.hpp"
#include "lab/peers/tcp_transport.hpp"
#include "runtime/net/socket_address.hpp"
#include "wire/compression.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint32_t kTcpHeaderSize = 20;
constexpr std::uint32_t kUdpHeaderSize = 8;

/// Where the order or the path of a chunk is still open, the kernel holds this much unsent data.
struct UnsentLimit {
  /// At the path's rate.
  Duration time;
  std::uint32_t min_bytes;
};
/// Striping also limits a subflow's backlog by TCP's current rate, so this can be larger.
constexpr UnsentLimit kStripedLimit = {2ms, kMaxRecordSize};
constexpr UnsentLimit kUnorderedLimit = {200us, 4_KiB};
constexpr std::uint32_t kUnsentLimitWithoutRate = 1_MiB;

class TcpGateway final : public GatewayTransport {
 public:
  TcpGateway(std::vector<ChunkScheduler> schedulers, Compression compression)
      : compression_(compression),
        schedulers_(std::move(schedulers)),
        is_connected_(schedulers_.size()),
        scratch_(16_KiB) {}

  /// `flush_sends` opens the connections, as it does after a failure.
  Status connect_all() override { return {}; }

  Status try_send(std::uint32_t aggregator, std::uint32_t index,
                  const SharedPayload& payload) override {
    MessageQueue& queue = schedulers_[aggregator].get_queue();
    if (!queue.has_room(payload.bytes.size())) {
      return Error{ErrorCode::would_block, "buffer is full"};
    }
    const SharedPayload stored =
        codec_.compress_payload(compression_, payload.bytes).value_or(payload);
    queue.push_message(index, stored,
                       static_cast<std::uint32_t>(payload.bytes.size() - stored.bytes.size()));
    return {};
  }

  void flush_sends() override {
    next_time_ = kNever;
    const Instant now = read_clock();
    for (ChunkScheduler& scheduler : schedulers_) {
      next_time_ = std::min(next_time_, scheduler.transmit_chunks(now));
    }
  }

  void poll_events(Duration timeout, GatewayListener& listener) override {
    requests_.clear();
    for (ChunkScheduler& scheduler : schedulers_) {
      for (const Subflow& subflow : scheduler.get_subflows()) {
        requests_.push_back(subflow.get_poll_request());
      }
    }
    const timespec interval = to_timespec(std::min(timeout, next_time_ - read_clock()));
    ppoll(requests_.data(), requests_.size(), &interval, nullptr);

    auto request = requests_.begin();
    for (std::uint32_t aggregator = 0; aggregator < schedulers_.size(); ++aggregator) {
      for (Subflow& subflow : schedulers_[aggregator].get_subflows()) {
        subflow.handle_events((request++)->revents, scratch_, acks_);
      }
      report_events(aggregator, listener);
    }
  }

 private:
  void report_events(std::uint32_t aggregator, GatewayListener& listener) {
    ChunkScheduler& scheduler = schedulers_[aggregator];
    for (const AckFrame& ack : acks_) {
      if (scheduler.get_queue().erase_message(ack.index)) {
        listener.handle_outcome(aggregator, ack.index,
                                ack.is_rejected != 0 ? Outcome::rejected : Outcome::delivered);
      }
    }
    acks_.clear();
    if (scheduler.is_connected() == is_connected_[aggregator]) {
      return;
    }
    is_connected_[aggregator] = scheduler.is_connected();
    if (is_connected_[aggregator]) {
      listener.handle_connected(aggregator);
    } else {
      listener.handle_disconnected(ReconnectCause::other);
    }
  }

  const Compression compression_;
  PayloadCodec codec_;
  /// By aggregator.
  std::vector<ChunkScheduler> schedulers_;
  std::vector<bool> is_connected_;
  Instant next_time_ = kNever;
  std::vector<pollfd> requests_;
  std::vector<std::byte> scratch_;
  std::vector<AckFrame> acks_;
};

Result<TcpOptions> make_options(const RunContext& context, const GatewayEndpoints& endpoints,
                                std::size_t path, const Address& remote) {
  const Scenario& scenario = context.get_scenario();
  const std::vector<PathSpec>& paths = scenario.gateways[endpoints.gateway].paths;
  const Transport transport = context.get_launch().transport;
  TcpOptions options{.transport = transport};
  if (const std::string& uplink = endpoints.uplinks[path]; !uplink.empty()) {
    options.local_address = parse_numeric_address({uplink, 0});
    if (!options.local_address) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("uplink \"{}\" is not an IP address", uplink)};
    }
  }
  const double rate = paths[path].up_bits_per_second / 8;
  if (transport == Transport::tcp_striped || !scenario.load.ordered) {
    const UnsentLimit& limit =
        transport == Transport::tcp_striped ? kStripedLimit : kUnorderedLimit;
    options.unsent_limit =
        endpoints.emulated ? std::max<std::uint32_t>(limit.min_bytes, rate * to_seconds(limit.time))
                           : kUnsentLimitWithoutRate;
  }
  if (endpoints.emulated) {
    // MPTCP applies one segment size to all its subflows, and takes no pacing limit.
    const std::uint32_t mtu = transport == Transport::mptcp
                                  ? std::ranges::min(paths, {}, &PathSpec::mtu).mtu
                                  : paths[path].mtu;
    options.max_segment_size = mtu - (remote.get_header_size() - kUdpHeaderSize) - kTcpHeaderSize;
    if (transport == Transport::tcp_bbr || transport == Transport::tcp_striped) {
      options.max_pacing_rate = static_cast<std::uint64_t>(rate * options.max_segment_size / mtu);
    }
  }
  return options;
}

Result<ChunkScheduler> make_scheduler(const RunContext& context, const GatewayEndpoints& endpoints,
                                      const Credentials& credentials, std::uint32_t aggregator) {
  const GatewaySpec& spec = context.get_scenario().gateways[endpoints.gateway];
  const auto remote = resolve_endpoint(endpoints.aggregators[aggregator]);
  if (!remote) {
    return remote.error();
  }
  const bool is_striped = context.get_launch().transport == Transport::tcp_striped;
  std::vector<Subflow> subflows;
  for (std::size_t path = 0; path < (is_striped ? endpoints.uplinks.size() : 1); ++path) {
    const auto options = make_options(context, endpoints, path, *remote);
    if (!options) {
      return options.error();
    }
    // A subflow retries every failure, so options that the kernel refuses are reported here.
    if (const auto socket = open_tcp_socket(*remote, *options); !socket) {
      return socket.error();
    }
    subflows.emplace_back(SubflowConfig{credentials, get_aggregator_name(aggregator), *remote,
                                        *options, spec.paths[path].backup});
  }
  return ChunkScheduler(MessageQueue(context.get_scenario().load.ordered, spec.send_buffer_bytes),
                        std::move(subflows));
}

}  // namespace

Result<std::unique_ptr<GatewayTransport>> open_tcp_gateway(const RunContext& context,
                                                           const GatewayEndpoints& endpoints) {
  const auto credentials = context.load_credentials(get_gateway_name(endpoints.gateway));
  if (!credentials) {
    return credentials.error();
  }
  std::vector<ChunkScheduler> schedulers;
  schedulers.reserve(endpoints.aggregators.size());
  for (std::uint32_t aggregator = 0; aggregator < endpoints.aggregators.size(); ++aggregator) {
    auto scheduler = make_scheduler(context, endpoints, *credentials, aggregator);
    if (!scheduler) {
      return scheduler.error();
    }
    schedulers.push_back(*std::move(scheduler));
  }
  return {
      std::make_unique<TcpGateway>(std::move(schedulers), context.get_scenario().load.compression)};
}

}  // namespace pullwire::lab
