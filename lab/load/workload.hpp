// The messages that a scenario offers: when each is due and how large it is.
#pragma once

#include <cstdint>
#include <vector>

#include "lab/scenario/scenario.hpp"
#include "lab/scenario/schedule.hpp"

namespace pullwire::lab {

struct ScheduledMessage {
  Duration due{};
  std::uint32_t size = 0;
  bool operator==(const ScheduledMessage&) const = default;
};

/// A pure function of the scenario, which must outlive it. Thread-safe.
class Workload {
 public:
  explicit Workload(const Scenario& scenario);

  /// Returns the messages from `gateway` to `aggregator`, sorted by due time.
  /// A message's position in the result is its `MessageKey::index`.
  std::vector<ScheduledMessage> generate_messages(std::uint32_t gateway,
                                                  std::uint32_t aggregator) const;
  /// Returns an upper bound on the size of `generate_messages`, without drawing the messages.
  std::uint32_t get_count_bound(std::uint32_t gateway, std::uint32_t aggregator) const;
  /// Returns an upper bound on the size of every message.
  std::uint32_t get_max_size() const;
  /// Returns the fraction of the Poisson load that `gateway` sends on each of its connections.
  double get_share(std::uint32_t gateway) const;

 private:
  /// A period with a constant, positive Poisson rate.
  struct LoadPeriod {
    Duration begin;
    Duration end;
    double messages_per_second;
  };

  std::uint32_t get_poisson_bound(std::uint32_t gateway, std::uint32_t flow) const;
  double get_flow_share(std::uint32_t gateway, std::uint32_t flow) const;
  std::vector<const Event*> find_bursts(std::uint32_t gateway, std::uint32_t aggregator) const;

  const Scenario& scenario_;
  std::vector<LoadPeriod> periods_;
  double total_weight_ = 0;
};

}  // namespace pullwire::lab
