#include "runtime/sender_poller.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

namespace pullwire {
namespace {

constexpr std::uint32_t kTimerIndex = kMaxPathCount;

}  // namespace

Result<SenderPoller> SenderPoller::open() {
  auto epoll = adopt_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  auto timer = adopt_descriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create");
  if (!epoll || !timer) {
    return epoll ? timer.error() : epoll.error();
  }
  SenderPoller poller;
  poller.epoll_ = std::move(*epoll);
  poller.timer_ = std::move(*timer);
  if (const Status status = poller.add_socket(poller.timer_.get(), kTimerIndex); !status) {
    return status.error();
  }
  return poller;
}

Status SenderPoller::add_socket(int descriptor, std::uint32_t uplink_index) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = uplink_index}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_errno_error("epoll_ctl");
  }
  return {};
}

void SenderPoller::remove_socket(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void SenderPoller::set_timer(Instant deadline) {
  if (std::exchange(deadline_, deadline) != deadline) {
    // A zero time would disarm the timer.
    const itimerspec setting{.it_value = to_timespec(std::max(deadline.time_since_epoch(), 1ns))};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

SenderPoller::ReadySet SenderPoller::wait_for_input(bool may_block) const {
  std::array<epoll_event, kMaxPathCount + 1> events{};
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), may_block ? -1 : 0);
  ReadySet ready;
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    ready.set(event.data.u32);
  }
  return ready;
}

}  // namespace pullwire
