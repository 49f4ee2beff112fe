// `storage_failing` ends once the receipt store works again.
#include "base/storage_health.hpp"
#include "runtime/event_queue.hpp"
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/faulty_store.hpp"

namespace pullwire {
namespace {

TEST(HealthRecovery, FailedAttachNeedsNoLaterAttach) {
  const auto store = std::make_shared<FaultyStore>();
  Receiver receiver = open_receiver({.receipts = store});
  store->set_failing(true);
  {
    Sender sender = open_sender();
    connect_sender(sender, receiver.get_addresses());
    wait_for_event(receiver, EventKind::storage_failed);
  }
  store->set_failing(false);
  wait_until([&] { return !receiver.get_statistics().health.storage_failing; });
}

}  // namespace
}  // namespace pullwire
