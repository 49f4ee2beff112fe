#include "lab/link/access_link.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kRandomStream = 0x11;

}  // namespace

AccessCounters& AccessCounters::operator+=(const AccessCounters& other) {
  packets += other.packets;
  bytes += other.bytes;
  buffer_drops += other.buffer_drops;
  random_losses += other.random_losses;
  cut_drops += other.cut_drops;
  mtu_drops += other.mtu_drops;
  binding_drops += other.binding_drops;
  return *this;
}

void flip_bit(std::span<std::byte> bytes, std::uint32_t corruption) {
  if (!bytes.empty()) {
    bytes[(corruption / 8) % bytes.size()] ^= std::byte{1} << (corruption % 8);
  }
}

AccessLink::AccessLink(const Scenario& scenario, std::uint32_t gateway, std::uint32_t path,
                       Direction direction)
    : schedule_(make_path_schedule(scenario, gateway, path)),
      direction_(direction),
      random_(scenario.seed,
              {kRandomStream, gateway, path, static_cast<std::uint64_t>(direction)}) {}

Transit AccessLink::transmit(Instant now, std::uint32_t ip_size, std::uint32_t binding,
                             bool is_udp) {
  const PathState& state = get_state(now);
  const PathSpec& spec = state.spec;
  const bool is_up = direction_ == Direction::up;
  const double rate = is_up ? spec.up_bits_per_second : spec.down_bits_per_second;
  const auto drop = [](std::uint64_t& counter) {
    ++counter;
    return Transit{};
  };

  ++counters_.packets;
  counters_.bytes += ip_size;
  if ((is_up ? state.is_up_cut : state.is_down_cut) || (is_udp && spec.block_udp)) {
    return drop(counters_.cut_drops);
  }
  if (!is_up && binding != state.binding) {
    return drop(counters_.binding_drops);
  }
  if (ip_size > spec.mtu) {
    return drop(counters_.mtu_drops);
  }
  // A policer admits the same packets as a queue of its depth, but does not delay them.
  const bool is_policed = is_up && spec.policer_bytes != 0;
  if (serializer_.get_backlog_bytes(now, rate) >
      (is_policed ? spec.policer_bytes : to_seconds(spec.buffer) * spec.up_bits_per_second / 8)) {
    return drop(counters_.buffer_drops);
  }
  // A packet that is lost on the way has still used the link.
  const Instant departure = serializer_.enqueue(now, ip_size, rate);
  if (draw_loss(spec)) {
    return drop(counters_.random_losses);
  }

  Transit transit{.copy_count = random_.draw_chance(spec.duplicate) ? 2U : 1U,
                  .arrival = draw_arrival(is_policed ? now : departure, spec)};
  if (random_.draw_chance(spec.corrupt)) {
    transit.corruption = static_cast<std::uint32_t>(random_.draw_bits());
  }
  return transit;
}

bool AccessLink::draw_loss(const PathSpec& spec) {
  // The Gilbert chain leaves a run with probability 1 / loss_burst, and enters one at the rate
  // that makes `loss` its stationary share. Independent losses have runs of 1 / (1 - loss), so a
  // smaller loss_burst selects them.
  if (spec.loss <= 0 || spec.loss_burst * (1 - spec.loss) <= 1) {
    is_in_loss_run_ = random_.draw_chance(spec.loss);
  } else if (is_in_loss_run_) {
    is_in_loss_run_ = !random_.draw_chance(1 / spec.loss_burst);
  } else {
    is_in_loss_run_ = random_.draw_chance(spec.loss / (spec.loss_burst * (1 - spec.loss)));
  }
  return is_in_loss_run_;
}

Instant AccessLink::draw_arrival(Instant departure, const PathSpec& spec) {
  Instant arrival = departure + spec.rtt / 2;
  if (spec.jitter > Duration::zero()) {
    arrival += from_seconds(to_seconds(spec.jitter) * random_.draw_fraction());
  }
  // Arrivals are distinct, so a queue that is keyed by time alone keeps their order.
  last_arrival_ = std::max(arrival, last_arrival_ + 1ns);
  return random_.draw_chance(spec.reorder) ? last_arrival_ + spec.reorder_delay : last_arrival_;
}

}  // namespace pullwire::lab
