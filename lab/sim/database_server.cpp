#include "lab/sim/database_server.hpp"

#include <utility>

namespace pullwire::sim {
namespace {

// docs/contributors/cost-model.md has the sources of these CPU times.
constexpr Duration kBeginCost = 100us;
constexpr Duration kStatementCost = 60us;
constexpr Duration kLockedRowCost = 8us;
constexpr Duration kReadRowCost = 7us;
constexpr Duration kReadEntryCost = 1us;
constexpr Duration kWrittenRowCost = 25us;
constexpr Duration kClientRoundTripCost = 40us;
constexpr Duration kClientRowCost = 8us;
constexpr Duration kSyncTime = 1ms;

Duration get_server_cost(const StoreUsage& usage) {
  return kStatementCost * usage.statement_count + kLockedRowCost * usage.locked_row_count +
         kReadRowCost * usage.read_row_count + kReadEntryCost * usage.read_entry_count +
         kWrittenRowCost * usage.written_row_count;
}

Duration get_client_cost(const StoreUsage& usage) {
  return kClientRoundTripCost * usage.round_trip_count + kReadEntryCost * usage.read_entry_count +
         kClientRowCost * (usage.read_row_count + usage.written_row_count);
}

}  // namespace

DatabaseServer::DatabaseServer(Environment& environment, const lab::CostSpec& costs)
    : loop_(environment.get_loop()), costs_(costs), processor_(loop_, costs.database_core_count) {
  if (costs.steal_fraction > 0) {
    processor_.start_stealing(costs.steal_fraction, environment.make_random());
  }
}

void DatabaseServer::run_transaction(const DatabaseClient& client, Execute execute,
                                     Callback finish) {
  const auto transaction = std::make_shared<Transaction>(
      Transaction{client, client.process.get_incarnation(), std::move(finish)});
  Callback take_effect = [this, transaction, execute = std::move(execute)] {
    if (transaction->is_client_alive() && transaction->client.process.is_alive()) {
      MeteredStore store(transaction->client.store, transaction->usage);
      transaction->application_row_count = execute(store);
      acquire_locks(transaction);
    }
  };
  client.process.post(costs_.database_rtt / 2, [this, take_effect = std::move(take_effect)] {
    processor_.run_job(kBeginCost, take_effect);
  });
}

void DatabaseServer::acquire_locks(const TransactionPointer& transaction) {
  for (const std::string& key : transaction->usage.awaited_keys) {
    if (const auto holder = lock_holders_.find(key); holder != lock_holders_.end()) {
      holder->second->waiters.push_back(transaction);
      ++transaction->blocker_count;
    }
  }
  for (const std::string& key : transaction->usage.held_keys) {
    lock_holders_[key] = transaction;
  }
  if (transaction->blocker_count == 0) {
    spend_time(transaction);
  }
}

void DatabaseServer::spend_time(const TransactionPointer& transaction) {
  const StoreUsage& usage = transaction->usage;
  const Duration cpu_time =
      get_server_cost(usage) +
      costs_.row_cost * static_cast<std::int64_t>(transaction->application_row_count);
  const Duration wait_time = costs_.database_rtt * (std::max(usage.round_trip_count, 1U) - 1) +
                             (usage.written_row_count > 0 ? kSyncTime : Duration());
  processor_.run_job(cpu_time, [this, transaction, wait_time] {
    const Callback wait = [this, transaction, wait_time] {
      loop_.schedule_after(wait_time, [this, transaction] { finish_transaction(transaction); });
    };
    // Between two round trips, the transaction holds its locks while its client computes.
    if (Processor* processor = transaction->client.processor;
        processor != nullptr && transaction->usage.round_trip_count > 1) {
      processor->run_job(get_client_cost(transaction->usage), wait);
    } else {
      wait();
    }
  });
}

void DatabaseServer::finish_transaction(const TransactionPointer& transaction) {
  for (const std::string& key : transaction->usage.held_keys) {
    if (const auto holder = lock_holders_.find(key);
        holder != lock_holders_.end() && holder->second == transaction) {
      lock_holders_.erase(holder);
    }
  }
  for (const TransactionPointer& waiter : std::exchange(transaction->waiters, {})) {
    if (--waiter->blocker_count == 0) {
      spend_time(waiter);
    }
  }
  const Callback reply = [this, transaction] {
    if (transaction->is_client_alive()) {
      transaction->client.process.post(costs_.database_rtt / 2, transaction->finish);
    }
  };
  if (Processor* processor = transaction->client.processor;
      processor != nullptr && transaction->usage.round_trip_count <= 1) {
    processor->run_job(get_client_cost(transaction->usage), reply);
  } else {
    reply();
  }
}

}  // namespace pullwire::sim
