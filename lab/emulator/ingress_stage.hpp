// Merges the shards' packets into the ingress links.
#pragma once

#include "lab/emulator/lane.hpp"

namespace pullwire::lab {

/// Offers packets in the order of their emulated arrival, ahead of the clock by less than the
/// shortest one-way delay. The queue's drops then do not depend on how late any thread runs.
class IngressStage {
 public:
  /// `channels` has one element per shard.
  IngressStage(const Scenario& scenario, Network& network, std::span<IngressChannels> channels);

  /// `origin` is t=0, or kNever.
  void poll(Instant origin);
  Instant get_deadline() const { return queue_.get_next_time(); }

 private:
  void offer_packet(Packet packet, Instant origin);

  Network& network_;
  std::span<IngressChannels> channels_;
  Duration lookahead_;
  DelayQueue queue_;
  Instant last_offer_time_;
};

}  // namespace pullwire::lab
