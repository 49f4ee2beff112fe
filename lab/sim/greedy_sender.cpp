#include "lab/sim/greedy_sender.hpp"

#include <algorithm>

#include "path/packet_builder.hpp"
#include "wire/frames.hpp"

namespace pullwire::sim {
namespace {

template <typename Frame>
std::vector<std::byte> encode_frame(const Frame& frame) {
  std::vector<std::byte> bytes(kBaseDatagramSize);
  ByteWriter writer(bytes);
  write_frame(writer, frame);
  bytes.resize(bytes.size() - writer.get_remaining());
  return bytes;
}

/// Rewrites `frame` in `body`, unless that would change its size.
template <typename Frame>
void replace_frame(std::span<std::byte> body, const Frame& frame, const Frame& replacement) {
  const auto position = std::ranges::search(body, encode_frame(frame));
  if (const auto bytes = encode_frame(replacement); bytes.size() == position.size()) {
    std::ranges::copy(bytes, position.begin());
  }
}

void falsify_window(std::span<std::byte> body, const Greed& greed) {
  ReceiverPacket packet;
  if (!parse_packet(body, packet) || !packet.window) {
    return;
  }
  WindowFrame window = *packet.window;
  window.credit_limit *= greed.ignores_link_credit ? 2 : 1;
  replace_frame(body, *packet.window, window);
  for (const ConnectionWindowFrame& original : packet.connection_windows) {
    ConnectionWindowFrame opened = original;
    opened.is_open |= greed.ignores_admission;
    replace_frame(body, original, opened);
  }
}

class GreedyProtector final : public PacketProtector {
 public:
  GreedyProtector(std::unique_ptr<PacketProtector> inner, const Greed& greed)
      : inner_(std::move(inner)), greed_(greed) {}

  void seal_packet(std::uint8_t path_index, std::uint64_t packet_number,
                   std::span<std::byte> packet) override {
    inner_->seal_packet(path_index, packet_number, packet);
  }
  bool open_packet(std::uint8_t path_index, std::uint64_t packet_number,
                   std::span<std::byte> packet) override {
    const bool is_authentic = inner_->open_packet(path_index, packet_number, packet);
    if (is_authentic && (greed_.ignores_link_credit || greed_.ignores_admission)) {
      falsify_window(get_packet_body(packet), greed_);
    }
    return is_authentic;
  }
  bool is_exhausted() const override { return inner_->is_exhausted(); }

 private:
  std::unique_ptr<PacketProtector> inner_;
  const Greed& greed_;
};

class GreedyHandshake final : public ClientHandshake {
 public:
  GreedyHandshake(std::unique_ptr<ClientHandshake> inner, const Greed& greed)
      : inner_(std::move(inner)), greed_(greed) {}

  bool handle_datagram(Instant now, const Datagram& datagram) override {
    return inner_->handle_datagram(now, datagram);
  }
  Instant poll_transmit(Instant now, TransmitQueue& output) override {
    return inner_->poll_transmit(now, output);
  }
  void set_route_policy(RoutePolicy& policy) override { inner_->set_route_policy(policy); }
  bool can_resume(Instant now) const override { return inner_->can_resume(now); }
  void resume(Instant now, const std::vector<std::byte>& request) override {
    inner_->resume(now, request);
  }
  void report_refusal() override { inner_->report_refusal(); }
  std::optional<std::uint64_t> get_client_id() const override { return inner_->get_client_id(); }
  bool has_response() const override { return inner_->has_response(); }
  std::optional<Result<CompletedHandshake>> take_result() override {
    std::optional<Result<CompletedHandshake>> result = inner_->take_result();
    if (result && *result) {
      std::unique_ptr<PacketProtector>& protector = (*result)->peer.protector;
      protector = std::make_unique<GreedyProtector>(std::move(protector), greed_);
    }
    return result;
  }

 private:
  std::unique_ptr<ClientHandshake> inner_;
  const Greed& greed_;
};

}  // namespace

std::unique_ptr<ClientHandshake> GreedyHandshakeFactory::start_handshake(
    Instant now, const std::string& receiver_name, std::vector<Route> routes,
    std::vector<std::byte> request) {
  return std::make_unique<GreedyHandshake>(
      inner_.start_handshake(now, receiver_name, std::move(routes), std::move(request)), greed_);
}

}  // namespace pullwire::sim
