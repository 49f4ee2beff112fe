#include "lab/sim/process.hpp"

#include <algorithm>
#include <utility>

namespace pullwire::sim {

void Process::start() {
  is_alive_ = true;
  ++incarnation_;
}

void Process::kill() {
  is_alive_ = false;
  postponed_.clear();
}

void Process::resume() {
  if (--pause_count_ == 0) {
    for (Callback& callback : std::exchange(postponed_, {})) {
      post({}, std::move(callback));
    }
  }
}

void Process::post(Duration delay, Callback callback) {
  loop_.schedule_after(delay,
                       [this, incarnation = incarnation_, task = std::move(callback)]() mutable {
                         if (!is_alive_ || incarnation != incarnation_) {
                           return;
                         }
                         if (pause_count_ > 0) {
                           postponed_.push_back(std::move(task));
                         } else {
                           task();
                         }
                       });
}

void Thread::wake_at(Instant time) {
  EventLoop& loop = process_.get_loop();
  deadline_ = std::min(deadline_, std::max({time, last_iteration_ + tick_, loop.get_time()}));
  if (deadline_ < (timers_.empty() ? kNever : timers_.back())) {
    timers_.push_back(deadline_);
    loop.schedule_at(deadline_, [this] { handle_timer(); });
  }
}

void Thread::handle_timer() {
  timers_.pop_back();
  const Instant now = process_.get_loop().get_time();
  if (now < deadline_) {
    wake_at(deadline_);
    return;
  }
  deadline_ = kNever;
  if (process_.is_running()) {
    last_iteration_ = now;
    wake_at(process_.to_global_time(iterate_()));
  } else if (process_.is_alive()) {
    process_.post({}, [this] { wake(); });
  }
}

void Socket::push_packet(Packet* packet) {
  auto position = packets_.end();
  while (position != packets_.begin() && (*std::prev(position))->arrival > packet->arrival) {
    --position;
  }
  packets_.insert(position, packet);
}

void Socket::clear() {
  for (Packet* packet : packets_) {
    pool_.recycle_packet(packet);
  }
  packets_.clear();
}

}  // namespace pullwire::sim
