// The link in front of one aggregator, or of all with `shared_link`. The return direction has no
// queue.
#pragma once

#include <vector>

#include "lab/link/serializer.hpp"
#include "lab/scenario/schedule.hpp"

namespace pullwire::lab {

/// The UDP payload that a trimmed packet keeps.
inline constexpr std::uint32_t kTrimmedPayloadSize = 64;
/// The length of one timeline interval before time dilation.
inline constexpr Duration kTimelineInterval = 100ms;

/// What was offered for one aggregator, without cross traffic.
struct IngressCounters {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t drops = 0;
  std::uint64_t trims = 0;
  /// With `ingress_rule`, the drops and trims of unscheduled packets, which the above exclude.
  std::uint64_t unscheduled_drops = 0;
  Duration max_queue_delay{};
};

enum class IngressVerdict : std::uint8_t { forwarded, trimmed, dropped };

struct IngressResult {
  IngressVerdict verdict = IngressVerdict::dropped;
  /// When the packet reaches the aggregator.
  Instant arrival;
};

/// The link applies and undoes the scenario's events by itself, from the times passed to it.
class IngressLink {
 public:
  /// `aggregator` is any aggregator behind this link.
  IngressLink(const Scenario& scenario, std::uint32_t aggregator);

  /// Sets the instant of t=0. Until it is called, no event applies and nothing is counted.
  void set_origin(Instant origin) { origin_ = origin; }

  /// Offers a packet of `ip_size` bytes for `aggregator`. `now` never decreases.
  /// `udp_payload_size` is 0 for other protocols, which are never trimmed.
  IngressResult offer(Instant now, std::uint32_t aggregator, std::uint32_t ip_size,
                      std::uint32_t udp_payload_size, bool is_unscheduled = false);

  /// Returns how long the packets that are queued at `now` take to leave.
  Duration measure_queue_delay(Instant now) {
    enqueue_cross_traffic(now);
    return serializer_.get_queue_delay(now);
  }

  /// Element i covers the i-th (dilated) timeline interval from t=0. The vector ends at the last
  /// interval in which a packet was offered.
  const std::vector<IngressCounters>& get_timeline(std::uint32_t aggregator) const {
    return timelines_[aggregator];
  }

 private:
  void enqueue_cross_traffic(Instant now);
  bool is_full(Instant now, const IngressState& state) const;
  /// Forwards a header ahead of the queued data, unless the headers would exceed `link_share`.
  IngressResult enqueue_header(Instant now, const IngressState& state, std::uint32_t size,
                               double link_share);
  IngressCounters& get_interval_counters(Duration time, std::uint32_t aggregator);

  Schedule<IngressState> schedule_;
  AggregatorSpec spec_;
  double buffer_bytes_;
  Duration interval_;
  Instant origin_ = kNever;
  Serializer serializer_;
  Serializer trimmed_serializer_;
  /// A leaky bucket for the headers' share of the link.
  Serializer header_meter_;
  /// The scenario time of the next cross-traffic packet.
  Duration next_cross_time_{};
  std::vector<std::vector<IngressCounters>> timelines_;
  IngressCounters before_origin_;
};

}  // namespace pullwire::lab
