#include "budget/budget.hpp"

#include <fmt/core.h>

namespace pullwire {
namespace {

/// A wake-up costs tens of microseconds of CPU, so grants are issued in ticks.
constexpr Duration kMinTick = 250us;
/// The part of the link that reservations for bursts which never come can take.
constexpr double kMaxFalseAlarmFraction = 0.1;
constexpr Duration kMemoryTick = 1ms;
/// Memory stays closed for this long after a request had to wait. If it opened whenever the queue
/// emptied for a moment, backlogged senders would take large turns ahead of all the others.
constexpr Duration kMemoryCalmTime = 50ms;
constexpr Duration kRebalanceInterval = 100ms;
/// The part of the link left free when a quarter of the accounts, and at least this many, are new.
constexpr double kStartupHeadroom = 0.4;
constexpr double kMinStartupCount = 32;
constexpr Duration kMinCalmTime = 20ms;
/// A backlog that lasts longer is an overload, and is shared by the configured weights alone.
constexpr Duration kBurstDrainTime = 250ms;
/// A backlog that takes this many detection times to drain withdraws conditional credit too.
constexpr int kMaxCalmBacklogFactor = 8;

}  // namespace

Budget::Budget(const BudgetConfig& config)
    : config_(config),
      memory_(config.memory_budget, config.max_message_size),
      shards_(config.shard_count),
      pacer_(std::in_place, accounts_, static_cast<double>(config.link_rate), get_buffer_bytes()),
      standing_pool_(accounts_, config.standing_credit, get_buffer_bytes()),
      link_estimator_(static_cast<double>(config.link_rate),
                      static_cast<double>(config.link_buffer)),
      drain_estimator_(config) {}

double Budget::get_available_rate() const {
  return std::min(link_estimator_.get_rate(), drain_estimator_.get_rate());
}

double Budget::get_buffer_bytes() const {
  return static_cast<double>(std::min(config_.link_buffer, config_.socket_buffer));
}

BudgetConfig Budget::get_config() const {
  const std::scoped_lock lock(mutex_);
  BudgetConfig config = config_;
  config.memory_budget = memory_.get_budget();
  return config;
}

void Budget::set_link_rate(std::uint64_t link_rate) {
  const std::scoped_lock lock(mutex_);
  config_.link_rate = link_rate;
  link_estimator_ = {static_cast<double>(link_rate), static_cast<double>(config_.link_buffer)};
  drain_estimator_ = DrainEstimator(config_);
  pacer_.emplace(accounts_, static_cast<double>(link_rate), get_buffer_bytes());
  for (AccountIndex index = 0; index < accounts_.size(); ++index) {
    accounts_[index].schedule_time = kNever;
    accounts_[index].fair_time = now_;
    pacer_->schedule_account(now_, index);
  }
}

Result<Budget::OpenedAccount> Budget::open_account(SessionId session_id) {
  const std::scoped_lock lock(mutex_);
  const std::size_t open_count = count_open_accounts();
  if (open_count >= config_.max_connections) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("the receiver has reached max_connections, which is {}", open_count)};
  }
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<AccountIndex>(accounts_.size()));
    accounts_.emplace_back();
  }
  const AccountIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  Account& account = accounts_[index] = {.session_id = session_id, .is_open = true};
  ++new_account_count_;
  standing_pool_.open_account(account, open_count + 1);
  return OpenedAccount{index, account.credit_limit};
}

void Budget::close_account(AccountIndex index) {
  const std::scoped_lock lock(mutex_);
  cancel_memory_request(index);
  standing_pool_.close_account(accounts_[index]);
  accounts_[index] = {};
  free_indexes_.push_back(index);
}

std::size_t Budget::count_accounts() const {
  const std::scoped_lock lock(mutex_);
  return count_open_accounts();
}

BudgetState Budget::exchange(Instant now, std::uint32_t shard_index, ShardReport& report,
                             std::vector<Grant>& grants) {
  const std::scoped_lock lock(mutex_);
  // Shards read their clocks before they wait for the lock.
  const double startup_factor = update_startup_factor(std::max(now_, now) - now_);
  now_ = std::max(now_, now);
  pacer_->observe_queue(now_, report.observation);
  drain_estimator_.add_observation(now_, shard_index, report.observation, count_open_accounts());
  if (drain_estimator_.explains_losses(now_)) {
    report.observation.lost_bytes = 0;
  }
  link_estimator_.add_observation(now_, std::exchange(report.observation, {}));
  pacer_->set_available_rate(startup_factor * get_available_rate(),
                             standing_pool_.get_profile().distant_round_trip_time);
  pacer_->set_min_grant_interval(drain_estimator_.get_reply_interval());
  memory_.update_consumption(now_);
  for (const AccountUpdate& update : report.updates) {
    apply_update(now_, update);
  }
  report.updates.clear();

  if (now_ >= rebalance_time_) {
    rebalance_time_ = now_ + kRebalanceInterval * (1 + accounts_.size() / 2048);
    standing_pool_.rebalance(get_available_rate(),
                             from_seconds(static_cast<double>(config_.link_buffer) /
                                          static_cast<double>(config_.link_rate)),
                             changed_indexes_);
    for (const AccountIndex index : changed_indexes_) {
      pacer_->schedule_account(now_, index);
    }
  }
  pacer_->issue_grants(now_, changed_indexes_);
  for (const AccountIndex index : changed_indexes_) {
    post_grant(index);
  }
  changed_indexes_.clear();

  const Duration detection_time = standing_pool_.get_profile().detection_time;
  if (pacer_->get_backlog_time() > kMaxCalmBacklogFactor * detection_time) {
    withdraw_conditional_credit();
  }
  ShardState& shard = shards_[shard_index];
  BudgetState state{.offers_conditional_credit = now_ >= calm_time_,
                    .is_draining_burst =
                        now_ >= burst_arrival_time_ && now_ < burst_arrival_time_ + kBurstDrainTime,
                    .delay_profile = standing_pool_.get_profile(),
                    .reply_interval = drain_estimator_.get_reply_interval()};
  admit_messages(state);
  state.deadline = get_shard_deadline(now, shard);
  grants.clear();
  std::swap(grants, shard.grants);
  return state;
}

void Budget::apply_update(Instant now, const AccountUpdate& update) {
  Account& account = accounts_[update.index];
  ShardState& shard = shards_[account.session_id.shard_index];
  const bool was_waiting = account.get_ungranted_demand() != 0;
  const std::uint64_t new_bytes =
      update.demand.target - std::min(update.demand.target, account.demand.target);
  pacer_->update_demand(now, update.index, update.demand);
  standing_pool_.settle_account(account);
  const Duration detection_time = standing_pool_.get_profile().detection_time;
  if (!was_waiting && burst_detector_.add_demand(now, new_bytes, update.demand.name_share,
                                                 update.demand.round_trip_time / 2, detection_time,
                                                 get_available_rate())) {
    if (now >= std::max(calm_time_, standing_reservation_time_)) {
      const double bytes = pacer_->reserve_burst(now, now - detection_time, new_bytes);
      burst_arrival_time_ = now + standing_pool_.get_profile().distant_round_trip_time;
      standing_reservation_time_ =
          now + from_seconds(bytes / get_available_rate() / kMaxFalseAlarmFraction);
    }
    withdraw_conditional_credit();
  }
  if (!was_waiting && account.get_ungranted_demand() != 0 && now >= calm_time_) {
    account.unreserved_credit = account.demand.offer.credit;
  }
  if (account.schedule_time != kNever) {
    shard.unsatisfied_indexes.push_back(update.index);
  }
  if (update.memory_request.bytes != 0) {
    queue_memory_request(update.index, update.memory_request);
  }
}

void Budget::withdraw_conditional_credit() {
  calm_time_ = now_ + kMinCalmTime + 3 * standing_pool_.get_profile().distant_round_trip_time;
}

double Budget::update_startup_factor(Duration elapsed) {
  // A new sender only guesses its rate and delay, so its data arrives off the calendar.
  const Duration decay_time = standing_pool_.get_profile().distant_round_trip_time + 10ms;
  new_account_count_ *=
      std::max(0.0, 1 - to_seconds(std::min(elapsed, decay_time / 2)) / to_seconds(decay_time));
  const double full_count = std::max(kMinStartupCount, static_cast<double>(accounts_.size()) / 4);
  return 1 - kStartupHeadroom * std::min(1.0, new_account_count_ / full_count);
}

void Budget::queue_memory_request(AccountIndex index, const MemoryRequest& request) {
  const std::uint64_t replaced_number = cancel_memory_request(index);
  const std::uint64_t number = replaced_number != 0 ? replaced_number : ++last_request_number_;
  RequestQueue& queue = memory_requests_[request.transfer_class];
  queue.insert(std::ranges::upper_bound(queue, number, {}, &QueuedRequest::number),
               {index, request, number});
  accounts_[index].memory_request_number = number;
  ++shards_[accounts_[index].session_id.shard_index].memory_request_count;
}

std::uint64_t Budget::cancel_memory_request(AccountIndex index) {
  const std::uint64_t number = std::exchange(accounts_[index].memory_request_number, 0);
  if (number != 0) {
    --shards_[accounts_[index].session_id.shard_index].memory_request_count;
    for (RequestQueue& queue : memory_requests_) {
      std::erase_if(queue, [&](const QueuedRequest& entry) { return entry.number == number; });
    }
  }
  return number;
}

Budget::RequestQueue* Budget::choose_request_queue(BudgetState& state) {
  RequestQueue* oldest = nullptr;
  state.is_pool_full = {};
  for (RequestQueue& queue : memory_requests_) {
    if (queue.empty()) {
      continue;
    }
    if (const MemoryRequest& request = queue.front().request; !memory_.has_pool_room(request)) {
      state.is_pool_full[request.transfer_class] = true;
    } else if (oldest == nullptr || queue.front().number < oldest->front().number) {
      oldest = &queue;
    }
  }
  return oldest;
}

void Budget::admit_messages(BudgetState& state) {
  RequestQueue* queue = nullptr;
  while ((queue = choose_request_queue(state)) != nullptr) {
    const AccountIndex index = queue->front().index;
    MemoryRequest& request = queue->front().request;
    // The budget may have been lowered since the request.
    request.bytes = std::min(request.bytes, memory_.get_budget());
    if (!memory_.try_reserve_scheduled(request.bytes)) {
      state.is_memory_exhausted = memory_.is_exhausted_for(request.bytes);
      break;
    }
    memory_.get_pools().add_bytes(request.transfer_class, request.bytes);
    post_grant(index, request);
    accounts_[index].memory_request_number = 0;
    --shards_[accounts_[index].session_id.shard_index].memory_request_count;
    queue->pop_front();
  }
  // The pools of long transfers stay full for seconds, and concern only their own senders.
  if (queue != nullptr || state.is_pool_full[TransferClass::fast]) {
    memory_open_time_ = now_ + kMemoryCalmTime;
  }
  state.is_memory_open = now_ >= memory_open_time_ && memory_.has_spare_memory();
}

void Budget::post_grant(AccountIndex index, const MemoryRequest& memory) {
  const Account& account = accounts_[index];
  shards_[account.session_id.shard_index].grants.push_back(
      {account.session_id.number, account.credit_limit, account.standing_credit,
       account.is_congested, memory});
}

Instant Budget::get_shard_deadline(Instant now, ShardState& shard) {
  std::vector<AccountIndex>& indexes = shard.unsatisfied_indexes;
  if (indexes.size() > 2 * accounts_.size()) {
    std::ranges::sort(indexes);
    indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  }
  while (!indexes.empty() && accounts_[indexes.back()].schedule_time == kNever) {
    indexes.pop_back();
  }
  const Instant link_deadline =
      indexes.empty() ? kNever : std::max(pacer_->get_deadline(), now + kMinTick);
  return std::min(link_deadline, shard.memory_request_count != 0 ? now + kMemoryTick : kNever);
}

void Budget::add_statistics(ReceiverStatistics& statistics) {
  const std::scoped_lock lock(mutex_);
  statistics.connection_count = count_open_accounts();
  statistics.unconsumed_bytes = memory_.get_reserved();
  statistics.peak_unconsumed_bytes = std::max(statistics.unconsumed_bytes, memory_.take_peak());
  statistics.memory_budget = memory_.get_budget();
  statistics.link_estimate = static_cast<std::uint64_t>(get_available_rate());
}

}  // namespace pullwire
