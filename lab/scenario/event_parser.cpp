#include "lab/scenario/event_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/scenario/event_names.hpp"
#include "lab/scenario/value_units.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kNumberedSelectionStream = 0x02;
constexpr std::uint64_t kEventSelectionStream = 0x03;
constexpr std::uint64_t kPathChangeStream = 0x04;
constexpr std::array<std::string_view, 3> kDirectionNames = {"both", "up", "down"};
constexpr std::array<std::string_view, 3> kDiskNames = {"kept", "stale", "empty"};

std::vector<std::uint32_t> list_indexes(std::size_t count) {
  std::vector<std::uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

class EventParser {
 public:
  EventParser(TableReader& table, std::size_t index, const Scenario& scenario)
      : table_(table), index_(index), scenario_(scenario) {}

  Event parse_table() {
    const std::optional<std::size_t> kind = table_.get_choice("kind", kEventNames);
    if (!kind) {
      table_.report_error("kind", "required key is missing");
      return event_;
    }
    event_.kind = static_cast<EventKind>(*kind);
    event_.gateways = list_indexes(scenario_.gateways.size());
    event_.aggregators = list_indexes(scenario_.aggregators.count);
    read_number(table_, "at_s", kSeconds, kSecond, event_.at);
    read_number(table_, "for_s", kSeconds, kSecond, event_.length);
    read_kind_keys();
    table_.check_keys(required_keys_);
    return event_;
  }

 private:
  void read_kind_keys() {
    switch (event_.kind) {
      case EventKind::burst:
        select_gateways();
        select_aggregators();
        read_integer(table_, "count", {1, 1e6}, event_.burst_count);
        read_required("size_kib", kMessageKibibytes, kKibibyte, event_.burst_size);
        break;
      case EventKind::set_load:
        read_required("messages_per_s", kMessageRate, 1, event_.messages_per_second);
        break;
      case EventKind::cut_path:
        select_paths();
        event_.direction =
            static_cast<CutDirection>(table_.get_choice("direction", kDirectionNames).value_or(0));
        break;
      case EventKind::set_path:
        select_paths();
        draw_path_changes();
        break;
      case EventKind::rebind_path:
        select_paths();
        break;
      case EventKind::set_link:
        select_aggregators();
        read_required("link_mbit", kMegabits, kMegabit, event_.bits_per_second);
        break;
      case EventKind::cross_traffic:
        select_aggregators();
        read_required("mbit", {0, kMegabits.max}, kMegabit, event_.bits_per_second);
        break;
      case EventKind::set_consumer:
        select_aggregators();
        read_number(table_, "consume_per_s", kMessageRate, 1, event_.consume_per_second);
        read_number(table_, "consume_delay_ms", kMilliseconds, kMillisecond, event_.consume_delay);
        break;
      case EventKind::kill_aggregator:
        read_disk();
        [[fallthrough]];
      case EventKind::stall_consumer:
      case EventKind::pause_aggregator:
      case EventKind::stop_aggregator:
        select_aggregators();
        break;
      case EventKind::kill_gateways:
        read_disk();
        [[fallthrough]];
      case EventKind::pause_gateways:
        select_gateways();
        break;
      case EventKind::pause_database:
      case EventKind::kill_database:
      case EventKind::promote_replica:
        check_database();
        break;
      case EventKind::add_member:
      case EventKind::remove_member:
        select_member();
        break;
    }
  }

  void select_member() {
    required_keys_.emplace_back("aggregator");
    select_aggregators();
    const AggregatorSpec& spec = scenario_.aggregators;
    if (spec.lane_count == 0) {
      table_.report_error("kind",
                          fmt::format("{} needs aggregators.lanes", to_string(event_.kind)));
    } else if (event_.length) {
      table_.report_error("for_s", fmt::format("{} has no end", to_string(event_.kind)));
    } else if (event_.kind == EventKind::add_member && event_.aggregators.size() == 1 &&
               event_.aggregators.front() < spec.count_initial_members()) {
      table_.report_error("aggregator", "is one of aggregators.initial_members");
    }
  }

  void check_database() {
    // The ledger is read from the database at the end of the run, so the fault must end.
    required_keys_.emplace_back("for_s");
    if (scenario_.aggregators.store != StoreKind::postgres) {
      table_.report_error(
          "kind", fmt::format("{} needs aggregators.store = \"postgres\"", to_string(event_.kind)));
    } else if (event_.kind == EventKind::promote_replica &&
               scenario_.aggregators.replica == ReplicaKind::none) {
      table_.report_error("kind", "promote_replica needs aggregators.replica");
    }
  }

  template <typename T>
  void read_required(std::string_view key, Bounds bounds, double unit, T& target) {
    required_keys_.push_back(key);
    read_number(table_, key, bounds, unit, target);
  }

  void read_disk() {
    event_.disk = static_cast<DiskState>(table_.get_choice("disk", kDiskNames).value_or(0));
  }

  void select_aggregators() {
    if (const auto index =
            table_.get_integer("aggregator", {0, scenario_.aggregators.count - 1.0})) {
      event_.aggregators = {static_cast<std::uint32_t>(*index)};
    }
  }

  void select_gateways() {
    std::vector<std::uint32_t>& gateways = event_.gateways;
    if (const auto group = table_.get_integer("group", {0, scenario_.group_count - 1.0})) {
      std::erase_if(gateways,
                    [&](auto index) { return scenario_.gateways[index].group != *group; });
    }
    const double fraction = table_.get_number("fraction", kProbability).value_or(1);
    const auto selection = table_.get_integer("selection", {0, 1e9});
    SeededRandom random(
        scenario_.seed,
        {selection ? kNumberedSelectionStream : kEventSelectionStream, selection.value_or(index_)});
    // A positive fraction selects at least one gateway, so that no event silently does nothing.
    const auto count = static_cast<std::size_t>(
        std::max(std::round(fraction * static_cast<double>(gateways.size())), std::ceil(fraction)));
    for (std::size_t index = 0; index < count; ++index) {
      std::swap(gateways[index], gateways[index + random.draw_below(gateways.size() - index)]);
    }
    gateways.resize(count);
    std::sort(gateways.begin(), gateways.end());
  }

  void select_paths() {
    select_gateways();
    read_integer(table_, "path", {0, kMaxPathCount - 1}, event_.path);
    std::erase_if(event_.gateways, [&](auto index) {
      return scenario_.gateways[index].paths.size() <= event_.path;
    });
  }

  void draw_path_changes() {
    draw_path_keys(table_, SeededRandom(0, {}));  // Checks the keys even if nothing is selected.
    for (const std::uint32_t gateway : event_.gateways) {
      event_.path_changes.push_back(draw_path_keys(
          table_, SeededRandom(scenario_.seed, {kPathChangeStream, index_, gateway})));
    }
  }

  TableReader& table_;
  std::size_t index_;
  const Scenario& scenario_;
  std::vector<std::string_view> required_keys_ = {"at_s"};
  Event event_;
};

/// Whether the two events cannot both be in effect.
bool are_exclusive(const Event& left, const Event& right) {
  if (left.is_aggregator_fault() && right.is_aggregator_fault()) {
    const auto has_kind = [&](EventKind kind) { return left.kind == kind || right.kind == kind; };
    // An added member can have later faults, and can be removed.
    const bool stops_member =
        has_kind(EventKind::add_member)
            ? left.kind == right.kind
            : has_kind(EventKind::stop_aggregator) || has_kind(EventKind::remove_member);
    return stops_member && std::ranges::any_of(left.aggregators, [&](auto index) {
             return right.selects_aggregator(index);
           });
  }
  return left.is_database_fault() && right.is_database_fault();
}

/// Appends `event`, and reports an error if it conflicts with one of `events`.
void append_checked_event(TableReader& table, const Event& event, std::vector<Event>& events) {
  for (const Event& other : events) {
    if (event.kind == EventKind::promote_replica && other.kind == event.kind) {
      table.report_error("kind", "promote_replica can occur only once, as there is one replica");
    } else if (event.at <= other.get_end() && other.at <= event.get_end() &&
               are_exclusive(event, other)) {
      table.report_error(
          "at_s", fmt::format("{} at {:g} s overlaps {} at {:g} s; one must start after the other "
                              "has ended",
                              to_string(event.kind), to_seconds(event.at), to_string(other.kind),
                              to_seconds(other.at)));
    }
  }
  events.push_back(event);
}

}  // namespace

PathChange draw_path_keys(TableReader& table, SeededRandom random) {
  const auto draw_key = [&]<typename T>(std::string_view key, Bounds bounds, double unit,
                                        std::optional<T>& target) {
    // An absent key draws too, so that adding one key leaves the other values unchanged.
    const std::optional<NumberRange> range = table.get_range(key, bounds);
    const double value = range.value_or(NumberRange{}).draw_value(random);
    target = convert_unit<T>(range ? std::optional(value) : std::nullopt, unit);
  };
  PathChange change;
  draw_key("rtt_ms", kMilliseconds, kMillisecond, change.rtt);
  draw_key("mbit", kMegabits, kMegabit, change.up_bits_per_second);
  draw_key("down_mbit", kMegabits, kMegabit, change.down_bits_per_second);
  draw_key("buffer_ms", kMilliseconds, kMillisecond, change.buffer);
  draw_key("loss", kProbability, 1, change.loss);
  draw_key("loss_burst", {1, 1e6}, 1, change.loss_burst);
  draw_key("jitter_ms", kMilliseconds, kMillisecond, change.jitter);
  draw_key("reorder", kProbability, 1, change.reorder);
  draw_key("duplicate", kProbability, 1, change.duplicate);
  draw_key("corrupt", kProbability, 1, change.corrupt);
  draw_key("mtu", {576, 9000}, 1, change.mtu);
  draw_key("policer_kib", {0, 1 << 20}, kKibibyte, change.policer_bytes);
  change.backup = table.get_boolean("backup");
  change.block_udp = table.get_boolean("block_udp");
  return change;
}

void append_event(TableReader& table, std::size_t index, Scenario& scenario) {
  std::optional<Duration> period;
  read_number(table, "every_s", {0.001, kSeconds.max}, kSecond, period);
  Event event = EventParser(table, index, scenario).parse_table();
  append_checked_event(table, event, scenario.events);
  while (period && (event.at += *period) < scenario.duration &&
         scenario.events.size() <= kMaxEventCount) {
    append_checked_event(table, event, scenario.events);
  }
  if (scenario.events.size() > kMaxEventCount) {
    table.report_error(period ? "every_s" : "at_s",
                       fmt::format("more than {} events with repetitions", kMaxEventCount));
  }
}

}  // namespace pullwire::lab
