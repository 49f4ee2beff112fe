#include "lab/networks/random_network.hpp"

#include <fmt/format.h>

#include <cmath>
#include <sstream>

#include "base/check.hpp"
#include "lab/networks/capacity.hpp"
#include "lab/scenario/seeded_random.hpp"

namespace pullwire::networks {
namespace {

constexpr std::uint64_t kNetworkStream = 0x6e6574;
constexpr double kMaxConnectionCount = 2400;
constexpr double kMinMessageCount = 200;
constexpr double kMaxBacklogSeconds = 2;
constexpr double kPacketBytes = 1500;

/// Keeps three significant digits, so that the file is readable.
double round_number(double value) {
  return std::stod(fmt::format("{:.3g}", value));
}

class NetworkGenerator {
 public:
  NetworkGenerator(std::uint64_t seed, std::uint64_t attempt, double max_packet_count)
      : seed_(seed),
        random_(seed, {kNetworkStream, attempt}),
        max_packet_count_(max_packet_count) {}

  /// Returns nothing if too few messages fit, or if a backlog takes too long.
  std::optional<toml::table> draw_candidate() {
    toml::table network{{"name", fmt::format("network-{}", seed_)},
                        {"seed", static_cast<std::int64_t>(seed_)}};
    network.insert("aggregators", draw_aggregators());
    network.insert("gateways", draw_gateways());
    network.insert("load", draw_load());
    warmup_seconds_ = std::ceil(0.5 + 5 * max_rtt_ms_ / 1000);
    const double seconds = warmup_seconds_ + std::ceil(6 + 25 * max_rtt_ms_ / 1000);
    network.insert("warmup_s", warmup_seconds_);
    network.insert("duration_s", seconds);
    network.insert("drain_timeout_s", 20);
    for (std::uint64_t count = random_.draw_below(4); count > 0; --count) {
      draw_event();
    }
    if (!events_.empty()) {
      network.insert("events", events_);
    }

    lab::Scenario scenario = cut_lossy_paths(*parse_network(network));
    const double packets_per_message = get_mean_wire_bytes(scenario.load) / kPacketBytes + 2;
    const double message_rate = round_number(
        std::min(0.99 * draw_uniform(0.2, 1) * get_max_message_rate(scenario),
                 max_packet_count_ / packets_per_message / seconds / aggregator_count_));
    scenario.load.messages_per_second = message_rate;
    if (message_rate * seconds * aggregator_count_ < kMinMessageCount ||
        get_backlog_seconds(scenario) > kMaxBacklogSeconds) {
      return std::nullopt;
    }
    network["load"].as_table()->insert_or_assign("messages_per_s", message_rate);
    return network;
  }

 private:
  double draw_uniform(double low, double high) {
    return round_number(low + (high - low) * random_.draw_fraction());
  }
  double draw_logarithmic(double low, double high) {
    return round_number(low * std::pow(high / low, random_.draw_fraction()));
  }
  std::int64_t draw_index(std::size_t count) {
    return static_cast<std::int64_t>(random_.draw_below(count));
  }

  toml::table draw_aggregators() {
    aggregator_count_ = random_.draw_chance(0.6) ? 1 : static_cast<int>(2 + draw_index(7));
    // The packet bound lets the steady load fill only a narrow link, so half of them are narrow.
    link_mbit_ = draw_logarithmic(10, random_.draw_chance(0.5) ? 300 : 25'000);
    const double buffer_kib = round_number(link_mbit_ * draw_logarithmic(1, 200) / 8.192);
    toml::table table{{"count", aggregator_count_},
                      {"shared_link", aggregator_count_ > 1 && random_.draw_chance(0.5)},
                      {"link_mbit", link_mbit_},
                      {"link_buffer_kib", std::max(buffer_kib, 16.0)}};
    if (const double choice = random_.draw_fraction(); choice < 0.4) {
      table.insert("configure_link", false);
    } else if (choice < 0.6) {
      table.insert_or_assign("link_mbit", round_number(link_mbit_ * draw_logarithmic(1.5, 40)));
      events_.push_back(toml::table{{"at_s", 0}, {"kind", "set_link"}, {"link_mbit", link_mbit_}});
    }
    return table;
  }

  toml::table draw_path(double rtt_ms) {
    max_rtt_ms_ = std::max(max_rtt_ms_, rtt_ms);
    toml::table path{{"rtt_ms", toml::array{round_number(rtt_ms * draw_uniform(0.4, 1)), rtt_ms}},
                     {"mbit", draw_logarithmic(2, 2000)},
                     {"buffer_ms", draw_logarithmic(5, 200)}};
    if (random_.draw_chance(0.6)) {
      path.insert("loss", draw_logarithmic(0.0001, 0.01));
      path.insert("loss_burst", random_.draw_chance(0.3) ? 2 : 1);
    }
    if (random_.draw_chance(0.5)) {
      path.insert("jitter_ms", round_number(std::min(rtt_ms * draw_uniform(0.01, 0.1), 10.0)));
    }
    if (random_.draw_chance(0.15)) {
      path.insert("mtu", 1400);
    }
    return path;
  }

  toml::array draw_gateways() {
    gateway_count_ = std::min(draw_logarithmic(1, 2000), kMaxConnectionCount / aggregator_count_);
    const double group_count =
        std::min(std::floor(gateway_count_), std::floor(draw_uniform(1, 3.9)));
    // Most networks are terrestrial WANs.
    const double typical_rtt_ms =
        random_.draw_chance(0.6) ? draw_logarithmic(8, 150) : draw_logarithmic(0.5, 600);
    toml::array groups;
    while (static_cast<double>(groups.size()) < group_count) {
      toml::array paths;
      for (std::int64_t count = 1 + draw_index(3); count > 0; --count) {
        paths.push_back(draw_path(
            std::clamp(round_number(typical_rtt_ms * draw_logarithmic(0.4, 2.5)), 0.5, 600.0)));
      }
      path_counts_.push_back(paths.size());
      groups.push_back(toml::table{
          {"count", static_cast<std::int64_t>(gateway_count_ / group_count)}, {"paths", paths}});
    }
    return groups;
  }

  toml::table draw_load() {
    toml::array sizes;
    double weight = 1;
    double min_kib =
        random_.draw_chance(0.15) ? draw_logarithmic(0.001, 2) : draw_logarithmic(2, 64);
    for (std::int64_t count = 1 + draw_index(4); count > 0; --count) {
      const double max_kib = std::min(round_number(min_kib * draw_logarithmic(1, 10)), 4096.0);
      sizes.push_back(toml::table{{"weight", weight}, {"min_kib", min_kib}, {"max_kib", max_kib}});
      min_kib = max_kib;
      weight = round_number(weight * draw_uniform(0.05, 0.3));
    }
    return toml::table{{"messages_per_s", 1},
                       {"zipf", random_.draw_chance(0.5) ? draw_uniform(0, 1) : 0},
                       {"ordered", random_.draw_chance(0.8)},
                       {"sizes", sizes}};
  }

  void draw_event() {
    toml::table event{{"at_s", round_number(warmup_seconds_ + draw_uniform(0.2, 1.5))},
                      {"for_s", draw_uniform(0.3, 2)}};
    const double choice = random_.draw_fraction();
    if (choice < 0.25) {
      const double fraction = random_.draw_chance(0.5) ? 1 : draw_uniform(0.05, 1);
      const double max_kib =
          max_packet_count_ / std::max(1.0, gateway_count_ * fraction) / aggregator_count_;
      event.erase("for_s");
      event.insert("kind", "burst");
      event.insert("fraction", fraction);
      event.insert("size_kib", draw_logarithmic(2, std::clamp(max_kib, 2.0, 4096.0)));
    } else if (choice < 0.35) {
      event.insert("kind", random_.draw_chance(0.5) ? "stall_consumer" : "pause_aggregator");
      event.insert("aggregator", draw_index(static_cast<std::size_t>(aggregator_count_)));
    } else if (choice < 0.45) {
      event.insert("kind", "cross_traffic");
      event.insert("aggregator", 0);
      event.insert("mbit", round_number(link_mbit_ * draw_uniform(0.1, 0.6)));
    } else if (choice < 0.5) {
      event.insert("kind", "set_link");
      event.insert("link_mbit", round_number(link_mbit_ * draw_uniform(0.3, 0.9)));
    } else {
      draw_path_fault(event);
    }
    events_.push_back(event);
  }

  void draw_path_fault(toml::table& event) {
    const std::int64_t group = draw_index(path_counts_.size());
    const std::size_t path_count = path_counts_[static_cast<std::size_t>(group)];
    event.insert("group", group);
    event.insert("path", draw_index(path_count));
    event.insert("fraction", random_.draw_chance(0.5) ? 1 : draw_uniform(0.1, 1));
    const double choice = random_.draw_fraction();
    event.insert("kind", path_count > 1 && choice < 0.3 ? "cut_path" : "set_path");
    if (path_count == 1) {
      event.insert("rtt_ms", round_number(max_rtt_ms_ * draw_uniform(1, 3)));
    } else if (choice < 0.3) {
      event.insert("direction", std::array{"both", "up", "down"}.at(random_.draw_below(3)));
    } else if (choice < 0.55) {
      event.insert("mbit", draw_logarithmic(0.05, 2));
      event.insert("buffer_ms", draw_logarithmic(100, 10'000));
    } else if (choice < 0.8) {
      event.insert("loss", draw_uniform(0.1, 0.6));
    } else {
      event.insert("rtt_ms", round_number(max_rtt_ms_ + draw_logarithmic(50, 3000)));
    }
  }

  std::uint64_t seed_;
  lab::SeededRandom random_;
  double max_packet_count_;
  int aggregator_count_ = 1;
  double link_mbit_ = 0;
  double gateway_count_ = 0;
  double max_rtt_ms_ = 0;
  double warmup_seconds_ = 0;
  std::vector<std::size_t> path_counts_;
  toml::array events_;
};

}  // namespace

toml::table draw_network(std::uint64_t seed, double max_packet_count) {
  for (std::uint64_t attempt = 0;; ++attempt) {
    if (auto network = NetworkGenerator(seed, attempt, max_packet_count).draw_candidate()) {
      return *std::move(network);
    }
  }
}

std::string format_network(const toml::table& network) {
  std::ostringstream text;
  text << toml::toml_formatter(network, toml::format_flags::relaxed_float_precision) << '\n';
  return text.str();
}

Result<lab::Scenario> parse_network(const toml::table& network) {
  return lab::parse_scenario(format_network(network), "network");
}

}  // namespace pullwire::networks
