// The SQL receipt stores and the transactional consumer. Built only with PULLWIRE_BUILD_STORES.
#include <thread>

#include "pullwire/postgres.hpp"
#include "pullwire/sqlite.hpp"
#include "support.hpp"

namespace pullwire::python {
namespace {

py::object get_sql_type(const char* name) {
  return py::module_::import("pullwire.sql").attr(name);
}

sql::Value read_parameter(const py::handle& value, std::size_t number) {
  const auto get_name = [number] { return "$" + std::to_string(number); };
  if (value.is_none()) {
    return {};
  }
  if (py::isinstance<py::int_>(value)) {
    int overflow = 0;
    const std::int64_t integer = PyLong_AsLongLongAndOverflow(value.ptr(), &overflow);
    if (overflow != 0) {
      throw std::overflow_error(get_name() + " is outside the range of BIGINT; pass it as a str");
    }
    return integer;
  }
  if (py::isinstance<py::float_>(value)) {
    return value.cast<double>();
  }
  if (py::isinstance<py::str>(value)) {
    return value.cast<std::string>();
  }
  if (PyNumber_Check(value.ptr()) != 0 && !py::hasattr(value, "__len__")) {
    // A NumPy scalar has a buffer, and would be stored as the bytes of its representation.
    throw py::type_error(get_name() +
                         " is a number of another type; pass an int, a float or a str");
  }
  return sql::Blob{read_buffer(value, get_name())};
}

sql::Row read_parameters(const py::args& parameters) {
  sql::Row row;
  row.reserve(parameters.size());
  for (const py::handle value : parameters) {
    row.push_back(read_parameter(value, row.size() + 1));
  }
  return row;
}

py::list convert_rows(const std::vector<sql::Row>& rows) {
  const auto convert_value = []<typename T>(const T& value) -> py::object {
    if constexpr (std::is_same_v<T, sql::Blob>) {
      return py::bytes(value.bytes);
    } else {
      return py::cast(value);
    }
  };
  py::list result;
  for (const sql::Row& row : rows) {
    py::list values;
    for (const sql::Value& value : row) {
      values.append(std::visit(convert_value, value));
    }
    result.append(py::tuple(values));
  }
  return result;
}

/// Takes the new reference that a function of the C API has returned, or throws its exception.
py::object take_reference(PyObject* object) {
  if (object == nullptr) {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::object>(object);
}

/// Makes each BatchMessage and its MessageId without their constructors, which are written in
/// Python and would cost more than the database's insert.
class MessageConverter {
 public:
  py::object convert_message(const Message& message) {
    if (previous_ == nullptr || previous_->id().stream_id != message.id().stream_id ||
        previous_->sender_name() != message.sender_name() ||
        previous_->connection_name() != message.connection_name()) {
      stream_id_ = convert_id(message.id().stream_id);
      sender_name_ = py::str(message.sender_name());
      connection_name_ = decode_text(message.connection_name());
      priority_ = convert_priority(message.priority());
    }
    previous_ = &message;
    const py::tuple id_arguments =
        py::make_tuple(py::make_tuple(stream_id_, message.id().sequence));
    // In the order of the fields.
    const std::array<py::object, 10> values{
        py::memoryview(py::cast(message.share_payload())),
        take_reference(PyTuple_Type.tp_new(cast_type(id_type_), id_arguments.ptr(), nullptr)),
        sender_name_,
        connection_name_,
        py::int_(message.tag()),
        py::bool_(message.redelivered()),
        py::bool_(message.ordered()),
        py::int_(message.delivery_count()),
        convert_headers(message.headers()),
        priority_};
    py::object result = take_reference(
        PyBaseObject_Type.tp_new(cast_type(message_type_), py::tuple().ptr(), nullptr));
    for (std::size_t index = 0; index < values.size(); ++index) {
      if (PyObject_GenericSetAttr(result.ptr(), field_names_[index].ptr(),
                                  values.at(index).ptr()) != 0) {
        throw py::error_already_set();
      }
    }
    return result;
  }

 private:
  static PyTypeObject* cast_type(const py::object& type) {
    return reinterpret_cast<PyTypeObject*>(type.ptr());
  }

  py::object message_type_ = get_sql_type("BatchMessage");
  py::object id_type_ = get_type("MessageId");
  py::tuple field_names_ = message_type_.attr("__match_args__");
  /// Consecutive messages of one stream share the four objects below.
  const Message* previous_ = nullptr;
  py::object stream_id_;
  py::object sender_name_;
  py::object connection_name_;
  py::object priority_;
};

/// The application may keep this object after `apply` has returned, or pass it to another thread.
class PythonTransaction {
 public:
  PythonTransaction(sql::Transaction& transaction, std::span<const Message* const> messages)
      : transaction_(&transaction), messages_(messages) {}

  void end_use() { transaction_ = nullptr; }
  /// Whether it has had no memory for its copy of a parameter.
  bool has_failed_allocation() const { return has_failed_allocation_; }

  void execute(const std::string& text, const py::args& parameters) {
    get_transaction().queue_statement(text, copy_parameters(parameters));
  }

  void insert_row(const std::string& text, const py::args& parameters) {
    get_transaction().queue_insert(text, copy_parameters(parameters));
  }

  py::list query(const std::string& text, const py::args& parameters) {
    execute(text, parameters);
    return convert_rows(
        get_value(call_without_gil([&] { return transaction_->run_statements(); })));
  }

  void reject(const py::object& message, std::uint32_t code, const std::string& reason) {
    get_transaction().reject(find_message(message), code, reason);
  }

  void set_reply(const py::object& message, const std::string& reply) {
    check_status(validate_reply(reply));
    get_transaction().set_reply(find_message(message), reply);
  }

 private:
  sql::Row copy_parameters(const py::args& parameters) {
    try {
      return read_parameters(parameters);
    } catch (const std::bad_alloc&) {
      has_failed_allocation_ = true;
      throw;
    } catch (const py::error_already_set& error) {
      has_failed_allocation_ = has_failed_allocation_ || error.matches(PyExc_MemoryError);
      throw;
    }
  }

  const Message& find_message(const py::object& message) const {
    const auto [stream_id, sequence] =
        message.attr("id").cast<std::pair<py::bytes, std::uint64_t>>();
    const auto found =
        std::ranges::find(messages_, MessageId{read_id(stream_id), sequence}, &Message::id);
    if (found == messages_.end()) {
      throw py::value_error("message is not in this batch");
    }
    return **found;
  }

  sql::Transaction& get_transaction() const {
    if (transaction_ == nullptr || std::this_thread::get_id() != thread_id_) {
      throw py::value_error("a transaction can be used only inside its call of apply");
    }
    return *transaction_;
  }

  sql::Transaction* transaction_;
  std::span<const Message* const> messages_;
  std::thread::id thread_id_ = std::this_thread::get_id();
  bool has_failed_allocation_ = false;
};

/// A pullwire.Error with the code `storage` blames the database, and any other exception the batch.
Status call_apply(const py::object& apply, sql::Transaction& transaction,
                  std::span<const Message* const> messages) {
  const CallbackScope scope;
  if (!scope) {
    return Error{ErrorCode::storage, "the interpreter is exiting"};
  }
  const auto handle = std::make_shared<PythonTransaction>(transaction, messages);
  Status status;
  try {
    MessageConverter converter;
    py::list converted;
    for (const Message* message : messages) {
      converted.append(converter.convert_message(*message));
    }
    check_completed("apply", call_function(apply, py::make_tuple(handle, converted)));
  } catch (const py::error_already_set& error) {
    const bool is_storage_error = error.matches(get_type("Error")) &&
                                  py::str(error.value().attr("code")).equal(py::str("storage"));
    status =
        Error{is_storage_error ? ErrorCode::storage : ErrorCode::invalid_argument, error.what()};
  } catch (const std::exception& error) {
    // The function, not a message, is at fault.
    status = Error{ErrorCode::storage, error.what()};
  }
  handle->end_use();
  if (handle->has_failed_allocation()) {
    throw sql::StatementAllocationError();
  }
  return status;
}

/// Runs `call` with the GIL, and returns whether it has returned. Nothing can handle its exception.
bool call_handler(const std::function<void()>& call) {
  const CallbackScope scope;
  if (!scope) {
    return false;
  }
  try {
    call();
    return true;
  } catch (py::error_already_set& error) {
    error.discard_as_unraisable("pullwire consumer callback");
    return false;
  }
}

bool is_sqlite(const py::object& database) {
  return py::isinstance(database, get_sql_type("Sqlite"));
}

Duration read_duration(const py::object& database, const char* name) {
  return convert_timeout(database.attr(name).cast<Timeout>());
}

postgres::StoreOptions read_postgres_options(const py::object& database) {
  return {database.attr("connection_string").cast<std::string>(),
          read_duration(database, "statement_timeout"),
          read_duration(database, "takeover_timeout")};
}

/// Calls one of the two functions, without the GIL, with the fields of `database`.
auto open_database(const py::object& database, auto open_sqlite, auto open_postgres) {
  if (is_sqlite(database)) {
    const auto path = database.attr("path").cast<std::filesystem::path>();
    const Duration busy_timeout = read_duration(database, "busy_timeout");
    return get_value(call_without_gil([&] { return open_sqlite(path, busy_timeout); }));
  }
  const postgres::StoreOptions options = read_postgres_options(database);
  return get_value(call_without_gil([&] { return open_postgres(options); }));
}

std::shared_ptr<Consumer> open_consumer(const py::object& database, const py::dict& arguments,
                                        int log_descriptor, std::optional<int> key_log_descriptor) {
  ConsumerOptions options{
      .receiver =
          make_receiver_options(arguments["credentials"].cast<Credentials>(),
                                arguments["listen"].cast<std::vector<std::string>>(), arguments,
                                arguments["authorize"], log_descriptor, key_log_descriptor),
      .schema = arguments["schema"].cast<std::vector<std::string>>(),
      .apply = [apply = share_object(arguments["apply"])](
                   sql::Transaction& transaction,
                   auto messages) { return call_apply(*apply, transaction, messages); },
      .worker_count = arguments["worker_count"].cast<std::uint32_t>(),
      .max_batch_size = arguments["max_batch_size"].cast<std::size_t>()};
  options.handle_event = [handler = share_object(arguments["on_event"])](Receiver& /*receiver*/,
                                                                         const Event& event) {
    if (!call_handler([&] { (*handler)(convert_events({event})[0]); })) {
      // The consumer then leaves a report unacknowledged.
      throw std::runtime_error("on_event has not returned");
    }
  };
  if (!arguments["on_failure"].is_none()) {
    options.handle_failure = [handler = share_object(arguments["on_failure"])](
                                 const Message& message, const Error& error) {
      call_handler(
          [&] { (*handler)(MessageConverter().convert_message(message), convert_error(error)); });
    };
  }
  return share_endpoint(open_database(
      database,
      [&](const auto& path, Duration timeout) {
        return sqlite::open_consumer(path, std::move(options), timeout);
      },
      [&](const auto& store) { return postgres::open_consumer(store, std::move(options)); }));
}

}  // namespace

void bind_sql(py::module_& module) {
  module.def("open_sql_receipt_store", [](const py::object& database) {
    return open_database(database, sqlite::open_receipt_store, postgres::open_receipt_store);
  });
  module.def("promote_postgres_store", [](const py::object& database) {
    const postgres::StoreOptions options = read_postgres_options(database);
    get_value(call_without_gil([&] { return postgres::promote_store(options); }));
  });
  py::class_<PythonTransaction, std::shared_ptr<PythonTransaction>>(module, "Transaction")
      .def("execute", &PythonTransaction::execute)
      .def("insert_row", &PythonTransaction::insert_row)
      .def("query", &PythonTransaction::query)
      .def("set_reply", &PythonTransaction::set_reply, "message"_a, "reply"_a)
      .def("reject", &PythonTransaction::reject, "message"_a, "code"_a, "reason"_a);
  py::class_<Consumer, std::shared_ptr<Consumer>>(module, "Consumer")
      .def(py::init(&open_consumer))
      .def_property_readonly("receiver",
                             [](const std::shared_ptr<Consumer>& self) {
                               return std::shared_ptr<Receiver>(self, &self->get_receiver());
                             })
      .def("close", run_with_timeout<Consumer, &Consumer::close>, "timeout"_a);
}

}  // namespace pullwire::python
