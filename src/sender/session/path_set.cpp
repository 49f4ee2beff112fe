#include "sender/session/path_set.hpp"

#include <algorithm>
#include <bitset>
#include <cmath>

namespace pullwire {
namespace {

/// A change of the reply path costs a status and its ack, so jitter must not cause one.
constexpr Duration kMinReplyPathGain = 1ms;

}  // namespace

PathSet::PathSet(SenderContext& context, PacketObserver& data_observer, const Route& first_route,
                 Duration round_trip_time)
    : context_(context), data_observer_(data_observer), round_trip_time_(round_trip_time) {
  paths_.push_back(
      std::make_unique<SenderPath>(0, first_route, context, data_observer, round_trip_time));
  reply_path_ = control_path_ = paths_[0].get();
  reply_path_->mark_working();
  // A handshake can end on a route that passed only its small packets, and a diagnostic session has
  // no data whose loss would show that.
  if (context.is_diagnostic && !first_route.is_tcp) {
    reply_path_->get_mtu_search().require_base_probe();
  }
}

void PathSet::set_routes(Instant now, std::span<const Route> routes) {
  for (const auto& path : paths_) {
    if (!path->is_retired() && std::ranges::find(routes, path->get_route()) == routes.end()) {
      path->retire(now);
    }
  }
  for (const Route& route : routes) {
    if (std::ranges::any_of(paths_, [&](const auto& path) {
          return !path->is_retired() && path->get_route() == route;
        })) {
      continue;
    }
    const bool has_tcp_path = std::ranges::count(routes, true, &Route::is_tcp) != 0;
    auto path = std::ranges::find_if(paths_, &SenderPath::is_retired);
    if (path != paths_.end()) {
      (*path)->reassign(now, route);
    } else if (paths_.size() < kMaxPathCount) {
      path = paths_.insert(path, std::make_unique<SenderPath>(paths_.size(), route, context_,
                                                              data_observer_, round_trip_time_));
    }
    // The handshake may have needed TCP because UDP passes only small packets.
    if (path != paths_.end() && (has_tcp_path || context_.is_diagnostic) && !route.is_tcp) {
      (*path)->get_mtu_search().require_base_probe();
    }
  }
  select_paths(now);
}

void PathSet::handle_reply(Instant now, SenderPath& path, Duration one_way_delay) {
  path.handle_reply(now, one_way_delay);
  bypass_time_ = &path == reply_path_ ? kNever : std::min(bypass_time_, now);
  // With each packet on another path, the receiver sends one on the reply path. If those are lost,
  // no timeout shows it, because the others carry the same acks.
  if (now - std::max(kMinTimeout, reply_path_->get_ack_timeout(*reply_path_, {})) > bypass_time_) {
    reply_path_->mark_replies_lost();
  }
}

Instant PathSet::get_timeout(Instant now, const SenderPath& path, Duration ack_delay) const {
  if (path.get_bytes_in_flight() == 0) {
    return kNever;
  }
  std::optional<Duration> failover_time;
  for (const auto& other : paths_) {
    if (other.get() != &path && is_data_path(*other)) {
      const Duration time =
          get_arrival_delay(now, *other) +
          from_seconds(static_cast<double>(path.get_bytes_in_flight()) / get_rate_share(*other));
      failover_time = std::min(failover_time.value_or(time), time);
    }
  }
  return path.get_timeout(*reply_path_, ack_delay, failover_time);
}

bool PathSet::run_timers(Instant now, Duration ack_delay) {
  bool has_loss = false;
  for (const auto& path : paths_) {
    path->detect_losses(now);
    if (now >= get_timeout(now, *path, ack_delay)) {
      path->handle_timeout(now);
    }
    has_loss |= path->take_loss_flag();
  }
  select_paths(now);
  return has_loss;
}

Instant PathSet::get_deadline(Instant now, Duration ack_delay) const {
  Instant deadline = kNever;
  for (const auto& path : paths_) {
    deadline = std::min({deadline, path->get_loss_deadline(), get_timeout(now, *path, ack_delay)});
  }
  return deadline;
}

void PathSet::select_paths(Instant now) {
  uses_backups_ = std::ranges::all_of(paths_, [](const auto& path) {
    return path->is_backup() || path->is_retired() || path->drops_full_packets() ||
           path->get_timeout_count() >= kTimeoutsOfOutage;
  });
  avoids_black_holes_ = std::ranges::any_of(paths_, [](const auto& path) {
    return !path->is_retired() && !path->drops_full_packets() &&
           path->get_timeout_count() < kTimeoutsOfOutage;
  });
  const auto get_rank = [this](const SenderPath& path, const SenderPath& reply_path,
                               Duration extra) {
    return std::pair(std::pair(avoids_black_holes_ && path.drops_full_packets(), path.is_backup()),
                     path.get_delivery_time(reply_path) + extra);
  };
  for (const auto& path : paths_) {
    if (path.get() != reply_path_ && path->can_reply() &&
        (!reply_path_->can_reply() ||
         get_rank(*path, *path, kMinReplyPathGain) < get_rank(*reply_path_, *reply_path_, 0ns))) {
      reply_path_ = path.get();
      bypass_time_ = kNever;
    }
  }
  control_path_ = nullptr;
  std::pair best_rank(std::pair(true, true), Duration::max());
  std::pair control_rank = best_rank;
  for (const auto& path : paths_) {
    if (!path->is_usable()) {
      continue;
    }
    auto rank = get_rank(*path, *reply_path_, 0ns);
    if (rank < best_rank) {
      best_rank = rank;
      round_trip_time_ = path->get_round_trip_time(*reply_path_);
    }
    rank.second += path->get_uplink().get_queue_delay(now);
    if (rank < control_rank) {
      control_rank = rank;
      control_path_ = path.get();
    }
  }
  update_offered_rate();
}

bool PathSet::is_data_path(const SenderPath& path) const {
  return path.is_usable() && (uses_backups_ || !path.is_backup()) &&
         !(avoids_black_holes_ && path.drops_full_packets());
}

bool PathSet::has_data_path() const {
  return std::ranges::any_of(paths_, [&](const auto& path) { return is_data_path(*path); });
}

Instant PathSet::get_outage_time() const {
  Instant time = control_path_ == nullptr ? kNever : Instant::min();
  for (const auto& path : paths_) {
    time = std::max(time, path->get_outage_time());
  }
  return time;
}

bool PathSet::has_substitute(const SenderPath& path) const {
  return std::ranges::any_of(paths_, [&](const auto& other) {
    return is_data_path(*other) &&
           other->get_delivery_time(*reply_path_) <= path.get_delivery_time(*reply_path_);
  });
}

void PathSet::update_offered_rate() {
  std::bitset<2 * kMaxPathCount> counted_uplinks;
  double rate = 0;
  for (const auto& path : paths_) {
    if (const std::uint32_t index =
            2 * path->get_route().socket_index + (path->get_route().is_tcp ? 1 : 0);
        is_data_path(*path) && !counted_uplinks[index]) {
      counted_uplinks.set(index);
      rate += path->get_uplink().get_pacing_rate();
    }
  }
  // While no path is usable the last rate stands, since the next grant is spent on a working one.
  if (counted_uplinks.any()) {
    offered_rate_ = rate / std::max(1U, context_.backlogged_count);
  }
}

double PathSet::get_rate_share(const SenderPath& path) const {
  return path.get_uplink().get_rate() / std::max(1U, context_.backlogged_count);
}

Duration PathSet::get_arrival_delay(Instant now, const SenderPath& path) const {
  return path.get_uplink().get_queue_delay(now) + path.get_delivery_time(*reply_path_);
}

std::span<const PathShare> PathSet::split_over_paths(Instant now, std::uint64_t backlog,
                                                     std::uint64_t max_rate) {
  std::size_t count = 0;
  for (const auto& path : paths_) {
    if (is_data_path(*path)) {
      shares_[count++] = {path.get(), get_arrival_delay(now, *path), get_rate_share(*path)};
    }
  }
  return count == 0 ? std::span<PathShare>()
                    : split_backlog({shares_.data(), count}, backlog,
                                    max_rate == 0 ? HUGE_VAL : static_cast<double>(max_rate));
}

}  // namespace pullwire
