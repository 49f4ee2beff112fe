#include "callback_scope.hpp"

#include <pthread.h>

#include <atomic>

#include "support.hpp"

namespace pullwire::python {
namespace {

struct ProcessState {
  std::atomic<bool> is_stopped = false;
  /// The threads that have a CallbackScope.
  std::atomic<int> thread_count = 0;
};

struct ThreadState {
  int scope_count = 0;
  bool is_library_thread = false;
  bool has_stopped_callbacks = false;
};

ProcessState& get_process_state() {
  constinit static ProcessState state;
  return state;
}

ThreadState& get_thread_state() {
  constinit thread_local ThreadState state;
  return state;
}

/// A further reference to the Python thread state that a CallbackScope has created.
class ThreadStateOwner {
 public:
  ThreadStateOwner() = default;
  ThreadStateOwner(const ThreadStateOwner&) = delete;
  ThreadStateOwner& operator=(const ThreadStateOwner&) = delete;
  ~ThreadStateOwner() {
    // Otherwise the interpreter's finalization frees the state.
    if (const CallbackScope scope; scope) {
      PyGILState_Release(gil_state_);
    }
  }

 private:
  PyGILState_STATE gil_state_ = PyGILState_Ensure();
};

[[gnu::constructor]] void register_fork_handler() {
  pthread_atfork(nullptr, nullptr, [] {
    get_process_state().thread_count = get_thread_state().scope_count > 0 ? 1 : 0;
  });
}

}  // namespace

CallbackScope::CallbackScope() {
  ProcessState& process = get_process_state();
  ThreadState& thread = get_thread_state();
  if (thread.scope_count == 0) {
    ++process.thread_count;
    if (process.is_stopped && !thread.has_stopped_callbacks) {
      --process.thread_count;
      return;
    }
  }
  ++thread.scope_count;
  const bool has_python_state = PyGILState_GetThisThreadState() != nullptr;
  gil_state_ = call_without_unwinding(PyGILState_Ensure);
  if (!has_python_state && !std::exchange(thread.is_library_thread, true)) {
    thread_local const ThreadStateOwner owner;
  }
}

CallbackScope::~CallbackScope() {
  if (gil_state_) {
    PyGILState_Release(*gil_state_);
    if (--get_thread_state().scope_count == 0) {
      --get_process_state().thread_count;
    }
  }
}

bool is_library_thread() {
  return get_thread_state().is_library_thread;
}

void stop_callbacks() {
  get_thread_state().has_stopped_callbacks = true;
  get_process_state().is_stopped = true;
}

bool has_unfinished_callbacks() {
  return get_process_state().is_stopped && get_process_state().thread_count > 0;
}

py::object call_function(const py::object& function, const py::tuple& arguments) {
  PyObject* result =
      call_without_unwinding([&] { return PyObject_CallObject(function.ptr(), arguments.ptr()); });
  if (result == nullptr) {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::object>(result);
}

}  // namespace pullwire::python
