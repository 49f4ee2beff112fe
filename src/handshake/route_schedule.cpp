#include "handshake/route_schedule.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

// An address of rank 1 waits this long. Each further rank doubles it, up to 4 s.
constexpr Duration kFirstHeadStart = 250ms;
constexpr std::uint32_t kMaxRank = 5;
// After this much silence, probes shrink to a header, at the cost of one round trip. The cause may
// be a link that the hellos of many senders have overloaded.
constexpr Duration kHelloPeriod = 50ms;
// After this much, the routes take turns at one probe per kRareProbeInterval. With IPv6 headers,
// that is at most 13.4 MB a day.
constexpr Duration kFrequentProbePeriod = 2min;
constexpr Duration kRareProbeInterval = 600ms;
// Silence is continuous only while handshakes follow each other within this time.
constexpr Duration kMaxProbeGap = 1min;
constexpr Duration kRecordLifetime = 24h;

bool has_rare_probes(Instant now, const RouteRecord& record) {
  return record.silence_start <= now - kFrequentProbePeriod;
}

}  // namespace

std::shared_ptr<RouteRecord> RouteHistory::get_record(Instant now, const std::string& receiver_name,
                                                      const Route& route) {
  std::erase_if(records_, [now](const auto& entry) {
    return entry.second.use_count() == 1 && now - entry.second->use_time > kRecordLifetime;
  });
  std::shared_ptr<RouteRecord>& record = records_[{receiver_name, route}];
  if (!record) {
    record = std::make_shared<RouteRecord>();
  }
  if (now - std::exchange(record->use_time, now) > kMaxProbeGap) {
    record->silence_start = kNever;
  }
  return record;
}

RouteSchedule::RouteSchedule(Instant now, RouteHistory& history, const std::string& receiver_name,
                             const std::vector<Route>& routes) {
  for (const Route& route : routes) {
    auto record = history.get_record(now, receiver_name, route);
    const std::uint32_t failure_count = record->failure_count;
    entries_.push_back({route, std::move(record), failure_count});
  }
  // The bound on the difference lets an address that was bad for long soon be preferred again.
  const std::uint32_t lowest_count = get_best_rank();
  for (Entry& entry : entries_) {
    entry.rank = std::min(entry.rank - lowest_count, kMaxRank);
  }
}

std::vector<Route> RouteSchedule::list_routes() const {
  std::vector<Route> routes(entries_.size());
  std::ranges::transform(entries_, routes.begin(), &Entry::route);
  return routes;
}

const RouteSchedule::Entry& RouteSchedule::get_entry(const Route& route) const {
  return *std::ranges::find(entries_, route, &Entry::route);
}

std::uint32_t RouteSchedule::get_best_rank() const {
  return std::ranges::min_element(entries_, {}, &Entry::rank)->rank;
}

bool RouteSchedule::is_preferred(const Route& route) const {
  return get_entry(route).rank == get_best_rank();
}

bool RouteSchedule::is_deferred(Instant now, const Entry& entry) const {
  return std::ranges::any_of(entries_, [&](const Entry& other) {
    return other.rank < entry.rank && other.route.is_tcp == entry.route.is_tcp &&
           other.record->silence_start >
               now - kFirstHeadStart * (1U << (entry.rank - other.rank - 1)) &&
           other.rank == get_best_rank();
  });
}

bool RouteSchedule::has_rare_probe_turn(Instant now, const RouteRecord& record) const {
  return std::ranges::none_of(entries_, [&](const Entry& other) {
    return has_rare_probes(now, *other.record) &&
           (other.record->probe_time < record.probe_time ||
            now < other.record->probe_time + kRareProbeInterval);
  });
}

ProbeSize RouteSchedule::take_probe(Instant now, const Route& route) {
  const Entry& entry = get_entry(route);
  RouteRecord& record = *entry.record;
  record.use_time = now;
  if (is_deferred(now, entry) ||
      (has_rare_probes(now, record) && !has_rare_probe_turn(now, record))) {
    return ProbeSize::none;
  }
  record.probe_time = now;
  record.silence_start = std::min(record.silence_start, now);
  return now - record.silence_start > kHelloPeriod ? ProbeSize::header : ProbeSize::hello;
}

void RouteSchedule::record_response() {
  record_silence(kNever);
}

void RouteSchedule::record_silence(Instant start_time) {
  for (const Entry& entry : entries_) {
    entry.record->silence_start = start_time;
  }
}

void RouteSchedule::record_success(const Address& address) {
  for (const Entry& entry : entries_) {
    entry.record->failure_count = entry.route.remote == address ? 0 : entry.rank;
  }
}

void RouteSchedule::record_failure(const Address& address) {
  for (const Entry& entry : entries_) {
    entry.record->failure_count = entry.rank + (entry.route.remote == address ? 1 : 0);
  }
  std::erase_if(entries_, [&](const Entry& entry) { return entry.route.remote == address; });
}

}  // namespace pullwire
