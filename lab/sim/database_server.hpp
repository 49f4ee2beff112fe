// The time that transactions take on a shared database server of finite capacity.
#pragma once

#include <map>

#include "lab/scenario/scenario.hpp"
#include "lab/sim/environment.hpp"
#include "lab/sim/metered_store.hpp"
#include "lab/sim/process.hpp"
#include "lab/sim/processor.hpp"

namespace pullwire::sim {

struct DatabaseClient {
  Process& process;
  /// Null if its computation takes no time.
  Processor* processor = nullptr;
  ReceiptStore& store;
};

/// A transaction takes effect as a whole when it reaches the server. It then waits for the earlier
/// ones that hold its locks, and for its round trips, both machines' CPU time and its sync.
class DatabaseServer {
 public:
  /// Runs a transaction on its argument, and returns the number of application rows that it wrote.
  using Execute = std::function<std::size_t(ReceiptStore&)>;

  DatabaseServer(Environment& environment, const lab::CostSpec& costs);

  Processor& get_processor() { return processor_; }
  /// Calls neither function after the client's process has died.
  void run_transaction(const DatabaseClient& client, Execute execute, Callback finish);

 private:
  struct Transaction {
    DatabaseClient client;
    std::uint32_t incarnation = 0;
    Callback finish;
    StoreUsage usage;
    std::size_t application_row_count = 0;
    std::size_t blocker_count = 0;
    std::vector<std::shared_ptr<Transaction>> waiters;

    bool is_client_alive() const { return client.process.get_incarnation() == incarnation; }
  };
  using TransactionPointer = std::shared_ptr<Transaction>;

  void acquire_locks(const TransactionPointer& transaction);
  void spend_time(const TransactionPointer& transaction);
  void finish_transaction(const TransactionPointer& transaction);

  EventLoop& loop_;
  lab::CostSpec costs_;
  Processor processor_;
  /// By key, the latest transaction that holds the lock or waits to hold it.
  std::map<std::string, TransactionPointer> lock_holders_;
};

}  // namespace pullwire::sim
