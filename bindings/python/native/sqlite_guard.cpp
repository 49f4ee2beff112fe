// Guards each later connection of Python's sqlite3 module against SQLite's WAL-reset race.
//
// A receipt store that is written in Python never shows its connection to the library. The
// functions come from that module's own SQLite, which a wheel without pullwire.sql does not link.
#include <dlfcn.h>

#include "sqlite_wal_guard.hpp"
#include "support.hpp"

namespace pullwire::python {
namespace {

decltype(&sqlite3_file_control)& get_file_control() {
  static decltype(&sqlite3_file_control) function = nullptr;
  return function;
}

int guard_connection(sqlite3* database, char** /*error*/, const sqlite3_api_routines* /*api*/) {
  sqlite3_file* file = nullptr;
  get_file_control()(database, "main", SQLITE_FCNTL_FILE_POINTER, &file);
  sqlite::install_wal_guard(file);
  return SQLITE_OK;
}

}  // namespace

void guard_sqlite_module() {
  py::object path;
  try {
    path = py::getattr(py::module_::import("_sqlite3"), "__file__", py::none());
  } catch (const py::error_already_set& error) {
    // Python may be built without the module.
    if (error.matches(PyExc_ImportError)) {
      return;
    }
    throw;
  }
  // A built-in module has no file, and is part of the program.
  void* library = dlopen(path.is_none() ? nullptr : path.cast<std::filesystem::path>().c_str(),
                         RTLD_NOW | RTLD_NOLOAD);
  const auto add_extension =
      reinterpret_cast<decltype(&sqlite3_auto_extension)>(dlsym(library, "sqlite3_auto_extension"));
  get_file_control() =
      reinterpret_cast<decltype(&sqlite3_file_control)>(dlsym(library, "sqlite3_file_control"));
  // A module with a private copy of SQLite exports neither.
  if (add_extension != nullptr && get_file_control() != nullptr) {
    add_extension(reinterpret_cast<void (*)()>(guard_connection));
  }
}

}  // namespace pullwire::python
