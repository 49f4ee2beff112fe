// An iterator over a batch that notices an exception leaving its `for` statement.
//
// Python calls no method of an iterator then, but CPython destroys it while the error indicator is
// set. pybind11 would clear that indicator before a destructor runs, so this type uses the C API.
#include "support.hpp"

namespace pullwire::python {
namespace {

struct BatchIterator {
  PyObject base;
  /// A list. Null once the iterator is exhausted.
  PyObject* messages;
  /// A list that gets a weak reference to each message of a failed loop.
  PyObject* abandoned_references;
  Py_ssize_t next_index;
};

PyObject* take_next_message(PyObject* object) {
  auto* iterator = reinterpret_cast<BatchIterator*>(object);
  if (iterator->messages == nullptr ||
      iterator->next_index >= PyList_GET_SIZE(iterator->messages)) {
    Py_CLEAR(iterator->messages);
    return nullptr;
  }
  return Py_NewRef(PyList_GET_ITEM(iterator->messages, iterator->next_index++));
}

void abandon_messages(const BatchIterator& iterator) {
  const py::error_scope pending_exception;
  for (Py_ssize_t index = 0; index < PyList_GET_SIZE(iterator.messages); ++index) {
    PyObject* message = PyList_GET_ITEM(iterator.messages, index);
    // An earlier iteration may have passed its message on, for example to another thread.
    if (index + 1 < iterator.next_index && Py_REFCNT(message) > 1) {
      continue;
    }
    const auto reference = py::reinterpret_steal<py::object>(PyWeakref_NewRef(message, nullptr));
    if (!reference || PyList_Append(iterator.abandoned_references, reference.ptr()) != 0) {
      PyErr_WriteUnraisable(nullptr);
    }
  }
}

void destroy_iterator(PyObject* object) {
  auto* iterator = reinterpret_cast<BatchIterator*>(object);
  // GeneratorExit ends the loop of a generator whose caller has only stopped reading it.
  if (iterator->messages != nullptr && PyErr_Occurred() != nullptr &&
      PyErr_ExceptionMatches(PyExc_GeneratorExit) == 0) {
    abandon_messages(*iterator);
  }
  PyTypeObject* type = Py_TYPE(object);
  Py_XDECREF(iterator->messages);
  Py_XDECREF(iterator->abandoned_references);
  type->tp_free(object);
  Py_DECREF(type);
}

py::object take_new_reference(PyObject* object) {
  if (object == nullptr) {
    throw py::error_already_set();
  }
  return py::reinterpret_steal<py::object>(object);
}

/// Returns the list for the abandoned messages of `batch`, or None if no receive may release them.
/// It runs no Python code, and so no signal handler.
py::object find_abandoned_references(const py::list& batch) {
  const py::object abandoned = batch.attr("_abandoned");
  if (abandoned.is_none()) {
    return py::none();
  }
  const py::object token = batch.attr("_token");
  const py::object variable = abandoned.attr("scope");
  py::object references = variable.attr("get")(py::dict()).attr("get")(token);
  // A child task may have received the batch, as in `asyncio.wait_for`.
  if (references.is_none() && token.is(abandoned.attr("latest_token"))) {
    references = py::list();
    const py::dict scope;
    scope[token] = references;
    variable.attr("set")(scope);
  }
  return references;
}

py::object iterate_batch(const py::object& iterator_type, const py::list& batch) {
  const py::object references = find_abandoned_references(batch);
  if (references.is_none()) {
    return take_new_reference(PyList_Type.tp_iter(batch.ptr()));
  }
  py::object object = take_new_reference(
      PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(iterator_type.ptr()), 0));
  auto* iterator = reinterpret_cast<BatchIterator*>(object.ptr());
  iterator->messages = Py_NewRef(batch.ptr());
  iterator->abandoned_references = Py_NewRef(references.ptr());
  return object;
}

}  // namespace

void bind_batch_iterator(py::module_& module) {
  std::array<PyType_Slot, 4> slots{{{Py_tp_iter, reinterpret_cast<void*>(PyObject_SelfIter)},
                                    {Py_tp_iternext, reinterpret_cast<void*>(take_next_message)},
                                    {Py_tp_dealloc, reinterpret_cast<void*>(destroy_iterator)}}};
  PyType_Spec specification{"pullwire._native.BatchIterator", sizeof(BatchIterator), 0,
                            Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
  const py::object type = take_new_reference(PyType_FromSpec(&specification));
  module.def(
      "add_batch_methods",
      [type, module = py::handle(module)](const py::type& batch_type) {
        const py::object release_unsettled = module.attr("release_unsettled");
        const auto add_method = [&](const char* name, auto function) {
          batch_type.attr(name) =
              py::cpp_function(std::move(function), py::name(name), py::is_method(batch_type));
        };
        add_method("__iter__", [type](const py::list& self) { return iterate_batch(type, self); });
        add_method("__enter__", [](const py::list& self) { return self; });
        add_method("__exit__",
                   [release_unsettled](const py::list& self, const py::args& /*exception*/) {
                     release_unsettled(self);
                   });
      },
      "batch_type"_a);
}

}  // namespace pullwire::python
