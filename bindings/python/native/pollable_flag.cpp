#include "pollable_flag.hpp"

#include <sys/epoll.h>

#include "runtime/os/system.hpp"
#include "support.hpp"

namespace pullwire::python {

void PollableFlag::set_value(bool value) {
  if (is_set_.exchange(value) != value && has_descriptor_ && !is_inherited()) {
    value ? set_event_descriptor(descriptor_) : clear_event_descriptor(descriptor_);
  }
}

int PollableFlag::get_descriptor() {
  if (!has_descriptor_) {
    descriptor_ = get_value(open_event_descriptor());
    has_descriptor_ = true;
    if (is_set_) {
      set_event_descriptor(descriptor_);
    }
  }
  return descriptor_.get();
}

int PollableFlag::combine_descriptor(int other) {
  if (is_inherited()) {
    return -1;
  }
  if (!combined_descriptor_) {
    UniqueDescriptor epoll = get_value(
        open_private_descriptor("epoll_create1", [] { return epoll_create1(EPOLL_CLOEXEC); }));
    for (const int member : {get_descriptor(), other}) {
      epoll_event event{.events = EPOLLIN};
      if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, member, &event) != 0) {
        raise_error(make_errno_error("epoll_ctl"));
      }
    }
    combined_descriptor_ = std::move(epoll);
  }
  return combined_descriptor_.get();
}

void bind_pollable_flag(py::module_& module) {
  py::class_<PollableFlag, std::shared_ptr<PollableFlag>>(module, "PollableFlag")
      .def(py::init())
      .def("is_set", &PollableFlag::is_set)
      .def("set_value", &PollableFlag::set_value)
      .def("fileno", &PollableFlag::get_descriptor)
      .def("combine_descriptor", &PollableFlag::combine_descriptor);
}

}  // namespace pullwire::python
