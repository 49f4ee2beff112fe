// Runs a receiver's store requests.
#pragma once

#include <functional>
#include <memory>

#include "receiver/delivery/delivery_queue.hpp"
#include "runtime/os/task_pool.hpp"

namespace pullwire {

/// Thread-safe.
class StoreExecutor {
 public:
  /// Marks `queue`, and those of this process's other receivers, if they use the same store.
  StoreExecutor(std::shared_ptr<ReceiptStore> store, DeliveryQueue& queue);
  ~StoreExecutor() { close(); }

  void start() {
    if (may_block_) {
      pool_.start();
    }
  }
  /// Executes `request` at once and returns it, if the store cannot block. Otherwise returns null,
  /// and another thread executes it and calls `handler`, unless it is cancelled.
  template <typename Handler>
  std::unique_ptr<StoreRequest> execute_request(std::unique_ptr<StoreRequest> request,
                                                const Handler& handler) {
    if (!may_block_) {
      request->execute(*store_);
      return request;
    }
    const std::shared_ptr<StoreRequest> shared = std::move(request);
    pool_.post_task({[shared, store = store_] { shared->execute(*store); },
                     [shared, handler] { handler(*shared); }});
    return nullptr;
  }

  /// No handler runs after it has returned. Only the destructor waits for a store call.
  void cancel_requests() { pool_.cancel(); }
  /// Also releases the store. No other call may run or follow.
  void close();

 private:
  std::shared_ptr<ReceiptStore> store_;
  DeliveryQueue& queue_;
  const bool may_block_;
  /// The core bounds the requests that are out.
  TaskPool pool_{"pullwire-store", SIZE_MAX};
};

}  // namespace pullwire
