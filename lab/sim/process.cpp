#include "lab/sim/process.hpp"

#include <algorithm>
#include <utility>

namespace pullwire::sim {

void Process::start() {
  is_alive_ = true;
  ++incarnation_;
  uncounted_suspends_.clear();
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

void Process::begin_suspend() {
  pause();
  if (suspend_count_++ == 0) {
    suspend_time_ = loop_.get_time();
  }
}

void Process::end_suspend(bool is_counted) {
  if (--suspend_count_ == 0) {
    const Instant begin_time = std::exchange(suspend_time_, loop_.get_time());
    clock_offset_ -= suspend_time_ - begin_time;
    if (is_counted) {
      suspended_time_ += suspend_time_ - begin_time;
    } else {
      uncounted_suspends_.emplace_back(begin_time, suspend_time_);
    }
  }
  resume();
}

Duration Process::compute_uncounted_time(Duration period, Duration max_length) const {
  const Instant start_time = loop_.get_time() - period;
  Duration total{};
  for (const auto& [begin_time, end_time] : uncounted_suspends_) {
    if (end_time - begin_time <= max_length) {
      total += std::max(end_time, start_time) - std::max(begin_time, start_time);
    }
  }
  return total;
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
  deadline_ = std::max(
      {std::min(deadline_, time), last_iteration_ + tick_, busy_end_time_, loop.get_time()});
  if (!has_processor_job_ && deadline_ < (timers_.empty() ? kNever : timers_.back())) {
    timers_.push_back(deadline_);
    loop.schedule_at(deadline_, [this] { handle_timer(); });
  }
}

void Thread::spend_cpu_time(Duration duration, Processor* processor) {
  if (processor != nullptr && duration > 0s) {
    has_processor_job_ = true;
    processor->run_job(duration, [this] {
      has_processor_job_ = false;
      wake_at(deadline_);
    });
    return;
  }
  busy_end_time_ = last_iteration_ + duration;
  wake_at(deadline_);
}

void Thread::handle_timer() {
  timers_.pop_back();
  const Instant now = process_.get_loop().get_time();
  if (now < deadline_ || has_processor_job_) {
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

void Socket::buffer_arrivals(Instant now) {
  for (; !packets_.empty() && packets_.front()->arrival <= now; packets_.pop_front()) {
    Packet* packet = packets_.front();
    if (buffered_size_ + packet->bytes.size() <= capacity_) {
      buffered_size_ += packet->bytes.size();
      buffered_packets_.push_back(packet);
    } else {
      ++drop_count_;
      pool_.recycle_packet(packet);
    }
  }
}

void Socket::clear() {
  for (std::deque<Packet*>* packets : {&packets_, &buffered_packets_}) {
    for (Packet* packet : std::exchange(*packets, {})) {
      pool_.recycle_packet(packet);
    }
  }
  buffered_size_ = 0;
}

}  // namespace pullwire::sim
