#include "support.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "pullwire/pullwire.h"
#include "pullwire/testing.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::python {
namespace {

std::shared_ptr<UniqueDescriptor> copy_descriptor(int descriptor) {
  auto copy = UniqueDescriptor::open_private([&] { return fcntl(descriptor, F_DUPFD_CLOEXEC, 0); });
  if (!copy) {
    PyErr_SetFromErrno(PyExc_OSError);
    throw py::error_already_set();
  }
  return std::make_shared<UniqueDescriptor>(std::move(copy));
}

void bind_credentials(py::module_& module) {
  using Path = std::filesystem::path;
  py::class_<Credentials>(module, "Credentials")
      .def_static(
          "load_files",
          [](const Path& certificate, const Path& private_key, const Path& authority,
             const std::optional<Path>& revocation_list, const std::string& passphrase) {
            return get_value(call_without_gil([&] {
              return Credentials::load_files(
                  {certificate, private_key, authority, revocation_list.value_or("")}, passphrase);
            }));
          },
          "certificate"_a, "private_key"_a, "authority"_a, "revocation_list"_a = py::none(),
          py::kw_only(), "passphrase"_a = "")
      .def_static(
          "parse_pem",
          [](const std::string& certificate, const std::string& private_key,
             const std::string& authority, const std::string& revocation_list,
             const std::string& passphrase) {
            return get_value(Credentials::parse_pem(
                {certificate, private_key, authority, revocation_list}, passphrase));
          },
          "certificate"_a, "private_key"_a, "authority"_a, "revocation_list"_a = "", py::kw_only(),
          "passphrase"_a = "")
      .def_property_readonly("name", &Credentials::name);
}

}  // namespace

py::object get_type(const char* name) {
  // Never freed: static destructors run after the interpreter has ended.
  static const py::handle kTypes = py::module_::import("pullwire.types").release();
  return kTypes.attr(name);
}

py::object convert_error(const Error& error) {
  return get_type("create_error")(to_string(error.code), decode_text(error.message));
}

void raise_error(const Error& error) {
  const py::object exception = convert_error(error);
  PyErr_SetObject(exception.get_type().ptr(), exception.ptr());
  throw py::error_already_set();
}

void check_status(const Status& status) {
  if (!status) {
    raise_error(status.error());
  }
}

Duration convert_timeout(Timeout timeout) {
  constexpr double kMaxSeconds = 1e9;
  if (!timeout || *timeout > kMaxSeconds) {
    return kNoTimeout;
  }
  if (!(*timeout >= 0)) {
    throw py::value_error("timeout must be None or a non-negative number of seconds");
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*timeout));
}

GilRelease::~GilRelease() {
  call_without_unwinding([this] { PyEval_RestoreThread(state_); });
}

void check_signals() {
  if (PyErr_CheckSignals() != 0) {
    throw py::error_already_set();
  }
}

void run_interruptibly(std::function<Status()> call) {
  std::packaged_task<Status()> task([call = std::move(call)]() mutable {
    // The call's endpoint is released before the result is visible.
    return std::exchange(call, nullptr)();
  });
  std::future<Status> result = task.get_future();
  start_thread("pullwire-wait", [shared = std::make_shared<decltype(task)>(std::move(task))] {
    (*shared)();
  }).detach();
  while (call_without_gil([&] { return result.wait_for(kSignalInterval); }) !=
         std::future_status::ready) {
    check_signals();
  }
  check_status(result.get());
}

void destroy_endpoint(const std::function<void()>& destroy, bool has_callbacks) {
  if (has_callbacks && has_unfinished_callbacks()) {
    return;  // The process is exiting, and that callback may never return.
  }
  if (has_callbacks && is_library_thread()) {
    // The garbage collector can run in a callback, for which the destructor may wait. At the limit
    // on threads, the endpoint stays open.
    if (auto thread = try_start_thread("pullwire-free", destroy)) {
      thread->detach();
    }
    return;
  }
  std::optional<GilRelease> release;
  if (PyGILState_GetThisThreadState() != nullptr && PyGILState_Check() != 0) {
    release.emplace();
  }
  destroy();
}

LogCallback make_log_callback(int descriptor) {
  return [socket = copy_descriptor(descriptor)](LogLevel level, std::string_view text) {
    if (level == LogLevel::debug) {
      return;  // One per `stored` and `writable` event: too frequent to take the GIL for.
    }
    const std::string record = static_cast<char>(level) + std::string(text);
    send(socket->get(), record.data(), record.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  };
}

KeyLogCallback make_key_log_callback(std::optional<int> descriptor) {
  if (!descriptor) {
    return {};
  }
  return [file = copy_descriptor(*descriptor)](std::string_view line) {
    const std::string record = std::string(line) + '\n';
    std::ignore = write(file->get(), record.data(), record.size());
  };
}

// NOLINTNEXTLINE(readability-identifier-naming): the macro's own identifiers.
PYBIND11_MODULE(_native, module) {
  get_type("Error");
  module.attr("version") = pullwire_version();
  bind_credentials(module);
  py::class_<TestNetwork>(module, "TestNetwork")
      .def(py::init([] { return get_value(TestNetwork::open()); }))
      .def_readonly("sender_credentials", &TestNetwork::sender_credentials)
      .def_readonly("receiver_credentials", &TestNetwork::receiver_credentials)
      .def("start_relay",
           [](TestNetwork& self, const std::string& address) {
             return get_value(self.start_relay(address));
           })
      .def("set_outage", &TestNetwork::set_outage);
  py::class_<UniqueDescriptor, std::shared_ptr<UniqueDescriptor>>(module, "Descriptor")
      .def(py::init(&copy_descriptor))
      .def("fileno", &UniqueDescriptor::get);
  py::class_<Event>(module, "RawEvent").def("convert_event", [](const Event& self) {
    return py::object(convert_events({self})[0]);
  });
  module.def("stop_callbacks", stop_callbacks);
  module.def("has_unfinished_callbacks", has_unfinished_callbacks);
  bind_pollable_flag(module);
  bind_audit(module);
  bind_fleet(module);
  bind_batch_iterator(module);
  bind_sender(module);
  bind_receipts(module);
  bind_receiver(module);
  guard_sqlite_module();
#ifdef PULLWIRE_HAS_SQL
  bind_sql(module);
#endif
}

}  // namespace pullwire::python
