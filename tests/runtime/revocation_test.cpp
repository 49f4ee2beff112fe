// Revocations and refusals across restarts, store faults and blocked calls.
#include "tests/runtime/endpoints.hpp"
#include "tests/runtime/faulty_store.hpp"

namespace pullwire {
namespace {

class StoredRevocationTest : public testing::Test {
 protected:
  static Credentials make_credentials(const std::string& list) {
    CredentialPem pem = unwrap_result(get_authority().issue_leaf(kReceiverName));
    pem.revocation_list = list;
    return unwrap_result(Credentials::parse_pem(pem));
  }

  EndpointPair open_pair(const std::string& list) {
    return EndpointPair(
        {.credentials = make_credentials(list), .receipts = store_, .log = log_.make_callback()},
        {.credentials = unwrap_result(Credentials::parse_pem(sender_pem_))});
  }

  void revoke_and_close() {
    Receiver receiver = open_receiver({.receipts = store_});
    ASSERT_THAT(receiver.set_credentials(make_credentials(list_)), IsOk());
    ASSERT_THAT(receiver.close(kTestTimeout), IsOk());
  }

  bool has_stored_list() {
    const auto transaction = unwrap_result(store_->begin_transaction(TransactionKind::read));
    const auto rows = unwrap_result(transaction->read_rows(std::vector<std::string>{"v"}));
    return !rows.empty() && rows.front().value.find(list_) != std::string::npos;
  }

  static void expect_revoked(EndpointPair& pair) {
    send_message(pair.connection, 0);
    wait_until([&] {
      if (pair.receiver.receive(0s)) {
        throw std::runtime_error("a message of the revoked sender was handed over");
      }
      return std::ranges::any_of(pair.sender.poll_events(), [](const Event& event) {
        return event.error && event.error->message.starts_with("revoked certificate");
      });
    });
  }

  std::shared_ptr<FaultyStore> store_ = std::make_shared<FaultyStore>();
  CredentialPem sender_pem_ = unwrap_result(get_authority().issue_leaf(kSenderName));
  std::string old_list_ = unwrap_result(get_authority().issue_revocation_list({}));
  std::string list_ =
      unwrap_result(get_authority().issue_revocation_list({sender_pem_.certificate}, old_list_));
  LogRecorder log_;
};

TEST_F(StoredRevocationTest, OutlastsRestartsWithAnOlderOrAbsentList) {
  revoke_and_close();
  for (const std::string& list : {old_list_, std::string()}) {
    EndpointPair pair = open_pair(list);
    expect_revoked(pair);
    ASSERT_THAT(pair.sender.set_credentials(issue_credentials(kSenderName)), IsOk());
    consume_messages(pair.receiver, 0, 1, true);
  }
  EXPECT_TRUE(log_.contains("revocation_list lacks"));
}

TEST_F(StoredRevocationTest, AppliesAfterAStartWithoutTheStore) {
  revoke_and_close();
  store_->set_failing(true);
  EndpointPair pair = open_pair("");
  wait_for_event(pair.sender, EventKind::connect_failed);
  store_->set_failing(false);
  expect_revoked(pair);
}

TEST_F(StoredRevocationTest, EndsAnOpenSessionOfAReceiverThatAdoptsIt) {
  EndpointPair pair = open_pair("");
  wait_for_event(pair.sender, EventKind::connected);
  revoke_and_close();
  store_->set_blocking_reads(true);
  EXPECT_THAT(pair.receiver.set_credentials(make_credentials("")), IsOk());
  store_->set_blocking_reads(false);
  EXPECT_EQ(wait_for_event(pair.sender, EventKind::disconnected).error.value().code,
            ErrorCode::authentication);
}

TEST_F(StoredRevocationTest, ReloadSucceedsOnlyOnceTheListIsStored) {
  EndpointPair pair = open_pair("");
  store_->set_failing(true);
  const Status status = pair.receiver.set_credentials(make_credentials(list_));
  store_->set_failing(false);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::store_unavailable);
  expect_revoked(pair);
  wait_until(
      [&] { return static_cast<bool>(pair.receiver.set_credentials(make_credentials(list_))); });
  EXPECT_TRUE(has_stored_list());
}

TEST_F(StoredRevocationTest, ReplacesADamagedRow) {
  {
    const auto transaction = unwrap_result(store_->begin_transaction(TransactionKind::write));
    ASSERT_THAT(transaction->write_rows({{"v", 1, "damaged"}}), IsOk());
    ASSERT_THAT(transaction->commit(), IsOk());
  }
  store_->set_error_code(ErrorCode::corrupt_storage);
  store_->set_failing(true);
  const EndpointPair pair = open_pair(list_);
  store_->set_failing(false);
  wait_until([&] { return has_stored_list(); });
}

TEST_F(StoredRevocationTest, IsLiftedByANewerList) {
  revoke_and_close();
  const std::string newer_list = unwrap_result(get_authority().issue_revocation_list(
      {}, unwrap_result(get_authority().issue_revocation_list({}, old_list_))));
  for (const std::string& list : {newer_list, std::string()}) {
    EndpointPair pair = open_pair(list);
    send_message(pair.connection, 0);
    consume_messages(pair.receiver, 0, 1, true);
  }
}

TEST(BlockedAuthorizeTest, ManyBlockedNamesDoNotLockOutAnother) {
  constexpr std::size_t kBlockedCount = 140;
  std::atomic<std::size_t> blocked_count = 0;
  std::atomic<bool> is_blocked = true;
  Receiver receiver = open_receiver({.authorize = [&](std::string_view name) {
    if (name != kSenderName) {
      ++blocked_count;
      is_blocked.wait(true);
    }
    return true;
  }});
  EXPECT_NO_THROW({
    for (std::size_t index = 0; index < kBlockedCount; ++index) {
      Sender sender = open_sender({.credentials = issue_credentials(std::to_string(index))});
      connect_sender(sender, receiver.get_addresses());
      wait_until([&] { return blocked_count > index; });
    }
    Sender sender = open_sender();
    Connection connection = connect_sender(sender, receiver.get_addresses());
    send_message(connection, 0);
    consume_messages(receiver, 0, 1, true);
  });
  is_blocked = false;
  is_blocked.notify_all();
}

}  // namespace
}  // namespace pullwire
