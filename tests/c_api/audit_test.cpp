#include "tests/c_api/c_api_fixture.hpp"
#include "tests/support/temporary_directory.hpp"

namespace pullwire {
namespace {

TEST_F(CApi, AuditLogsOfBothEndsAreReadable) {
  const std::array<TemporaryDirectory, 2> directories;
  sender_options.audit_directory = directories[0].get_path().c_str();
  receiver_options.audit_directory = directories[1].get_path().c_str();
  const auto read_log = [](const char* directory, std::uint64_t tag) {
    std::string text;
    const auto append_record = [](void* context, const pullwire_audit_record* record) {
      *static_cast<std::string*>(context) += pullwire_get_outcome_name(record->outcome);
    };
    const auto append_gap = [](void* context, const pullwire_audit_gap* gap) {
      *static_cast<std::string*>(context) += std::string(" ") + gap->cause;
    };
    EXPECT_EQ(pullwire_read_audit_log(directory, "node", &tag, append_record, append_gap, &text),
              PULLWIRE_OK);
    return text;
  };
  open_receiver();
  open_sender();
  EXPECT_EQ(read_log(sender_options.audit_directory, 5), " closed unclosed");
  send_text("batch", 5);
  ASSERT_OK(pullwire_message_consume(receive_message()));
  take_outcomes();
  ASSERT_OK(pullwire_sender_close(sender, kTestTimeout));
  ASSERT_OK(pullwire_receiver_close(receiver, kTestTimeout));
  EXPECT_EQ(read_log(sender_options.audit_directory, 5), "delivered closed closed");
  EXPECT_EQ(read_log(receiver_options.audit_directory, 5), "delivered closed closed");
  EXPECT_EQ(read_log(receiver_options.audit_directory, 6), " closed closed");
}

}  // namespace
}  // namespace pullwire
