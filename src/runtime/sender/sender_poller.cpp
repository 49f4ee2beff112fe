#include "runtime/sender/sender_poller.hpp"

#include <sys/epoll.h>
#include <sys/timerfd.h>

namespace pullwire {
namespace {

constexpr std::uint32_t kTimerIndex = kMaxPathCount + 1;
constexpr std::uint32_t kWakeIndex = kMaxPathCount + 2;

using EventArray = std::array<epoll_event, kWakeIndex + 1>;

Status add_descriptor(const UniqueDescriptor& epoll, int descriptor, std::uint32_t flags,
                      std::uint32_t index) {
  epoll_event event{.events = EPOLLIN | flags, .data = {.u32 = index}};
  if (epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_errno_error("epoll_ctl");
  }
  return {};
}

SenderPoller::ReadySet to_ready_set(const EventArray& events, int count) {
  SenderPoller::ReadySet ready;
  if (count < 0 || count == std::ssize(events)) {
    return ready.set();  // Interrupted or full, so any event may have been missed.
  }
  for (const epoll_event& event : std::span(events).first(count)) {
    if (event.data.u32 != kWakeIndex) {
      ready.set(event.data.u32);
    }
  }
  return ready;
}

}  // namespace

Result<SenderPoller> SenderPoller::open() {
  SenderPoller poller;
  poller.consumer_epoll_ =
      UniqueDescriptor::open_private([] { return epoll_create1(EPOLL_CLOEXEC); });
  poller.thread_epoll_ =
      UniqueDescriptor::open_private([] { return epoll_create1(EPOLL_CLOEXEC); });
  poller.timer_ =
      UniqueDescriptor::open_private([] { return timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC); });
  auto wake_descriptor = open_event_descriptor();
  if (!poller.consumer_epoll_ || !poller.thread_epoll_ || !poller.timer_ || !wake_descriptor) {
    return make_errno_error("create the sender's event descriptors");
  }
  poller.wake_descriptor_ = std::move(*wake_descriptor);
  Status status =
      add_descriptor(poller.consumer_epoll_, poller.wake_descriptor_.get(), EPOLLET, kWakeIndex);
  if (status) {
    status = poller.add_socket(poller.timer_.get(), kTimerIndex);
  }
  if (!status) {
    return status.error();
  }
  poller.supports_consumer_wait_ = poller.wait_on_consumer_thread(read_clock()).none();
  return poller;
}

Status SenderPoller::add_socket(int descriptor, std::uint32_t uplink_index, bool is_stream) {
  // An exclusive event goes to the first epoll instance, in this order, that has a waiter.
  const std::uint32_t flags = EPOLLEXCLUSIVE | (is_stream ? EPOLLOUT | EPOLLET : 0U);
  const Status status = add_descriptor(consumer_epoll_, descriptor, flags, uplink_index);
  return status ? add_descriptor(thread_epoll_, descriptor, flags, uplink_index) : status;
}

void SenderPoller::remove_socket(int descriptor) {
  epoll_ctl(consumer_epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  epoll_ctl(thread_epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void SenderPoller::set_timer(Instant deadline) {
  if (std::exchange(deadline_, deadline) != deadline) {
    // A zero time would disarm the timer.
    const itimerspec setting{.it_value = to_timespec(std::max(deadline.time_since_epoch(), 1ns))};
    timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

SenderPoller::ReadySet SenderPoller::wait_on_io_thread(bool may_block) const {
  EventArray events{};
  return to_ready_set(
      events, epoll_wait(thread_epoll_.get(), events.data(), events.size(), may_block ? -1 : 0));
}

SenderPoller::ReadySet SenderPoller::wait_on_consumer_thread(Instant deadline) const {
  EventArray events{};
  const timespec limit = to_timespec(deadline - read_clock());
  return to_ready_set(events, epoll_pwait2(consumer_epoll_.get(), events.data(), events.size(),
                                           deadline == kNever ? nullptr : &limit, nullptr));
}

}  // namespace pullwire
