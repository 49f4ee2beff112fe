// A receipt store of the application. This file is compiled with -fno-rtti.
#include "tests/runtime/endpoints.hpp"

#ifdef __GXX_RTTI
#error "this file must be compiled with -fno-rtti"
#endif

namespace pullwire {
namespace {

class ForwardingTransaction final : public ReceiptTransaction {
 public:
  explicit ForwardingTransaction(std::unique_ptr<ReceiptTransaction> inner)
      : inner_(std::move(inner)) {}

  Status lock_rows(std::span<const std::string> keys) override { return inner_->lock_rows(keys); }
  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    return inner_->read_rows(keys);
  }
  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    return inner_->list_rows(ranges);
  }
  Status write_rows(std::vector<StoredRow> rows) override {
    return inner_->write_rows(std::move(rows));
  }
  Status commit() override { return inner_->commit(); }

 private:
  std::unique_ptr<ReceiptTransaction> inner_;
};

class ForwardingStore final : public ReceiptStore {
 public:
  UniqueId get_id() const override { return inner_->get_id(); }
  bool is_durable() const override { return false; }
  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override {
    return std::unique_ptr<ReceiptTransaction>(
        std::make_unique<ForwardingTransaction>(unwrap_result(inner_->begin_transaction(kind))));
  }

 private:
  std::shared_ptr<ReceiptStore> inner_ = in_memory();
};

TEST(StoreWithoutRtti, AReceiverDeliversWithIt) {
  Receiver receiver = open_receiver({.receipts = std::make_shared<ForwardingStore>()});
  Sender sender = open_sender();
  Connection connection = connect_sender(sender, receiver.get_addresses());
  send_message(connection, 1);
  receive_message(receiver).consume();
  expect_delivered(sender, 1);
}

}  // namespace
}  // namespace pullwire
