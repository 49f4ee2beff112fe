// The one owner of a receiver's link credit and memory.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "budget/budget_config.hpp"
#include "budget/burst_detector.hpp"
#include "budget/drain_estimator.hpp"
#include "budget/link_estimator.hpp"
#include "budget/memory_ledger.hpp"
#include "budget/pull_pacer.hpp"
#include "budget/standing_pool.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire {

struct AccountUpdate {
  AccountIndex index = 0;
  Demand demand;
  /// Unless it is empty, it replaces the session's request that is still queued.
  MemoryRequest memory_request;
};

/// What a shard brings to an exchange.
struct ShardReport {
  std::vector<AccountUpdate> updates;
  LinkObservation observation;
};

struct Grant {
  std::uint32_t session_number = 0;
  std::uint64_t credit_limit = 0;
  std::uint64_t standing_credit = 0;
  bool is_congested = false;
  /// Reserved in the MemoryLedger; the shard now owns it.
  MemoryRequest memory;
};

/// What holds for all sessions after an exchange.
struct BudgetState {
  bool is_memory_open = true;
  /// Whether a request waits because the memory budget is full.
  bool is_memory_exhausted = false;
  /// Whether a request waits because the pool of its class is full.
  TransferClassArray<bool> is_pool_full{};
  bool offers_conditional_credit = false;
  /// Whether a burst began a short time ago, and its unscheduled part has arrived.
  bool is_draining_burst = false;
  DelayProfile delay_profile;
  /// The time between a session's control packets that are not urgent; zero unless overloaded.
  Duration reply_interval{};
  /// When the shard should exchange again.
  Instant deadline = kNever;

  /// Returns whether a request waits for memory that others hold, not for the application.
  bool has_memory_waiter() const {
    return is_memory_exhausted || std::ranges::count(is_pool_full, true) != 0;
  }
};

/// Thread-safe. A shard reaches it once per batch of packets, never per packet.
class Budget {
 public:
  explicit Budget(const BudgetConfig& config);

  std::uint64_t get_max_message_size() const { return config_.max_message_size; }
  MemoryLedger& get_memory() { return memory_; }
  BudgetConfig get_config() const;
  void set_link_rate(std::uint64_t link_rate);

  struct OpenedAccount {
    AccountIndex index;
    std::uint64_t first_window;
  };
  Result<OpenedAccount> open_account(SessionId session_id);
  void close_account(AccountIndex index);
  std::size_t count_accounts() const;

  /// Takes and empties `report`, runs the pacer and admission for all shards, and replaces
  /// `grants` with those for this shard.
  BudgetState exchange(Instant now, std::uint32_t shard_index, ShardReport& report,
                       std::vector<Grant>& grants);

  void add_statistics(ReceiverStatistics& statistics);

 private:
  struct QueuedRequest {
    AccountIndex index;
    MemoryRequest request;
    std::uint64_t number;
  };
  using RequestQueue = std::deque<QueuedRequest>;
  struct ShardState {
    std::vector<Grant> grants;
    /// The shard keeps exchanging while it has such accounts, so none of its grants waits long.
    std::vector<AccountIndex> unsatisfied_indexes;
    std::size_t memory_request_count = 0;
  };

  /// Requires `mutex_`.
  std::size_t count_open_accounts() const { return accounts_.size() - free_indexes_.size(); }
  double get_buffer_bytes() const;
  /// Returns the bytes per second that both the link and the I/O threads carry.
  double get_available_rate() const;
  void apply_update(Instant now, const AccountUpdate& update);
  void withdraw_conditional_credit();
  /// Returns the part of the link to schedule while many senders are new.
  double update_startup_factor(Duration elapsed);
  void queue_memory_request(AccountIndex index, const MemoryRequest& request);
  /// Returns the number of the account's queued request, or 0.
  std::uint64_t cancel_memory_request(AccountIndex index);
  /// Returns the queue with the oldest request whose pool has room, or nullptr. Sets
  /// `state.is_pool_full`.
  RequestQueue* choose_request_queue(BudgetState& state);
  /// Sets the memory fields of `state`.
  void admit_messages(BudgetState& state);
  void post_grant(AccountIndex index, const MemoryRequest& memory = {});
  Instant get_shard_deadline(Instant now, ShardState& shard);

  mutable std::mutex mutex_;
  BudgetConfig config_;
  MemoryLedger memory_;
  AccountTable accounts_;
  std::vector<AccountIndex> free_indexes_;
  std::vector<ShardState> shards_;
  std::optional<PullPacer> pacer_;
  StandingPool standing_pool_;
  LinkEstimator link_estimator_;
  DrainEstimator drain_estimator_;
  BurstDetector burst_detector_;
  /// Served in order; a session asks again after each grant, which makes it a round robin.
  TransferClassArray<RequestQueue> memory_requests_;
  std::uint64_t last_request_number_ = 0;
  std::vector<AccountIndex> changed_indexes_;
  Instant now_;
  Instant rebalance_time_;
  Instant memory_open_time_;
  /// The recently opened accounts; it decays within a few round trips.
  double new_account_count_ = 0;
  /// Conditional credit is withdrawn until this time.
  Instant calm_time_;
  /// When the unscheduled part of the latest burst has arrived.
  Instant burst_arrival_time_;
  /// When the standing credit may next be put on the calendar.
  Instant standing_reservation_time_;
};

}  // namespace pullwire
