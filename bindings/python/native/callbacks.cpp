// Python objects that library threads call: receipt stores and `authorize`.
#include "support.hpp"

namespace pullwire::python {
namespace {

/// The result may be copied and destroyed on any thread.
std::shared_ptr<py::object> share_object(py::object object) {
  return {new py::object(std::move(object)), [](py::object* pointer) {
            const py::gil_scoped_acquire gil;
            delete pointer;
          }};
}

py::list convert_receipts(std::span<const Receipt> receipts) {
  py::list result;
  for (const Receipt& receipt : receipts) {
    result.append(convert_receipt(receipt));
  }
  return result;
}

SenderReceipts read_sender_receipts(const py::object& source) {
  SenderReceipts result{.epoch = source.attr("epoch").cast<std::uint64_t>()};
  for (const py::handle receipt : source.attr("receipts")) {
    result.receipts.push_back(read_receipt(receipt));
  }
  return result;
}

/// Runs `function` with the GIL, and turns an exception into a storage error.
template <typename Return, typename Function>
Return call_store(Function function) {
  const py::gil_scoped_acquire gil;
  try {
    return function();
  } catch (const std::exception& exception) {
    return Error{ErrorCode::storage, exception.what()};
  }
}

class PythonReceiptStore final : public ReceiptStore {
 public:
  explicit PythonReceiptStore(py::object store)
      : id_(read_id(store.attr("get_id")())), store_(share_object(std::move(store))) {}

  UniqueId get_id() const override { return id_; }
  /// The I/O threads would call a store that is not durable, and they must not wait for the GIL.
  bool is_durable() const override { return true; }

  Result<SenderReceipts> attach_sender(const std::string& sender_name,
                                       const UniqueId& receiver_id) override {
    return call_store<Result<SenderReceipts>>([&] {
      return read_sender_receipts(
          store_->attr("attach_sender")(sender_name, convert_id(receiver_id)));
    });
  }

  Result<SenderReceipts> load_sender(const std::string& sender_name) override {
    return call_store<Result<SenderReceipts>>(
        [&] { return read_sender_receipts(store_->attr("load_sender")(sender_name)); });
  }

  Result<std::optional<std::uint64_t>> count_takeovers(const UniqueId& receiver_id) override {
    return call_store<Result<std::optional<std::uint64_t>>>([&]() -> std::optional<std::uint64_t> {
      if (!py::hasattr(*store_, "count_takeovers")) {
        return std::nullopt;
      }
      return store_->attr("count_takeovers")(convert_id(receiver_id)).cast<std::uint64_t>();
    });
  }

  Status commit_receipts(std::span<const Receipt> receipts,
                         std::span<const ReceiptCompaction> compactions) override {
    return call_store<Status>([&] {
      py::list converted;
      for (const ReceiptCompaction& compaction : compactions) {
        converted.append(
            get_type("ReceiptCompaction")(compaction.sender_name, convert_id(compaction.stream_id),
                                          compaction.below, convert_receipts(compaction.summary)));
      }
      store_->attr("commit_receipts")(convert_receipts(receipts), converted);
      return Status();
    });
  }

 private:
  UniqueId id_;
  std::shared_ptr<py::object> store_;
};

}  // namespace

std::shared_ptr<ReceiptStore> wrap_receipt_store(py::object store) {
  return std::make_shared<PythonReceiptStore>(std::move(store));
}

std::function<bool(std::string_view)> wrap_authorize(py::object authorize) {
  if (authorize.is_none()) {
    return {};
  }
  return [function = share_object(std::move(authorize))](std::string_view sender_name) {
    const py::gil_scoped_acquire gil;
    try {
      // Only True admits: a coroutine or a message string is truthy too.
      return (*function)(sender_name).ptr() == Py_True;
    } catch (py::error_already_set& error) {
      error.discard_as_unraisable("pullwire authorize callback");
      return false;
    }
  };
}

}  // namespace pullwire::python
