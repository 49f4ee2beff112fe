#include "sender/session/keep_alive.hpp"

#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

/// A probe, and a probe with its reply, for one connection.
constexpr double kProbeSize = 100;
constexpr double kExchangeSize = 220;
/// Covers the probes of all paths that follow a lost keep-alive, and their replies.
constexpr double kMaxLevel = 3000;
/// An exchange for eight lanes, and the interval at which their session notices a failure in time.
constexpr double kLanesExchangeSize = 350;
constexpr Duration kMaxLanesInterval = 6s;
/// Few NATs forget a UDP binding in less than 30 s.
constexpr Duration kMaxBindingInterval = 25s;

int get_weight(PathRole role) {
  switch (role) {
    case PathRole::active:
      return 0;
    case PathRole::main:
      // A session with eight lanes then has an interval near kKeepAliveInterval beside a standby.
      return 8;
    case PathRole::dead:
      return 2;
    default:
      return 1;
  }
}

/// Sessions that opened together must not send their keep-alives together.
Duration spread_interval(double fraction) {
  return from_seconds(to_seconds(kKeepAliveInterval) * (1 + fraction) / 2);
}

}  // namespace

KeepAlive::KeepAlive(IdleBudget& budget, RandomSource& random)
    : KeepAlive(budget, random, random.draw_fraction()) {}

KeepAlive::KeepAlive(IdleBudget& budget, RandomSource& random, double fraction)
    : budget_(budget),
      random_(random),
      allowance_(kExchangeSize * fraction, kMaxLevel),
      min_interval_(spread_interval(fraction)) {}

KeepAlive::~KeepAlive() {
  add_weight(-1);
}

void KeepAlive::add_weight(int sign) {
  budget_.add_weight(role_ == PathRole::backup, sign * get_weight(role_));
}

Duration KeepAlive::update_allowance(Instant now) {
  if (role_ == PathRole::active) {
    return {};
  }
  const double rate = budget_.get_rate(now, role_ == PathRole::backup, get_weight(role_));
  const Duration interval = allowance_.update_level(now, rate);
  // The bounds let a path repay a burst over several intervals.
  if (role_ == PathRole::dead) {
    return std::min(interval, from_seconds(kProbeSize / rate));
  }
  if (role_ != PathRole::main) {
    return interval;
  }
  if (kLanesExchangeSize < rate * to_seconds(kMaxLanesInterval)) {
    return std::min(interval, kMaxLanesInterval);
  }
  return kExchangeSize < rate * to_seconds(kMaxBindingInterval)
             ? std::min(interval, kMaxBindingInterval)
             : interval;
}

void KeepAlive::set_role(Instant now, PathRole role) {
  if (role == role_) {
    return;
  }
  add_weight(-1);
  role_ = role;
  add_weight(1);
  if (role == PathRole::active || role == PathRole::main) {
    budget_interval_ = std::min(budget_interval_, update_allowance(now));
  }
}

void KeepAlive::start_interval(Instant now, Duration max_interval) {
  min_interval_ = spread_interval(random_.draw_fraction());
  budget_interval_ = std::min(update_allowance(now), max_interval);
}

}  // namespace pullwire
