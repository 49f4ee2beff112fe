// `pullwire top`
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <thread>

#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "runtime/os/system.hpp"
#include "top/scrape.hpp"

namespace pullwire::tool {
namespace {

/// Returns an empty value if `key` is absent.
template <typename Map, typename Key>
typename Map::mapped_type find_value(const Map& map, const Key& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? typename Map::mapped_type{} : entry->second;
}

/// Two scrapes of one peer or path.
struct Interval {
  double get_gauge(std::string_view name) const { return find_value(current, name); }
  std::uint64_t get_count(std::string_view name) const {
    return static_cast<std::uint64_t>(std::max(0.0, std::min(get_gauge(name), 1e18)));
  }
  /// A counter that went down was reset, and counts from 0.
  double get_rate(std::string_view name) const {
    const double before = find_value(previous, name);
    return (get_gauge(name) - (before <= get_gauge(name) ? before : 0)) / seconds;
  }

  MetricValues previous;
  MetricValues current;
  double seconds;
};

Json describe_peer(const Scrape::value_type& entry, const PeerMetrics& previous, double seconds) {
  const auto& [key, metrics] = entry;
  const Interval peer{previous.values, metrics.values, seconds};
  Json paths = Json::array();
  for (const auto& [label, values] : metrics.paths) {
    const Interval path{find_value(previous.paths, label), values, seconds};
    const auto [uplink, address] = find_value(metrics.routes, label);
    paths.push_back({{"path", label},
                     {"uplink", uplink},
                     {"address", address},
                     {"tcp", path.get_gauge("tcp") > 0},
                     {"usable", path.get_gauge("usable") > 0},
                     {"round_trip_seconds", path.get_gauge("round_trip_seconds")},
                     {"bytes_per_second", path.get_rate("bytes_total")},
                     {"lost_packets_per_second", path.get_rate("lost_packets_total")}});
  }
  return {{"role", key.first},
          {"peer", key.second},
          {"connected", peer.get_gauge("connected") > 0},
          {"receiver", metrics.receiver},
          {"oldest_unconfirmed_seconds", peer.get_gauge("oldest_unconfirmed_seconds")},
          {"limiter", metrics.limiter},
          {"pending_messages", peer.get_count("pending_messages")},
          {"pending_bytes", peer.get_count("pending_bytes")},
          {"buffered_bytes", peer.get_count("buffered_bytes")},
          {"messages_per_second", peer.get_rate("delivered_messages_total")},
          {"bytes_per_second", peer.get_rate("delivered_bytes_total")},
          {"reconnects", peer.get_count("reconnects_total")},
          {"paths", paths}};
}

std::vector<std::string> format_table(const Json& peers) {
  static constexpr std::string_view kRow =
      "{:<28} {:<5} {:>9} {:<11} {:>7} {:>10} {:>10} {:>7} {:>12}";
  std::vector<std::string> lines = {fmt::format(kRow, "PEER", "STATE", "OLDEST", "LIMITER",
                                                "PENDING", "SIZE", "BUFFERED", "MSG/S", "RATE")};
  for (const Json& peer : peers) {
    lines.push_back(fmt::format(
        kRow, peer["peer"].get<std::string>(), peer["connected"].get<bool>() ? "up" : "down",
        format_seconds(peer["oldest_unconfirmed_seconds"]), peer["limiter"].get<std::string>(),
        peer["pending_messages"].get<std::uint64_t>(), format_size(peer["pending_bytes"]),
        format_size(peer["buffered_bytes"]),
        fmt::format("{:.0f}", peer["messages_per_second"].get<double>()),
        format_size(peer["bytes_per_second"]) + "/s"));
    if (const std::string receiver_name = peer["receiver"];
        !receiver_name.empty() && peer["peer"] != receiver_name) {
      lines.push_back("  served by " + receiver_name);
    }
    for (const Json& path : peer["paths"]) {
      const std::string uplink = path["uplink"];
      const std::string route = fmt::format(
          "{} {}{}{}{}", path["path"].get<std::string>(), uplink, uplink.empty() ? "" : " to ",
          path["address"].get<std::string>(), path["tcp"].get<bool>() ? " tcp" : "");
      std::string detail = "rtt " + format_seconds(path["round_trip_seconds"]);
      if (peer["role"] == "sender") {
        detail += fmt::format(", {:.0f} lost/s", path["lost_packets_per_second"].get<double>());
      }
      lines.push_back(fmt::format("  path {:<39} {:<5} {:<30} {:>12}", route,
                                  path["usable"].get<bool>() ? "up" : "down", detail,
                                  format_size(path["bytes_per_second"]) + "/s"));
    }
  }
  return lines;
}

class TopCommand final : public Command {
 public:
  TopCommand() {
    options
        .add_value("metrics", "ADDRESS:PORT", address_, parse_address,
                   "The process's metrics address (default 127.0.0.1:7401)")
        .is_positional = true;
    options.add_value("peer", "PATTERN", pattern_, std::identity(), "Show only matching names");
    options.add_value("interval", "DURATION", interval_, parse_duration, "Default 1s");
    options.add_flag("once", is_once_, "Print one table and exit");
  }

  int run(const Output& output) override {
    install_signal_handlers();
    Scrape previous = parse_metrics(fetch_metrics(address_));
    Instant previous_time = read_clock();
    while (wait_for_interval()) {
      Scrape current = parse_metrics(fetch_metrics(address_));
      const Instant now = read_clock();
      print_peers(describe_peers(previous, current, to_seconds(now - previous_time)), output);
      if (is_once_ || std::ferror(stdout) != 0) {
        break;
      }
      previous = std::move(current);
      previous_time = now;
    }
    return 0;
  }

 private:
  /// Returns false if a signal asks to stop.
  bool wait_for_interval() const {
    const Instant deadline = make_deadline(std::max(interval_, kPollInterval));
    while (read_clock() < deadline && !is_stop_requested()) {
      std::this_thread::sleep_for(std::min(kPollInterval, deadline - read_clock()));
    }
    return !is_stop_requested();
  }

  /// The peer with the oldest unconfirmed message comes first.
  Json describe_peers(const Scrape& previous, const Scrape& current, double seconds) const {
    std::vector<Json> peers;
    for (const auto& entry : current) {
      if (fnmatch(pattern_.c_str(), entry.first.second.c_str(), 0) == 0) {
        peers.push_back(describe_peer(entry, find_value(previous, entry.first), seconds));
      }
    }
    std::ranges::stable_sort(peers, std::greater(), [](const Json& peer) {
      return peer["oldest_unconfirmed_seconds"].get<double>();
    });
    return peers;
  }

  void print_peers(const Json& peers, const Output& output) const {
    output.print_result({{"peers", peers}}, "");
    std::vector<std::string> lines = format_table(peers);
    winsize window{};
    if (!is_once_ && !output.options.is_json && ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 &&
        window.ws_row > 2) {
      std::fputs("\033[H\033[2J", stdout);
      lines.resize(std::min<std::size_t>(lines.size(), window.ws_row - 2));
    }
    output.print_text(fmt::format("{}: {} peers", address_, peers.size()));
    for (const std::string& line : lines) {
      output.print_text(line);
    }
  }

  std::string address_ = "127.0.0.1:7401";
  std::string pattern_ = "*";
  Duration interval_ = 1s;
  bool is_once_ = false;
};

}  // namespace

std::unique_ptr<Command> create_top_command() {
  return std::make_unique<TopCommand>();
}

}  // namespace pullwire::tool
