// Shares a part of the IdleBudget between the receivers whose handshakes keep failing.
#pragma once

#include <vector>

#include "base/address.hpp"
#include "sender/idle_budget.hpp"

namespace pullwire {

/// Serves its clients in round robin. They poll it, and leave it by not polling.
class HandshakeQueue {
 public:
  /// A receiver, and one of its routes or none.
  using Key = std::pair<const void*, Route>;

  /// Exceeds the longest backoff of a return to the primary. On a backup, a client may have no
  /// other way to send, so it keeps its position for this long.
  static constexpr Duration kMaxRequestGap = 2min;

  explicit HandshakeQueue(bool is_backup) : is_backup_(is_backup) {}

  /// Returns whether `key` may send now, which it must follow with `add_bytes`.
  bool take_turn(Instant now, const Key& key) {
    std::erase_if(clients_, [&](const Client& client) { return client.expiry_time < now; });
    auto client = std::ranges::find(clients_, key, &Client::key);
    if (client == clients_.end()) {
      client = clients_.insert(client, {key});
    }
    client->expiry_time = now + (is_backup_ ? kMaxRequestGap : kMaxPollGap);
    if (now < ready_time_ || client != clients_.begin()) {
      return false;
    }
    clients_.erase(client);
    return true;
  }

  void add_bytes(Instant now, IdleBudget& budget, std::size_t wire_size) {
    budget.reserve_for_handshakes(is_backup_, kNever);
    allowance_.add_bytes(wire_size);
    ready_time_ = now + allowance_.update_level(
                            now, budget.get_rate(now, is_backup_, IdleBudget::kHandshakeWeight));
    budget.reserve_for_handshakes(is_backup_, ready_time_ + kMaxPollGap);
  }

 private:
  struct Client {
    Key key;
    Instant expiry_time;
  };

  /// Exceeds the backoff after a refusal.
  static constexpr Duration kMaxPollGap = 4s;
  /// A handshake with long certificate chains.
  static constexpr double kMaxLevel = 12'000;

  bool is_backup_;
  IdleAllowance allowance_{0, kMaxLevel};
  Instant ready_time_ = Instant::min();
  std::vector<Client> clients_;
};

}  // namespace pullwire
