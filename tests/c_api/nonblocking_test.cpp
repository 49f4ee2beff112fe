// The calls with which an event loop waits for a flush or a sync.
#include "tests/c_api/c_api_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, PolledFlushCoversOnlyEarlierMessages) {
  open_receiver();
  open_sender();
  send_text("a", 1);
  pullwire_flush* early_flush = nullptr;
  ASSERT_OK(pullwire_connection_begin_flush(connection, &early_flush));
  send_text("b", 2);
  pullwire_flush* late_flush = nullptr;
  ASSERT_OK(pullwire_sender_begin_flush(sender, &late_flush));
  EXPECT_EQ(pullwire_flush_poll(early_flush), PULLWIRE_TIMEOUT);

  ASSERT_OK(pullwire_message_consume(receive_message()));
  while (pullwire_flush_poll(early_flush) == PULLWIRE_TIMEOUT) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(pullwire_flush_poll(early_flush), PULLWIRE_OK);
  EXPECT_EQ(pullwire_flush_poll(late_flush), PULLWIRE_TIMEOUT);
  EXPECT_EQ(pullwire_sender_close(sender, 0), PULLWIRE_TIMEOUT);
  pullwire_flush_free(early_flush);
  pullwire_flush_free(late_flush);
  EXPECT_EQ(pullwire_group_begin_flush(nullptr, &late_flush), PULLWIRE_INVALID_ARGUMENT);
}

TEST_F(CApi, StoredMessageIsNotAborted) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "outbox";
  sender_options.outbox_in_memory = false;
  sender_options.outbox_directory = path.c_str();
  open_receiver();
  open_sender();
  pullwire_message_id id{};
  send_text("a", 1, &id);
  ASSERT_OK(pullwire_sender_abort_unstored_message(sender, &id));
  ASSERT_OK(pullwire_message_consume(receive_message()));
  EXPECT_EQ(take_outcomes(), (Outcomes{{1, "delivered 0 "}}));
  pullwire_sender_free(std::exchange(sender, nullptr));
}

TEST_F(CApi, AcknowledgementInACallbackCoversNoLaterReport) {
  const TemporaryDirectory directory;
  open_receiver();
  sender_options.outbox_in_memory = false;
  sender_options.outbox_name = "main";
  sender_options.explicit_acknowledgement = true;
  // Delivers a message of each priority, and acknowledges only the first report of the poll.
  const auto count_reports = [&](const char* outbox_name) {
    const std::string path = directory.get_path() / outbox_name;
    sender_options.outbox_directory = path.c_str();
    open_sender();
    for (const auto priority : {PULLWIRE_PRIORITY_NORMAL, PULLWIRE_PRIORITY_HIGH}) {
      const pullwire_send_options options{.struct_size = sizeof options, .priority = priority};
      EXPECT_EQ(pullwire_connection_try_send(connection, "a", 1, &options, nullptr), PULLWIRE_OK);
      pullwire_message_consume(receive_message());
    }
    take_outcomes();
    std::pair state(sender, 0);
    const auto handle_event = [](void* context, const pullwire_event* event) {
      auto& [handle, report_count] = *static_cast<decltype(state)*>(context);
      if (event->kind == PULLWIRE_EVENT_OUTBOX_BEHIND && ++report_count == 1) {
        pullwire_sender_acknowledge_reports(handle);
      }
    };
    pullwire_sender_poll_events(sender, handle_event, &state);
    pullwire_sender_free(std::exchange(sender, nullptr));
    return state.second;
  };
  EXPECT_EQ(count_reports("first"), 0);
  EXPECT_EQ(count_reports("second"), 2);
  EXPECT_EQ(count_reports("second"), 2);
}

}  // namespace
}  // namespace pullwire
