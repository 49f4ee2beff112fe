// Receipts, and receipt stores that are written in Python.
#include "support.hpp"

namespace pullwire::python {
namespace {

std::string describe_type(const py::handle& value) {
  return py::str(py::type::of(value).attr("__name__"));
}

/// Reads an attribute, and names it in the error if it has the wrong type or range.
template <typename T>
T read_field(const py::handle& object, const char* name) {
  const py::object value = object.attr(name);
  try {
    return value.cast<T>();
  } catch (const py::cast_error&) {
    throw py::type_error(std::string(name) + " cannot be this " + describe_type(value));
  }
}

std::string read_bytes(const py::handle& object, const char* name) {
  return read_buffer(object.attr(name), name);
}

Verdict read_verdict(const py::handle& receipt) {
  return static_cast<Verdict>(get_type("Verdict")(receipt.attr("verdict")).cast<int>());
}

LegacyReceipt read_legacy_receipt(const py::handle& receipt) {
  return {.sender_name = read_field<std::string>(receipt, "sender_name"),
          .stream_id = read_id(py::bytes(read_bytes(receipt, "stream_id"))),
          .stream_index = read_field<std::uint64_t>(receipt, "stream_index"),
          .sequences = {read_field<std::uint64_t>(receipt, "begin"),
                        read_field<std::uint64_t>(receipt, "end")},
          .verdict = read_verdict(receipt),
          .tag = read_field<std::optional<std::uint64_t>>(receipt, "tag"),
          .rejection_code = read_field<std::uint32_t>(receipt, "rejection_code"),
          .rejection_reason = read_bytes(receipt, "rejection_reason")};
}

std::vector<StoredRow> read_stored_rows(const py::object& rows) {
  std::vector<StoredRow> result;
  for (const py::handle row : rows) {
    result.push_back({read_bytes(row, "key"), read_field<std::uint64_t>(row, "version"),
                      read_bytes(row, "value")});
  }
  return result;
}

py::list convert_keys(std::span<const std::string> keys) {
  py::list result;
  for (const std::string& key : keys) {
    result.append(py::bytes(key));
  }
  return result;
}

/// Refuses the coroutine that an `async def` method returns without having run.
template <typename... Arguments>
py::object call_method(const py::object& object, const char* name, const Arguments&... arguments) {
  py::object result = call_function(object.attr(name), py::make_tuple(arguments...));
  if (py::module_::import("inspect").attr("iscoroutine")(result).template cast<bool>()) {
    result.attr("close")();
    throw py::type_error(std::string(name) + " must not be async");
  }
  return result;
}

template <typename... Arguments>
Status call_procedure(const py::object& object, const char* name, const Arguments&... arguments) {
  check_completed(name, call_method(object, name, arguments...));
  return {};
}

/// Holds a KeyboardInterrupt or SystemExit from a store's method on an application's thread, while
/// the library ends its call with a storage error.
std::exception_ptr& get_pending_interrupt() {
  thread_local std::exception_ptr interrupt;
  return interrupt;
}

/// Takes the `result` of a call that has used a store on this thread.
template <typename Return>
Return propagate_interrupt(Return result) {
  throw_pending_interrupt();
  return result;
}

/// Runs `function` with the GIL, and turns an exception into a storage error.
template <typename Return, typename Function>
Return call_store(Function function) {
  const CallbackScope scope;
  if (!scope) {
    return Error{ErrorCode::storage, "the interpreter is exiting"};
  }
  try {
    return function();
  } catch (const py::error_already_set& error) {
    if (!is_library_thread() && !error.matches(PyExc_Exception)) {
      get_pending_interrupt() = std::current_exception();
    }
    return Error{ErrorCode::storage, error.what()};
  } catch (const std::exception& exception) {
    return Error{ErrorCode::storage, exception.what()};
  }
}

class PythonTransaction final : public ReceiptTransaction {
 public:
  PythonTransaction(py::object transaction, bool is_owned)
      : transaction_(share_object(std::move(transaction))), is_owned_(is_owned) {}
  PythonTransaction(const PythonTransaction&) = delete;
  PythonTransaction& operator=(const PythonTransaction&) = delete;

  ~PythonTransaction() override {
    if (is_owned_) {
      // The transaction's result is already decided.
      std::ignore = call_store<Status>([&] { return call_procedure(*transaction_, "close"); });
    }
  }

  Status lock_rows(std::span<const std::string> keys) override {
    return call_store<Status>(
        [&] { return call_procedure(*transaction_, "lock_rows", convert_keys(keys)); });
  }

  Result<std::vector<StoredRow>> read_rows(std::span<const std::string> keys) override {
    return call_store<Result<std::vector<StoredRow>>>([&] {
      auto rows = read_stored_rows(call_method(*transaction_, "read_rows", convert_keys(keys)));
      if (py::hasattr(*transaction_, "get_incarnation")) {
        incarnation_ = call_method(*transaction_, "get_incarnation").cast<std::uint64_t>();
      }
      return rows;
    });
  }

  Result<std::vector<std::vector<StoredRow>>> list_rows(std::span<const RowRange> ranges) override {
    return call_store<Result<std::vector<std::vector<StoredRow>>>>([&] {
      std::vector<std::vector<StoredRow>> results;
      for (const RowRange& range : ranges) {
        results.push_back(
            read_stored_rows(call_method(*transaction_, "list_rows", py::bytes(range.begin),
                                         py::bytes(range.end), range.max_count)));
      }
      return results;
    });
  }

  Status write_rows(std::vector<StoredRow> rows) override {
    return call_store<Status>([&] {
      py::list converted;
      for (const StoredRow& row : rows) {
        converted.append(
            get_type("StoredRow")(py::bytes(row.key), row.version, py::bytes(row.value)));
      }
      return call_procedure(*transaction_, "write_rows", converted);
    });
  }

  Status commit() override {
    return call_store<Status>([&] { return call_procedure(*transaction_, "commit"); });
  }

  std::uint64_t get_incarnation() const override { return incarnation_; }

 private:
  std::shared_ptr<py::object> transaction_;
  bool is_owned_;
  std::uint64_t incarnation_ = 0;
};

class PythonReceiptStore final : public ReceiptStore {
 public:
  explicit PythonReceiptStore(py::object store)
      : id_(read_id(call_method(store, "get_id"))),
        is_shared_(!py::hasattr(store, "is_shared") ||
                   call_method(store, "is_shared").cast<bool>()),
        store_(share_object(std::move(store))) {}

  UniqueId get_id() const override { return id_; }
  /// The I/O threads would call a store that is not durable, and they must not wait for the GIL.
  bool is_durable() const override { return true; }
  bool is_shared() const override { return is_shared_; }

  Result<std::unique_ptr<ReceiptTransaction>> begin_transaction(TransactionKind kind) override {
    return call_store<Result<std::unique_ptr<ReceiptTransaction>>>([&] {
      const py::object converted = get_type("TransactionKind")(static_cast<int>(kind));
      return std::unique_ptr<ReceiptTransaction>(std::make_unique<PythonTransaction>(
          call_method(*store_, "begin_transaction", converted), true));
    });
  }

 private:
  UniqueId id_;
  bool is_shared_;
  std::shared_ptr<py::object> store_;
};

py::list claim_in_transaction(const py::object& transaction, const py::iterable& receipts) {
  std::vector<Receipt> converted;
  for (const py::handle receipt : receipts) {
    converted.push_back(read_receipt(receipt));
  }
  PythonTransaction borrowed(transaction, false);
  py::list results;
  for (const ClaimResult result :
       get_value(propagate_interrupt(claim_receipts(borrowed, converted)))) {
    results.append(get_type("ClaimResult")(static_cast<int>(result)));
  }
  return results;
}

void import_receipts(const py::object& store, const py::iterable& receipts) {
  std::vector<LegacyReceipt> converted;
  for (const py::handle receipt : receipts) {
    converted.push_back(read_legacy_receipt(receipt));
  }
  check_status(propagate_interrupt(import_legacy_receipts(*open_receipts(store), converted)));
}

std::uint64_t purge_sender(const py::object& store, const std::string& sender_name) {
  return get_value(call_with_store(
      store, [&](ReceiptStore& opened) { return purge_receipts(opened, sender_name); }));
}

}  // namespace

void throw_pending_interrupt() {
  if (get_pending_interrupt()) {
    std::rethrow_exception(std::exchange(get_pending_interrupt(), nullptr));
  }
}

std::string read_buffer(const py::handle& value, const std::string& name) {
  if (PyObject_CheckBuffer(value.ptr()) == 0) {
    throw py::type_error(name + " must be bytes-like, not " + describe_type(value));
  }
  const auto bytes = py::reinterpret_steal<py::bytes>(PyObject_Bytes(value.ptr()));
  if (!bytes) {
    throw py::error_already_set();
  }
  return bytes;
}

void check_completed(const char* name, const py::object& result) {
  if (!result.is_none()) {
    throw py::type_error(std::string(name) + " must return None, not " + describe_type(result));
  }
}

std::shared_ptr<ReceiptStore> open_receipts(const py::object& receipts) {
  if (py::isinstance<ReceiptStore>(receipts)) {
    return receipts.cast<std::shared_ptr<ReceiptStore>>();
  }
  if (receipts.is_none()) {
    return ReceiptStore::in_memory();
  }
  if (py::isinstance<py::str>(receipts) || py::hasattr(receipts, "__fspath__")) {
    const auto directory = receipts.cast<std::filesystem::path>();
    return get_value(call_without_gil([&] { return ReceiptStore::in_directory(directory); }));
  }
  if (!py::hasattr(receipts, "begin_transaction")) {
    throw py::type_error("receipts must be a directory or a ReceiptStore, but " +
                         describe_type(receipts) + " has no begin_transaction");
  }
  return std::make_shared<PythonReceiptStore>(receipts);
}

py::object convert_receipt(const Receipt& receipt) {
  return get_type("Receipt")(
      receipt.sender_name, convert_id(receipt.stream_id), receipt.sequences.begin,
      receipt.sequences.end, get_type("Verdict")(static_cast<int>(receipt.verdict)), receipt.tag,
      receipt.rejection_code, py::bytes(receipt.rejection_reason), py::bytes(receipt.outbox_name),
      py::bytes(receipt.connection_name), receipt.ownership.epoch,
      convert_id(receipt.ownership.owner_token), receipt.ownership.incarnation,
      receipt.first_sequence, receipt.min_watermark, receipt.completed_sequence,
      py::bytes(receipt.reply), receipt.fingerprint.sequence, receipt.fingerprint.value,
      receipt.fingerprint.previous_value);
}

Receipt read_receipt(const py::handle& receipt) {
  const auto read_integer = [&](const char* name) {
    return read_field<std::uint64_t>(receipt, name);
  };
  return {.sender_name = read_field<std::string>(receipt, "sender_name"),
          .outbox_name = read_bytes(receipt, "outbox_name"),
          .connection_name = read_bytes(receipt, "connection_name"),
          .ownership = {read_integer("epoch"), read_id(receipt.attr("owner_token")),
                        read_integer("incarnation")},
          .stream_id = read_id(receipt.attr("stream_id")),
          .first_sequence = read_integer("first_sequence"),
          .min_watermark = read_integer("min_watermark"),
          .completed_sequence = read_integer("completed_sequence"),
          .sequences = {read_integer("begin"), read_integer("end")},
          .verdict = read_verdict(receipt),
          .tag = read_field<std::optional<std::uint64_t>>(receipt, "tag"),
          .rejection_code = read_field<std::uint32_t>(receipt, "rejection_code"),
          .rejection_reason = read_bytes(receipt, "rejection_reason"),
          .reply = read_bytes(receipt, "reply"),
          .fingerprint = {read_integer("fingerprint_sequence"),
                          read_field<std::uint32_t>(receipt, "fingerprint"),
                          read_field<std::uint32_t>(receipt, "previous_fingerprint")}};
}

void bind_receipts(py::module_& module) {
  const py::class_<ReceiptStore, std::shared_ptr<ReceiptStore>> store(module,
                                                                      "BuiltInReceiptStore");
  module.def("claim_receipts", claim_in_transaction, "transaction"_a, "receipts"_a);
  module.def("import_legacy_receipts", import_receipts, "store"_a, "receipts"_a);
  module.def("purge_receipts", purge_sender, "store"_a, "sender_name"_a);
}

}  // namespace pullwire::python
