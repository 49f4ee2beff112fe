// One direction of the traffic of one shard of gateways.
#pragma once

#include "lab/emulator/frame_arena.hpp"
#include "lab/emulator/packet_writer.hpp"
#include "lab/link/network.hpp"

namespace pullwire::lab {

/// Connects a shard's `up` lane to the ingress stage.
struct IngressChannels {
  PacketChannel offered;
  PacketChannel forwarded;
};

struct LaneConfig {
  const Scenario& scenario;
  Network& network;
  std::uint32_t shard;
  std::uint32_t shard_count;
  Direction direction;
  const TunDevice& input;
  const TunDevice& output;
  FrameArena& arena;
  IngressChannels& ingress;
};

/// Reads frames, splits them, passes each packet through its access link and writes it out when it
/// is due. Packets going up pass through the ingress stage in between. One thread uses a lane.
class Lane {
 public:
  explicit Lane(const LaneConfig& config);

  /// Does a bounded amount of work. `origin` is t=0, or kNever. Returns true if it read.
  bool poll(Instant origin);
  /// Returns when poll() has work even if nothing is read.
  Instant get_deadline() const { return writer_.get_deadline(); }
  int get_input_descriptor() const { return config_.input.descriptor.get(); }
  /// Call after sleeping on the input descriptor: the sleep was no wait for any packet.
  void mark_input_empty(Instant now) { last_empty_time_ = now; }
  const DirectionStatistics& get_statistics() const { return statistics_; }

 private:
  bool read_frame(Instant origin);
  AccessLink* translate_addresses(Frame& frame, FlowIdentity& flow) const;
  void transmit_frame(Frame& frame, const std::shared_ptr<std::byte>& owner, Instant now,
                      Instant origin);
  void enqueue_packet(Packet packet);

  LaneConfig config_;
  DirectionStatistics statistics_;
  PacketWriter writer_;
  Instant last_empty_time_;
};

}  // namespace pullwire::lab
