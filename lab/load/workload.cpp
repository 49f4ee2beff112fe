#include "lab/load/workload.hpp"

#include <algorithm>
#include <cmath>

#include "lab/scenario/seeded_random.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kWorkloadKey = 0x6c6f6164;

double get_zipf_weight(std::size_t gateway, double zipf) {
  return std::pow(static_cast<double>(gateway + 1), -zipf);
}

const SizeBand& draw_band(const std::vector<SizeBand>& bands, SeededRandom& random) {
  double total_weight = 0;
  for (const SizeBand& band : bands) {
    total_weight += band.weight;
  }
  double remainder = random.draw_fraction() * total_weight;
  for (const SizeBand& band : bands) {
    remainder -= band.weight;
    if (remainder < 0) {
      return band;
    }
  }
  return bands.back();
}

std::uint32_t draw_size(const std::vector<SizeBand>& bands, SeededRandom& random) {
  const SizeBand& band = draw_band(bands, random);
  const double low = std::max<double>(band.min_bytes, 1);
  const double size = low * std::pow(band.max_bytes / low, random.draw_fraction());
  return std::clamp(static_cast<std::uint32_t>(size), band.min_bytes, band.max_bytes);
}

}  // namespace

Workload::Workload(const Scenario& scenario) : scenario_(scenario) {
  for (std::size_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    total_weight_ += get_zipf_weight(gateway, scenario.load.zipf);
  }
  const Schedule<double> rates = make_load_schedule(scenario);
  for (Duration begin{}; begin < scenario.duration; begin = rates.get_next_change(begin)) {
    if (const double rate = rates.get_state(begin); rate > 0) {
      periods_.push_back({begin, std::min(rates.get_next_change(begin), scenario.duration), rate});
    }
  }
}

std::vector<ScheduledMessage> Workload::generate_messages(std::uint32_t gateway,
                                                          std::uint32_t aggregator) const {
  SeededRandom random(scenario_.seed, {kWorkloadKey, gateway, aggregator});
  const std::uint32_t poisson_bound = get_poisson_bound(gateway, aggregator);
  std::vector<ScheduledMessage> messages;
  for (const LoadPeriod& period : periods_) {
    const double rate = period.messages_per_second * get_flow_share(gateway, aggregator);
    double seconds = to_seconds(period.begin);
    while (messages.size() < poisson_bound) {
      seconds -= std::log1p(-random.draw_fraction()) / rate;
      if (!(seconds < to_seconds(period.end))) {
        break;
      }
      messages.push_back({from_seconds(seconds), draw_size(scenario_.load.sizes, random)});
    }
  }
  for (const Event* burst : find_bursts(gateway, aggregator)) {
    messages.insert(messages.end(), burst->burst_count, {burst->at, burst->burst_size});
  }
  std::ranges::stable_sort(messages, {}, &ScheduledMessage::due);
  return messages;
}

std::uint32_t Workload::get_count_bound(std::uint32_t gateway, std::uint32_t aggregator) const {
  std::uint32_t bound = get_poisson_bound(gateway, aggregator);
  for (const Event* burst : find_bursts(gateway, aggregator)) {
    bound += burst->burst_count;
  }
  return bound;
}

std::uint32_t Workload::get_max_size() const {
  std::uint32_t max_size = 0;
  for (const SizeBand& band : scenario_.load.sizes) {
    max_size = std::max(max_size, band.max_bytes);
  }
  for (const Event& event : scenario_.events) {
    max_size = std::max(max_size, event.burst_size);
  }
  return max_size;
}

double Workload::get_share(std::uint32_t gateway) const {
  // The rates are per aggregator, and the lanes share their sum.
  const AggregatorSpec& spec = scenario_.aggregators;
  return get_zipf_weight(gateway, scenario_.load.zipf) / total_weight_ *
         (static_cast<double>(spec.count) / spec.count_connections());
}

double Workload::get_flow_share(std::uint32_t gateway, std::uint32_t flow) const {
  const double fraction = scenario_.load.urgent_fraction;
  const AggregatorSpec& spec = scenario_.aggregators;
  return get_share(gateway) * (scenario_.is_urgent_flow(flow)
                                   ? fraction * (spec.group ? spec.count_connections() : 1)
                                   : 1 - fraction);
}

std::uint32_t Workload::get_poisson_bound(std::uint32_t gateway, std::uint32_t flow) const {
  double mean = 0;
  for (const LoadPeriod& period : periods_) {
    mean += period.messages_per_second * to_seconds(period.end - period.begin);
  }
  mean *= get_flow_share(gateway, flow);
  // A Poisson count exceeds this with a probability below 1e-15.
  return static_cast<std::uint32_t>(mean + 8 * std::sqrt(mean) + 24);
}

std::vector<const Event*> Workload::find_bursts(std::uint32_t gateway,
                                                std::uint32_t aggregator) const {
  std::vector<const Event*> bursts;
  for (const Event& event : scenario_.events) {
    if (event.kind == EventKind::burst && event.at < scenario_.duration &&
        event.selects_gateway(gateway) && !scenario_.is_urgent_flow(aggregator) &&
        event.selects_aggregator(aggregator)) {
      bursts.push_back(&event);
    }
  }
  return bursts;
}

}  // namespace pullwire::lab
