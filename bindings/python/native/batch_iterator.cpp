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

}  // namespace

void bind_batch_iterator(py::module_& module) {
  std::array<PyType_Slot, 4> slots{{{Py_tp_iter, reinterpret_cast<void*>(PyObject_SelfIter)},
                                    {Py_tp_iternext, reinterpret_cast<void*>(take_next_message)},
                                    {Py_tp_dealloc, reinterpret_cast<void*>(destroy_iterator)}}};
  PyType_Spec specification{"pullwire._native.BatchIterator", sizeof(BatchIterator), 0,
                            Py_TPFLAGS_DEFAULT | Py_TPFLAGS_DISALLOW_INSTANTIATION, slots.data()};
  const py::object type = take_new_reference(PyType_FromSpec(&specification));
  module.def(
      "iterate_batch",
      [type](const py::list& messages, const py::list& abandoned_references) {
        py::object object =
            take_new_reference(PyType_GenericAlloc(reinterpret_cast<PyTypeObject*>(type.ptr()), 0));
        auto* iterator = reinterpret_cast<BatchIterator*>(object.ptr());
        iterator->messages = Py_NewRef(messages.ptr());
        iterator->abandoned_references = Py_NewRef(abandoned_references.ptr());
        return object;
      },
      "messages"_a, "abandoned_references"_a);
}

}  // namespace pullwire::python
