#include "runtime/receiver/store_executor.hpp"

#include <pthread.h>

#include <map>
#include <mutex>

#include "store/receipts/application_wait.hpp"

namespace pullwire {
namespace {

/// The store of each open receiver of the process.
struct OpenReceivers {
  std::mutex mutex;
  std::map<DeliveryQueue*, const ReceiptStore*> stores;
};

OpenReceivers& get_open_receivers() {
  // Never destroyed, because a receiver may be a static object.
  static OpenReceivers& receivers = *new OpenReceivers();
  return receivers;
}

// A child must not find the mutex locked, or lock the queues of its parent.
[[gnu::constructor(101)]] void register_fork_handlers() {
  pthread_atfork([] { get_open_receivers().mutex.lock(); },
                 [] { get_open_receivers().mutex.unlock(); },
                 [] {
                   get_open_receivers().stores.clear();
                   get_open_receivers().mutex.unlock();
                 });
}

}  // namespace

StoreExecutor::StoreExecutor(std::shared_ptr<ReceiptStore> store, DeliveryQueue& queue)
    : store_(std::move(store)),
      queue_(queue),
      may_block_(store_->is_durable() || store_->is_shared()) {
  if (const ApplicationWaitSource* source = store_->get_application_waits()) {
    queue.set_application_wait_time(source->application_wait_time);
    queue.set_application_locks(source->application_locks);
  }
  OpenReceivers& receivers = get_open_receivers();
  const std::lock_guard lock(receivers.mutex);
  for (const auto& [other_queue, other_store] : receivers.stores) {
    if (other_store == store_.get()) {
      other_queue->mark_store_shared();
      queue.mark_store_shared();
    }
  }
  receivers.stores[&queue] = store_.get();
}

void StoreExecutor::close() {
  pool_.cancel();
  // Released after the mutex: a store's destructor may wait for a `fork`.
  const std::shared_ptr<ReceiptStore> store = std::move(store_);
  OpenReceivers& receivers = get_open_receivers();
  const std::lock_guard lock(receivers.mutex);
  receivers.stores.erase(&queue_);
}

}  // namespace pullwire
