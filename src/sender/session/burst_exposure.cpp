#include "sender/session/burst_exposure.hpp"

namespace pullwire {

void BurstExposure::expose_packets(SentPackets& packets) {
  bool is_affected = false;
  packets.visit_unresolved([&](const SentPacket& packet) { is_affected |= packet.is_unscheduled; });
  if (!is_affected) {
    return;
  }
  ++counts_.exposed;
  protected_count_ = displaced_count_ = 0;
  chance_probability_ = 1;
  needs_probe_ = true;
  packets.visit_unresolved([&](SentPacket& packet) {
    if (std::exchange(packet.is_exposed, true)) {
      return;
    }
    if (!packet.is_unscheduled) {
      ++protected_count_;
    } else if (packet.state == SentPacket::State::in_flight) {
      expendable_bytes_ += packet.wire_size;
    }
  });
}

void BurstExposure::add_packet(SentPacket& packet) {
  unscheduled_count_ += packet.is_unscheduled ? 1 : 0;
  packet.is_exposed = needs_probe() && !packet.is_unscheduled;
  protected_count_ += packet.is_exposed ? 1 : 0;
  needs_probe_ = false;
}

void BurstExposure::remove_from_flight(const SentPacket& packet) {
  unscheduled_count_ -= packet.is_unscheduled ? 1 : 0;
  expendable_bytes_ -= packet.is_expendable() ? packet.wire_size : 0;
}

void BurstExposure::add_result(const SentPacket& packet, bool is_lost) {
  has_tail_loss_ |= packet.is_unscheduled && is_lost;
  if (!packet.is_exposed) {
    ++usual_count_;
    usual_lost_count_ += is_lost ? 1 : 0;
  } else if (is_lost && !packet.is_unscheduled && chance_probability_ > kFalseDisplacementRate) {
    chance_probability_ *= protected_count_ * usual_lost_count_ / usual_count_ / ++displaced_count_;
    counts_.displaced += chance_probability_ <= kFalseDisplacementRate ? 1 : 0;
  }
}

}  // namespace pullwire
