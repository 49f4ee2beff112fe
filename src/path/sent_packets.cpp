#include "path/sent_packets.hpp"

namespace pullwire {
namespace {

/// Bounds the history of a path whose receiver never answers.
constexpr std::size_t kMaxResolvedPackets = 8192;

void mark_overdue(SentPacket& packet, PacketObserver& observer) {
  if (packet.state == SentPacket::State::in_flight) {
    observer.handle_packet_lost(packet);
    packet.state = SentPacket::State::overdue;
  }
}

void confirm_loss(SentPacket& packet, PacketObserver& observer) {
  if (packet.state == SentPacket::State::overdue) {
    observer.handle_loss_confirmed(packet);
    packet.state = SentPacket::State::lost;
  }
}

void mark_lost(SentPacket& packet, PacketObserver& observer) {
  mark_overdue(packet, observer);
  confirm_loss(packet, observer);
}

}  // namespace

void SentPackets::add_packet(const SentPacket& packet) {
  unacked_numbers_.insert_value(get_next_number());
  packets_.push_back(packet);
}

std::optional<SentPacket> SentPackets::handle_ack(Instant now, const AckFrame& frame,
                                                  Duration round_trip_time,
                                                  PacketObserver& observer) {
  const std::uint64_t highest_end = frame.ranges[0].end;
  if (highest_end > get_next_number()) {
    return std::nullopt;
  }
  std::optional<SentPacket> highest;
  if (highest_end > std::max(acked_end_, first_number_)) {
    highest = get_packet(highest_end - 1);
  }
  bool was_reordered = false;
  for (std::size_t index = frame.range_count; index-- != 0;) {
    const Interval range = frame.ranges[index];
    for (auto unacked = unacked_numbers_.find_first(range); unacked;
         unacked = unacked_numbers_.find_first(range)) {
      for (std::uint64_t number = unacked->begin; number < unacked->end; ++number) {
        SentPacket& packet = get_packet(number);
        was_reordered |= packet.state == SentPacket::State::lost && number < acked_end_;
        observer.handle_packet_acked(packet);
        packet.state = SentPacket::State::acked;
      }
      unacked_numbers_.erase(*unacked);
    }
  }
  if (was_reordered) {
    reordering_window_ = std::min(reordering_window_ + round_trip_time / 8, round_trip_time);
  }
  if (highest_end > acked_end_) {
    acked_end_ = highest_end;
    gaps_.push_back({highest_end, now});
  }
  for (confirmed_end_ = std::max(confirmed_end_, first_number_);
       confirmed_end_ < std::min(acked_end_, resolved_end_); ++confirmed_end_) {
    confirm_loss(get_packet(confirmed_end_), observer);
  }
  detect_losses(now, observer);
  drop_resolved_packets(now, round_trip_time);
  return highest;
}

void SentPackets::detect_losses(Instant now, PacketObserver& observer) {
  for (; !gaps_.empty(); gaps_.pop_front()) {
    const AckGap& gap = gaps_.front();
    if (unacked_numbers_.find_first({resolved_end_, gap.end_number})) {
      if (now < gap.time + reordering_window_) {
        return;
      }
      // Real losses shrink the window, so that a past episode of reordering stops costing time.
      reordering_window_ -= reordering_window_ / 32;
      for (; resolved_end_ < gap.end_number; ++resolved_end_) {
        mark_lost(get_packet(resolved_end_), observer);
      }
    }
    resolved_end_ = std::max(resolved_end_, gap.end_number);
  }
}

Instant SentPackets::get_loss_deadline() const {
  return gaps_.empty() ? kNever : gaps_.front().time + reordering_window_;
}

void SentPackets::declare_lost(std::uint32_t truncated_number, PacketObserver& observer) {
  const std::uint64_t number = expand_truncated(truncated_number, get_next_number());
  if (number < first_number_ || number >= get_next_number()) {
    return;
  }
  SentPacket& packet = get_packet(number);
  // A packet without data costs no credit. Repeating it at once would keep the link's queue full.
  if (packet.is_unscheduled || packet.positions.begin != packet.positions.end) {
    mark_overdue(packet, observer);
    packet.is_exposed |= packet.is_unscheduled;
    confirm_loss(packet, observer);
  }
}

void SentPackets::declare_all_overdue(PacketObserver& observer) {
  for (; resolved_end_ < get_next_number(); ++resolved_end_) {
    mark_overdue(get_packet(resolved_end_), observer);
  }
  gaps_.clear();
  for (; packets_.size() > kMaxResolvedPackets; ++first_number_) {
    packets_.pop_front();
  }
  unacked_numbers_.erase({0, first_number_});
}

const SentPacket* SentPackets::find_oldest_unanswered() const {
  for (std::size_t index = std::max(resolved_end_, acked_end_) - first_number_;
       index < packets_.size(); ++index) {
    if (packets_[index].state == SentPacket::State::in_flight && !packets_[index].is_mtu_probe &&
        !packets_[index].is_expendable()) {
      return &packets_[index];
    }
  }
  return nullptr;
}

void SentPackets::clip_positions(ConnectionId connection_id, std::uint64_t position) {
  for (std::size_t index = 0; index < packets_.size(); ++index) {
    if (packets_[index].connection_id == connection_id) {
      Interval& positions = packets_[index].positions;
      positions = {std::min(positions.begin, position), std::min(positions.end, position)};
    }
  }
}

void SentPackets::drop_resolved_packets(Instant now, Duration round_trip_time) {
  // A lost packet stays for a while, so that a late ack can cancel its retransmission.
  for (; first_number_ < resolved_end_; ++first_number_) {
    const SentPacket& packet = packets_.front();
    if (packet.state != SentPacket::State::acked &&
        (first_number_ >= acked_end_ || now < packet.send_time + 3 * round_trip_time)) {
      break;
    }
    packets_.pop_front();
  }
  unacked_numbers_.erase({0, first_number_});
}

}  // namespace pullwire
