// Python objects that library threads call: their lifetime, and `authorize`.
#include "support.hpp"

namespace pullwire::python {

std::shared_ptr<py::object> share_object(py::object object) {
  return {new py::object(std::move(object)), [](py::object* pointer) {
            const CallbackScope scope;
            if (!scope) {
              pointer->release();
            }
            delete pointer;
          }};
}

std::function<bool(std::string_view)> wrap_authorize(py::object authorize) {
  if (authorize.is_none()) {
    return {};
  }
  return [function = share_object(std::move(authorize))](std::string_view sender_name) {
    const CallbackScope scope;
    if (!scope) {
      return false;
    }
    try {
      // Only True admits: a coroutine or a message string is truthy too.
      return call_function(*function, py::make_tuple(sender_name)).ptr() == Py_True;
    } catch (py::error_already_set& error) {
      error.discard_as_unraisable("pullwire authorize callback");
      return false;
    }
  };
}

}  // namespace pullwire::python
