// Operating-system processes and threads in virtual time.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "lab/sim/event_loop.hpp"
#include "lab/sim/packet.hpp"
#include "lab/sim/processor.hpp"

namespace pullwire::sim {

/// A process that can be paused, killed and started again. It has its own clock.
class Process {
 public:
  Process(EventLoop& loop, Duration clock_offset) : loop_(loop), clock_offset_(clock_offset) {}

  EventLoop& get_loop() const { return loop_; }
  Instant read_clock() const { return to_local_time(loop_.get_time()); }
  /// A time during the latest suspend maps to its end.
  Instant to_local_time(Instant global) const {
    return (suspend_count_ > 0 ? suspend_time_ : std::max(global, suspend_time_)) + clock_offset_;
  }
  Instant to_global_time(Instant local) const {
    return local == kNever ? kNever : std::max(local, read_clock()) - clock_offset_;
  }

  bool is_alive() const { return is_alive_; }
  bool is_running() const { return is_alive_ && pause_count_ == 0; }
  /// Counts the starts.
  std::uint32_t get_incarnation() const { return incarnation_; }

  void start();
  void kill();
  void set_clock(Instant time) { clock_offset_ += time - read_clock(); }
  /// Pauses nest, and last across a restart.
  void pause() { ++pause_count_; }
  void resume();
  /// A pause during which the clock stops. With `is_counted`, the host learns its length.
  void begin_suspend();
  void end_suspend(bool is_counted);
  /// Returns the total length of the counted suspends.
  Duration get_suspended_time() const { return suspended_time_; }
  /// Returns how much of the last `period` the host has spent in the other suspends that have ended
  /// since the latest start, and were no longer than `max_length`.
  Duration compute_uncounted_time(Duration period, Duration max_length = Duration::max()) const;

  /// Runs `callback` after `delay`: later if the process is paused, and never if it dies first.
  void post(Duration delay, Callback callback);

 private:
  EventLoop& loop_;
  Duration clock_offset_;
  bool is_alive_ = false;
  std::uint32_t pause_count_ = 0;
  std::uint32_t suspend_count_ = 0;
  /// When the current suspend began, or the latest one ended.
  Instant suspend_time_;
  Duration suspended_time_{};
  /// The global times at which each began and ended.
  std::vector<std::pair<Instant, Instant>> uncounted_suspends_;
  std::uint32_t incarnation_ = 0;
  std::vector<Callback> postponed_;
};

/// A thread that sleeps until a deadline, a wake-up or a packet, and then runs one iteration.
class Thread {
 public:
  /// `iterate` returns the next deadline on the process's clock. Iterations are at least `tick`
  /// apart, so a busy thread works in batches and an idle one reacts at once.
  Thread(Process& process, Duration tick, std::function<Instant()> iterate)
      : process_(process), tick_(tick), iterate_(std::move(iterate)) {}
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;

  void wake() { wake_at(process_.get_loop().get_time()); }
  /// `time` is global.
  void wake_at(Instant time);
  /// Called during an iteration; the next one starts no sooner than `duration` after it.
  /// With a `processor`, it starts once the thread has received `duration` there.
  void spend_cpu_time(Duration duration, Processor* processor = nullptr);

 private:
  void handle_timer();

  Process& process_;
  Duration tick_;
  std::function<Instant()> iterate_;
  Instant last_iteration_;
  Instant busy_end_time_;
  bool has_processor_job_ = false;
  Instant deadline_ = kNever;
  /// The times of this thread's events in the loop, descending. Events cannot be cancelled, so one
  /// is added only for a deadline before all the others.
  std::vector<Instant> timers_;
};

/// A socket's receive buffer. It also holds the packets that are still on their last link, which
/// saves one event per packet.
class Socket {
 public:
  Socket(PacketPool& pool, std::uint64_t capacity) : pool_(pool), capacity_(capacity) {}

  void push_packet(Packet* packet);
  /// Returns the global arrival time of the next packet to read.
  Instant get_next_arrival() const {
    const std::deque<Packet*>& packets = buffered_packets_.empty() ? packets_ : buffered_packets_;
    return packets.empty() ? kNever : packets.front()->arrival;
  }
  void clear();
  std::uint64_t get_drop_count() const { return drop_count_; }

  /// Passes `handle_packet` up to `max_count` of the packets that have arrived by `now`, and
  /// returns their number. A packet that arrived at a full buffer is dropped.
  template <typename Handler>
  std::size_t read_packets(Instant now, Handler handle_packet, std::size_t max_count = SIZE_MAX) {
    buffer_arrivals(now);
    std::size_t count = 0;
    for (; count < max_count && !buffered_packets_.empty(); ++count) {
      Packet* packet = buffered_packets_.front();
      buffered_packets_.pop_front();
      // A packet has left the CPU's cache by the time it arrives.
      if (!buffered_packets_.empty()) {
        const std::vector<std::byte>& next_bytes = buffered_packets_.front()->bytes;
        for (std::size_t offset = 0; offset < next_bytes.size(); offset += 64) {
          __builtin_prefetch(&next_bytes[offset]);
        }
      }
      buffered_size_ -= packet->bytes.size();
      handle_packet(*packet);
      pool_.recycle_packet(packet);
    }
    return count;
  }

 private:
  void buffer_arrivals(Instant now);

  PacketPool& pool_;
  std::uint64_t capacity_;
  std::uint64_t drop_count_ = 0;
  /// The packets on the last link, sorted by arrival.
  std::deque<Packet*> packets_;
  std::deque<Packet*> buffered_packets_;
  std::uint64_t buffered_size_ = 0;
};

}  // namespace pullwire::sim
