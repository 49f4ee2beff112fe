// What a session may send in unscheduled packets, which spend no link credit. In wire bytes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/datagram.hpp"

namespace pullwire {

/// Each byte is assigned once, when it enters the backlog: to unscheduled packets, or to a request
/// for link credit. So no grant is wasted, and a long backlog is unscheduled only at its start.
class UnscheduledCredit {
 public:
  /// Returns the cumulative spending once the assigned bytes have been sent.
  std::uint64_t get_target() const { return spent_ + assigned_; }
  /// Returns the part of the backlog that needs no link credit.
  std::uint64_t get_assigned() const { return assigned_; }
  /// Returns 0 rather than less than a packet, for which its bytes would wait in vain.
  std::uint64_t get_available() const {
    return limit_ < spent_ + kBaseDatagramSize ? 0 : limit_ - spent_;
  }

  /// Takes WindowFrame::unscheduled_limit of the newest window.
  void set_limit(std::uint64_t limit) {
    limit_ = limit;
    assigned_ = std::min(assigned_, get_available());
  }
  /// Assigns the new bytes of `backlog` that `link_credit` does not cover, unless they are behind
  /// `horizon` bytes, which take as long to send as a grant takes to arrive.
  void set_backlog(std::uint64_t backlog, std::uint64_t link_credit, std::uint64_t horizon) {
    const std::uint64_t end = std::min(backlog, horizon);
    const std::uint64_t added = end - std::min(end, std::max(backlog_, link_credit + assigned_));
    assigned_ = std::min({assigned_ + added, backlog, get_available()});
    backlog_ = backlog;
  }
  void spend(std::uint64_t bytes) {
    spent_ += bytes;
    assigned_ -= std::min(assigned_, bytes);
  }

 private:
  std::uint64_t limit_ = 0;
  std::uint64_t spent_ = 0;
  std::uint64_t assigned_ = 0;
  /// As of the latest `set_backlog`, which must therefore also follow each transmission.
  std::uint64_t backlog_ = 0;
};

}  // namespace pullwire
