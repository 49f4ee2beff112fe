// One direction of one gateway path. It reads no clock and stores no packet.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "lab/link/serializer.hpp"
#include "lab/scenario/schedule.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {

/// `up` is gateway to aggregator.
enum class Direction : std::uint8_t { up, down };

struct AccessCounters {
  /// Everything offered, in IP bytes.
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t buffer_drops = 0;
  std::uint64_t random_losses = 0;
  /// Includes what `block_udp` drops.
  std::uint64_t cut_drops = 0;
  std::uint64_t mtu_drops = 0;
  /// Packets addressed to a NAT binding that no longer exists.
  std::uint64_t binding_drops = 0;

  AccessCounters& operator+=(const AccessCounters& other);
};

/// What happens to one packet.
struct Transit {
  /// 0 if the packet is dropped, 2 if it is duplicated.
  std::uint32_t copy_count = 0;
  /// When the copies reach the far end: the ingress buffer, or the gateway.
  Instant arrival;
  /// Set if the packet is corrupted: pass it to flip_bit().
  std::optional<std::uint32_t> corruption;
};

/// Flips the bit of `bytes` that `corruption` selects.
void flip_bit(std::span<std::byte> bytes, std::uint32_t corruption);

/// The link applies and undoes the scenario's events by itself, from the times passed to it.
class AccessLink {
 public:
  AccessLink(const Scenario& scenario, std::uint32_t gateway, std::uint32_t path,
             Direction direction);

  /// Sets the instant of t=0. Until it is called, no event applies.
  void set_origin(Instant origin) { origin_ = origin; }

  /// Offers a packet of `ip_size` bytes. `now` never decreases. A `down` packet carries the
  /// `binding` that its destination port belongs to, and is dropped unless that is current.
  Transit transmit(Instant now, std::uint32_t ip_size, std::uint32_t binding = 0,
                   bool is_udp = true);

  /// Returns the NAT binding, from which the caller derives an `up` packet's source port.
  std::uint32_t get_binding(Instant now) const { return get_state(now).binding; }
  const PathState& get_state(Instant now) const {
    return schedule_.get_state(to_scenario_time(now, origin_));
  }
  const AccessCounters& get_counters() const { return counters_; }

 private:
  bool draw_loss(const PathSpec& spec);
  Instant draw_arrival(Instant departure, const PathSpec& spec);

  Schedule<PathState> schedule_;
  Direction direction_;
  SeededRandom random_;
  Instant origin_ = kNever;
  Serializer serializer_;
  Instant last_arrival_ = Instant::min();
  bool is_in_loss_run_ = false;
  AccessCounters counters_;
};

}  // namespace pullwire::lab
