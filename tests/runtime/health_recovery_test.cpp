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

TEST(HealthRecovery, FailedOwnershipCheckNeedsNoConnection) {
  const auto store = std::make_shared<FaultyStore>();
  Receiver receiver = open_receiver({.receipts = store});
  const auto get_health = [&] { return receiver.get_statistics().health; };
  {
    Sender sender = open_sender();
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_message(connection, 0);
    receive_message(receiver).release(0s);
    store->set_failing(true);
    // The check of `receive` and the periodic one fail.
    wait_until([&] {
      EXPECT_FALSE(receiver.receive(10ms));
      return get_health().storage_faults >= 2;
    });
  }
  receiver.disconnect_sender(kSenderName);
  // The write that drains the connection fails.
  wait_until([&] { return get_health().storage_faults >= 3; });
  store->set_failing(false);
  wait_until([&] { return !get_health().storage_failing; });
}

TEST(HealthRecovery, StallThatEndsInAnErrorIsOneFailure) {
  StorageHealth health;
  std::vector<Event> events;
  health.begin_request(Instant());
  health.check_stall(Instant() + kStorageStallTime, events);
  health.report_result(Error{ErrorCode::storage, "statement timeout"}, events);
  health.report_result({}, events);
  ASSERT_EQ(events.size(), 3U);
  EventQueue queue;
  for (const Event& event : events) {
    queue.push_event(event);
    EXPECT_EQ(queue.get_health().storage_failing, event.kind == EventKind::storage_failed);
  }
}

}  // namespace
}  // namespace pullwire
