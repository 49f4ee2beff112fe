// The order in which sessions get memory. See journal/memory-admission.md.
#pragma once

#include <deque>
#include <optional>

#include "budget/account.hpp"
#include "budget/admission_recovery.hpp"
#include "budget/memory_ledger.hpp"

namespace pullwire {

/// Holds at most one request per account. A session asks again after each admission, so serving the
/// oldest request whose pool has room is a round robin. A request that uses only a part of its turn
/// is queued behind only that part of a round, as in self-clocked fair queueing.
///
/// A slow transfer holds memory and leaves the link idle, and a fast one does the opposite, so the
/// link stays full only if both are admitted side by side. The longest waiting transfer therefore
/// goes first whenever the admitted transfers have been shorter than the mean of the waiting ones.
class AdmissionQueue {
 public:
  struct Admission {
    AccountIndex index = 0;
    MemoryRequest request;
  };
  /// Why requests wait.
  struct Blockage {
    bool is_memory_full = false;
    /// Whether that is for lack of free memory, not because the application lags or has paused.
    bool is_memory_exhausted = false;
    TransferClassArray<bool> is_pool_full{};
  };

  AdmissionQueue(const AccountTable& accounts, MemoryLedger& memory)
      : accounts_(accounts), memory_(memory) {}

  bool contains(AccountIndex index) const {
    return index < positions_.size() && positions_[index].request_number != 0;
  }
  /// A request that replaces the account's queued one keeps its position.
  void push_request(AccountIndex index, const MemoryRequest& request);
  void remove_request(AccountIndex index);
  /// Reserves memory for as many requests as fit, and appends them to `admissions`. `link_rate` is
  /// in bytes per second.
  Blockage admit_requests(double link_rate, std::vector<Admission>& admissions);

 private:
  struct Entry {
    AccountIndex index;
    MemoryRequest request;
    std::uint64_t number;
    /// The value of `virtual_time_` at which it is due.
    double finish_time;

    std::pair<double, std::uint64_t> get_order() const { return {finish_time, number}; }
    /// No weight lets a later request pass one for small messages.
    bool is_before(const Entry& other) const {
      return std::min(request.transfer_class, other.request.transfer_class) == TransferClass::small
                 ? number < other.number
                 : get_order() < other.get_order();
    }
  };
  using Queue = std::deque<Entry>;
  struct Position {
    /// Of its queued request; 0 if it has none.
    std::uint64_t request_number = 0;
    double finish_time = 0;
    /// The highest number of any request at its latest admission.
    std::uint64_t admission_number = 0;
  };
  struct Choice {
    const Entry* entry = nullptr;
    /// Its transfer time less the mean of the waiting ones.
    double excess_seconds = 0;
  };

  /// Returns the oldest request whose pool has room, or nullptr. Sets `blockage.is_pool_full`.
  const Entry* find_oldest_request(Blockage& blockage) const;
  /// Returns `oldest`, or the longest transfer that may pass it.
  Choice choose_request(const Entry& oldest, double link_rate) const;
  /// Admits, out of turn, the requests for workers that would otherwise wait behind a lagging one.
  void admit_starved_requests(std::vector<Admission>& admissions);
  /// Returns what to reserve for `entry`. The budget may have been lowered since the request.
  std::uint64_t get_admitted_bytes(const Entry& entry) const;
  /// Removes a request whose memory is reserved, and appends it to `admissions`.
  void add_admission(const Admission& admission, std::vector<Admission>& admissions);
  double estimate_transfer_seconds(const Entry& entry, double link_rate) const;

  const AccountTable& accounts_;
  MemoryLedger& memory_;
  AdmissionRecovery recovery_;
  TransferClassArray<Queue> queues_;
  std::vector<Position> positions_;
  /// The number of queued requests, by partition index.
  std::vector<std::size_t> request_counts_;
  std::uint64_t last_number_ = 0;
  /// Counts rounds.
  double virtual_time_ = 0;
  /// The sum of Choice::excess_seconds over the admissions.
  double excess_seconds_ = 0;
};

}  // namespace pullwire
