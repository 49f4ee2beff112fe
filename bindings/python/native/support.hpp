// What the bindings of both ends share: errors, the GIL, interruptible waits and value types.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <exception>
#include <functional>
#include <optional>

#include "callback_scope.hpp"
#include "pullwire/pullwire.hpp"

namespace pullwire::python {

namespace py = pybind11;
using py::literals::operator""_a;

/// Seconds; None never expires.
using Timeout = std::optional<double>;

void bind_audit(py::module_& module);
void bind_fleet(py::module_& module);
void guard_sqlite_module();
void bind_batch_iterator(py::module_& module);
void bind_pollable_flag(py::module_& module);
void bind_sender(py::module_& module);
void bind_receipts(py::module_& module);
void bind_receiver(py::module_& module);
void bind_sql(py::module_& module);

/// Returns the attribute `name` of the module pullwire.types.
py::object get_type(const char* name);

py::object convert_error(const Error& error);
[[noreturn]] void raise_error(const Error& error);
void check_status(const Status& status);

template <typename T>
T get_value(Result<T> result) {
  if (!result) {
    raise_error(result.error());
  }
  return *std::move(result);
}

/// Calls a `function` of Python's C API. At interpreter exit, Python ends a thread that asks for
/// the GIL by unwinding it, which would release Python objects without the GIL. This blocks such a
/// thread until the process ends.
template <typename Function>
auto call_without_unwinding(const Function& function) {
  try {
    return function();
  } catch (...) {
    while (true) {
      ::pause();
    }
  }
}

/// Releases the GIL for its lifetime. Unlike py::gil_scoped_release, it never unwinds its thread.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease();

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

template <typename Function>
auto call_without_gil(Function&& function) {
  const GilRelease release;
  return function();
}

/// Python runs signal handlers between waits of at most this length.
inline constexpr Duration kSignalInterval = std::chrono::milliseconds(50);

Duration convert_timeout(Timeout timeout);
/// Runs pending signal handlers and throws what they raise.
void check_signals();

/// Calls `wait(interval)` without the GIL until `is_final(result)`, `timeout` expires, or a call
/// returns before its interval has passed.
template <typename Wait, typename IsFinal>
auto wait_interruptibly(Timeout timeout, Wait wait, IsFinal is_final) {
  using Clock = std::chrono::steady_clock;
  const Duration limit = convert_timeout(timeout);
  const auto start = Clock::now();
  while (true) {
    const Duration remaining = std::max<Duration>(limit - (Clock::now() - start), {});
    const Duration interval = std::min(remaining, kSignalInterval);
    bool is_early = false;
    auto result = call_without_gil([&] {
      const auto call_start = Clock::now();
      auto value = wait(interval);
      is_early = Clock::now() - call_start < interval;
      return value;
    });
    if (is_final(result) || is_early || interval == remaining) {
      return result;
    }
    check_signals();
  }
}

/// Runs a call that cannot be split into intervals on its own thread. After a signal that raises,
/// the call continues in the background.
void run_interruptibly(std::function<Status()> call);

/// Calls an endpoint's destructor, which joins threads that may be waiting for the GIL.
void destroy_endpoint(const std::function<void()>& destroy, bool has_callbacks);

/// Takes ownership of an endpoint.
template <typename Endpoint>
std::shared_ptr<Endpoint> share_endpoint(Endpoint endpoint) {
  return {new Endpoint(std::move(endpoint)), [](Endpoint* pointer) {
            destroy_endpoint([pointer] { delete pointer; }, !std::is_same_v<Endpoint, Sender>);
          }};
}

/// Library threads must not wait for the GIL, so both callbacks write to a copy of `descriptor`.
/// A log record is one datagram: the level's byte, then the text. It is dropped if it would block.
LogCallback make_log_callback(int descriptor);
KeyLogCallback make_key_log_callback(std::optional<int> descriptor);

/// Returns seconds since 1970.
inline std::optional<double> convert_time(std::optional<SystemTime> time) {
  return time ? std::optional(std::chrono::duration<double>(time->time_since_epoch()).count())
              : std::nullopt;
}
py::bytes convert_id(const UniqueId& id);
UniqueId read_id(const py::handle& id);
py::object convert_id(const MessageId& id);
/// Decodes a peer's text, replacing invalid UTF-8.
py::str decode_text(std::string_view text);
py::object convert_priority(Priority priority);
py::list convert_headers(const std::vector<Header>& headers);
py::list convert_events(const std::vector<Event>& events);
py::object convert_statistics(const SenderStatistics& statistics);
py::object convert_statistics(const ReceiverStatistics& statistics);
py::object convert_receipt(const Receipt& receipt);
Receipt read_receipt(const py::handle& receipt);

template <typename Endpoint, Status (Endpoint::*Method)(Duration)>
void run_with_timeout(std::shared_ptr<Endpoint> endpoint, Timeout timeout) {
  run_interruptibly([endpoint = std::move(endpoint), limit = convert_timeout(timeout)] {
    return ((*endpoint).*Method)(limit);
  });
}

/// Runs no Python code, so no signal handler can raise before `output` has all `items`.
template <typename Item>
void append_items(py::list& output, std::vector<Item> items) {
  for (Item& item : items) {
    output.append(py::cast(std::move(item)));
  }
}

/// Binds the methods that Sender and Receiver share.
template <typename Endpoint>
void bind_endpoint_methods(py::class_<Endpoint, std::shared_ptr<Endpoint>>& type) {
  type.def("fileno", &Endpoint::get_descriptor)
      .def("poll_events", [](Endpoint& self) { return convert_events(self.poll_events()); })
      .def("_append_events",
           [](Endpoint& self, py::list& output) { append_items(output, self.poll_events()); })
      .def(
          "set_credentials",
          [](Endpoint& self, const Credentials& credentials) {
            check_status(call_without_gil([&] { return self.set_credentials(credentials); }));
          },
          py::arg("credentials"))
      .def("close", run_with_timeout<Endpoint, &Endpoint::close>, py::arg("timeout"));
}

/// The result may be copied and destroyed on any thread.
std::shared_ptr<py::object> share_object(py::object object);
/// `receipts` is None for memory, a directory's path, or a pullwire.ReceiptStore.
std::shared_ptr<ReceiptStore> open_receipts(const py::object& receipts);
/// Throws the KeyboardInterrupt or SystemExit that a Python store has raised on this thread.
void throw_pending_interrupt();
/// Returns `function(store)`, which runs without the GIL. `receipts` is as for `open_receipts`.
auto call_with_store(const py::object& receipts, const auto& function) {
  const std::shared_ptr<ReceiptStore> store = open_receipts(receipts);
  auto result = call_without_gil([&] { return function(*store); });
  throw_pending_interrupt();
  return result;
}
/// `audit` is a pullwire.AuditOptions or None.
AuditOptions read_audit_options(const py::handle& audit);
/// `member` is a pullwire.MemberOptions or None.
MemberOptions read_member_options(const py::handle& member);
/// Leaves `receipts` empty.
ReceiverOptions make_receiver_options(const Credentials& credentials,
                                      const std::vector<std::string>& listen,
                                      const py::dict& limits, const py::object& authorize,
                                      int log_descriptor, std::optional<int> key_log_descriptor);
/// Copies a bytes-like `value`. Errors use `name`.
std::string read_buffer(const py::handle& value, const std::string& name);
/// Throws unless the callback `name` has returned None. A coroutine, a future or a generator stands
/// for work that has not been done.
void check_completed(const char* name, const py::object& result);
std::function<bool(std::string_view)> wrap_authorize(py::object authorize);

}  // namespace pullwire::python
