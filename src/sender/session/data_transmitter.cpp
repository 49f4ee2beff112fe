#include "sender/session/data_transmitter.hpp"

namespace pullwire {
namespace {

constexpr std::uint64_t kMaxStatusSize = 170;
/// On a slow line every packet is a burst, and a status in each would cost 4% of the line.
constexpr std::uint64_t kStatusSpacingBytes = 12'000;
/// Flushing the queue at this size bounds its memory and keeps it in the cache.
constexpr std::size_t kMaxQueuedBytes = 256_KiB;
/// A backlog up to this size may go ahead of other sessions' bursts.
constexpr std::uint64_t kShortBacklog = 32_KiB;
/// A smaller unscheduled flight is not worth a packet that tells the receiver of it.
constexpr std::uint64_t kMinAnnouncedFlight = 3 * kBaseDatagramSize;

/// Returns the largest UDP payload that fits `path` and costs at most `credit`.
std::size_t get_max_packet_size(const SenderPath& path, std::uint64_t credit) {
  return std::min<std::uint64_t>(path.get_mtu() - path.get_route().get_header_size(),
                                 credit - std::min<std::uint64_t>(credit, kPacketCreditOverhead));
}

}  // namespace

Instant DataTransmitter::send_data(Instant now, TransmitQueue& output) {
  const std::uint64_t backlog = state_.connections.get_backlog();
  state_.credit.set_backlog(now, backlog);
  assign_backlog(backlog);
  is_backlogged_ = backlog != 0;
  if (backlog == 0) {
    return kNever;
  }
  if (backlog < kBaseDatagramSize && now < state_.data_send_time + kCoalescingTime) {
    return state_.data_send_time + kCoalescingTime;
  }
  const Instant deadline = send_backlog(now, backlog, output);
  const std::uint64_t remainder = state_.connections.get_backlog();
  state_.unscheduled.set_backlog(remainder, 0, 0);
  is_backlogged_ = remainder != 0;
  return is_backlogged_ ? deadline : kNever;
}

void DataTransmitter::assign_backlog(std::uint64_t backlog) {
  const double rate =
      std::min(state_.paths.get_offered_rate(), static_cast<double>(state_.window.max_rate));
  const auto horizon =
      static_cast<std::uint64_t>(rate * to_seconds(state_.paths.get_round_trip_time()));
  // A remainder of link credit may be too small for a packet.
  const std::uint64_t credit = state_.credit.get_available();
  state_.unscheduled.set_backlog(
      backlog, backlog <= credit ? credit : credit - std::min(credit, kBaseDatagramSize),
      horizon + kMinAnnouncedFlight);
}

DataTransmitter::Allowance DataTransmitter::choose_allowance(std::uint64_t wire_size,
                                                             bool may_be_unscheduled) const {
  const std::uint64_t credit = state_.credit.get_available();
  return credit < wire_size && may_be_unscheduled
             ? Allowance{state_.unscheduled.get_available(), true}
             : Allowance{credit, false};
}

void DataTransmitter::send_status_packet(Instant now, SenderPath& path, TransmitQueue& output) {
  PacketBuilder builder = writer_.start_packet(path, kBaseDatagramSize, output);
  writer_.write_status(now, path, builder.get_writer());
  writer_.finish_packet(now, path, builder);
}

std::uint64_t DataTransmitter::get_receiver_allowance(Instant now, Duration burst_time) const {
  const WindowFrame& window = state_.window;
  if (window.max_rate == 0) {
    return UINT64_MAX;
  }
  const auto rate = static_cast<double>(window.max_rate);
  const double burst_bytes =
      window.max_burst != 0 ? static_cast<double>(window.max_burst) : rate * to_seconds(burst_time);
  const double lead_bytes = rate * to_seconds(std::max(0ns, receiver_pacing_time_ - now));
  return lead_bytes > burst_bytes / 2 ? 0
                                      : static_cast<std::uint64_t>(burst_bytes - lead_bytes) + 1;
}

Instant DataTransmitter::send_backlog(Instant now, std::uint64_t backlog, TransmitQueue& output) {
  PathSet& paths = state_.paths;
  // On a congested link, later credit comes too slowly to need the slower paths.
  const std::uint64_t plan_bytes =
      state_.window.is_congested ? std::min(backlog, state_.credit.get_available()) : backlog;
  const Duration burst_time =
      get_burst_time(paths.get_round_trip_time()) * (backlog <= kShortBacklog ? 3 : 1);
  std::uint64_t receiver_allowance = get_receiver_allowance(now, burst_time);
  Instant deadline = kNever;
  const auto shares = paths.split_over_paths(now, plan_bytes, state_.window.max_rate);
  const auto urgent_bytes = static_cast<double>(state_.connections.get_backlog(Priority::high));
  for (const PathShare& share : shares) {
    // A long backlog uses slow paths too, and the urgent part of it may arrive sooner without them.
    const bool prefers_normal =
        urgent_bytes != 0 &&
        to_seconds(share.arrival_delay - shares[0].arrival_delay) * shares[0].rate > urgent_bytes;
    SenderPath& path = *share.path;
    // No ingress rule sees a mark inside a stream.
    if (path.get_route().is_tcp || path.drops_unscheduled_packets()) {
      state_.unscheduled.set_limit(0);
    }
    UplinkController& uplink = path.get_uplink();
    const Duration round_trip_time = path.get_round_trip_time(paths.get_reply_path());
    const std::uint64_t allowance = uplink.get_allowance(now, burst_time, round_trip_time);
    std::uint64_t sent_bytes = 0;
    while (sent_bytes < std::min(allowance, share.bytes)) {
      if (output.get_byte_count() >= kMaxQueuedBytes) {
        return now;
      }
      if (receiver_allowance == 0) {
        return std::max(receiver_pacing_time_, now + 1us);
      }
      const std::uint32_t wire_size = send_data_packet(
          now, path, sent_bytes == 0 && is_status_useful(now), prefers_normal, output);
      if (wire_size == 0) {
        return kNever;
      }
      sent_bytes += wire_size;
      receiver_allowance -= std::min<std::uint64_t>(receiver_allowance, wire_size);
    }
    if (sent_bytes < share.bytes && state_.connections.get_backlog() != 0) {
      uplink.mark_limited();
      deadline = std::min(deadline, uplink.get_next_send_time(burst_time, round_trip_time));
    }
  }
  return std::max(deadline, now + 1us);
}

bool DataTransmitter::is_status_useful(Instant now) const {
  const StatusFrame& last = writer_.get_last_status();
  const std::uint64_t spent = state_.credit.get_spent();
  return writer_.is_status_due() || writer_.is_repeat_due() ||
         spent + state_.get_demand() > last.spent + last.backlog ||
         state_.unscheduled.get_target() > last.unscheduled_target ||
         spent >= last.spent + kStatusSpacingBytes ||
         now >= writer_.get_status_time() +
                    std::min(state_.paths.get_round_trip_time(), kMaxPollInterval);
}

std::uint32_t DataTransmitter::send_data_packet(Instant now, SenderPath& path, bool with_status,
                                                bool prefers_normal, TransmitQueue& output) {
  ConnectionSet& connections = state_.connections;
  AttachedConnection* connection = nullptr;
  std::uint64_t backlog = 0;
  // A backlog may consist only of repair frames that are then dropped.
  while (backlog == 0 &&
         (connection = connections.find_backlogged_connection(prefers_normal)) != nullptr) {
    if (const auto wire_size = send_repair_packet(now, *connection, path, output)) {
      return wire_size;
    }
    backlog = connection->get_backlog();
  }
  // A short packet has no status, which is most of the overhead in `backlog`.
  const std::uint64_t min_size =
      std::min<std::uint64_t>(backlog - std::min(backlog, kMaxStatusSize), kBaseDatagramSize);
  const auto [credit, is_unscheduled] =
      choose_allowance(min_size, state_.unscheduled.get_assigned() != 0);
  if (backlog == 0 || credit < min_size) {
    return 0;
  }
  // If the whole flight is dropped, the receiver must still see the burst.
  if (with_status && is_unscheduled &&
      state_.unscheduled.get_target() >
          writer_.get_last_status().unscheduled_target + kMinAnnouncedFlight) {
    send_status_packet(now, path, output);
    with_status = false;
  }
  const std::size_t max_size = get_max_packet_size(path, credit);
  const RepairConditions conditions{state_.paths.get_round_trip_time(), path.get_loss_rate(),
                                    state_.paths.get_offered_rate(), state_.window.latency_target};
  PacketBuilder builder = writer_.start_packet(
      path, max_size - (conditions.may_need_repair() ? kRepairHeaderExcess : 0), output);
  ByteWriter& writer = builder.get_writer();
  if ((with_status || !connection->has_recent_status(now)) && credit >= kBaseDatagramSize) {
    writer_.write_status(now, path, writer);
    // A status may have no room for all connections. Without a lease, the message is flagged.
    if (!connection->has_recent_status(now)) {
      write_frame(writer, connection->make_status(now, state_.get_limiter()));
    }
  }
  const std::span<std::byte> spend_frame = writer.claim_bytes(kSpendFrameSize);
  const Interval positions =
      connection->write_data_frames(now, writer, conditions, state_.window.is_congested);
  connections.finish_turn();
  return finish_charged_packet(now, path, builder, spend_frame,
                               {.positions = positions,
                                .connection_id = connection->get_id(),
                                .is_unscheduled = is_unscheduled});
}

std::uint32_t DataTransmitter::send_repair_packet(Instant now, AttachedConnection& connection,
                                                  SenderPath& path, TransmitQueue& output) {
  RepairQueue& repairs = connection.get_repairs();
  // A frame that would have to wait for credit or a larger MTU is dropped.
  for (; const std::optional<DataFrame> frame = repairs.peek_frame(connection.get_queue());
       repairs.pop_frame()) {
    const std::size_t size = kPacketHeaderSize + kSpendFrameSize +
                             connection.get_data_prefix_size() + get_header_size(*frame) +
                             frame->bytes.size() + kPacketTrailerSize;
    const auto [credit, is_unscheduled] = choose_allowance(size + kPacketCreditOverhead, true);
    if (size <= get_max_packet_size(path, credit)) {
      PacketBuilder builder = writer_.start_packet(path, size, output);
      const std::span<std::byte> spend_frame = builder.get_writer().claim_bytes(kSpendFrameSize);
      connection.write_data_prefix(builder.get_writer());
      write_frame(builder.get_writer(), *frame);
      repairs.pop_frame();
      return finish_charged_packet(now, path, builder, spend_frame,
                                   {.is_unscheduled = is_unscheduled});
    }
  }
  return 0;
}

std::uint32_t DataTransmitter::finish_charged_packet(Instant now, SenderPath& path,
                                                     PacketBuilder& builder,
                                                     std::span<std::byte> spend_frame,
                                                     const SentPacket& packet) {
  const auto wire_size = static_cast<std::uint32_t>(builder.get_size() + kPacketCreditOverhead);
  ByteWriter writer(spend_frame);
  write_spend_frame(
      writer, static_cast<std::uint32_t>(path.add_spending(wire_size, packet.is_unscheduled)));
  if (packet.is_unscheduled) {
    state_.unscheduled.spend(wire_size);
  } else {
    state_.credit.spend(wire_size);
  }
  writer_.finish_packet(now, path, builder, packet);
  state_.data_send_time = now;
  if (const auto rate = static_cast<double>(state_.window.max_rate); rate != 0) {
    receiver_pacing_time_ = std::max(receiver_pacing_time_, now) + from_seconds(wire_size / rate);
  }
  return wire_size;
}

}  // namespace pullwire
