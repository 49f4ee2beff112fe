// How the library's threads enter the interpreter.
#pragma once

#include <pybind11/pybind11.h>

#include <optional>

namespace pullwire::python {

/// Holds the GIL for its lifetime, unless `stop_callbacks` has been called on another thread.
/// A thread keeps its Python thread state, and so its `threading.local` values, until it ends.
class CallbackScope {
 public:
  CallbackScope();
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;
  ~CallbackScope();

  /// Returns whether it holds the GIL.
  explicit operator bool() const { return gil_state_.has_value(); }

 private:
  std::optional<PyGILState_STATE> gil_state_;
};

/// Returns whether this thread has run a callback, and was not started by Python.
bool is_library_thread();
/// Call it before finalization, during which Python ends each thread that asks for the GIL.
void stop_callbacks();
/// Returns whether a callback that began before `stop_callbacks` has not returned.
bool has_unfinished_callbacks();

/// Calls an application's function. If Python ends the thread in it, blocks as GilRelease does.
pybind11::object call_function(const pybind11::object& function, const pybind11::tuple& arguments);

}  // namespace pullwire::python
