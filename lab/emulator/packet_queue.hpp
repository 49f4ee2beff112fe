// Packets in flight.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <vector>

#include "lab/emulator/packet.hpp"

namespace pullwire::lab {

/// Returns packets in the order of their `time`.
class DelayQueue {
 public:
  void push_packet(Packet packet) {
    heap_.push_back(std::move(packet));
    std::push_heap(heap_.begin(), heap_.end(), LaterTime());
  }

  Instant get_next_time() const { return heap_.empty() ? kNever : heap_.front().time; }

  Packet pop_packet() {
    std::pop_heap(heap_.begin(), heap_.end(), LaterTime());
    Packet packet = std::move(heap_.back());
    heap_.pop_back();
    return packet;
  }

 private:
  struct LaterTime {
    bool operator()(const Packet& left, const Packet& right) const {
      return left.time > right.time;
    }
  };

  std::vector<Packet> heap_;
};

/// Passes packets from one thread to another. Neither side ever waits: one that finds the lock
/// taken tries again in its next poll.
class PacketChannel {
 public:
  /// Producer. The packet becomes visible with a later publish_packets().
  void push_packet(Packet packet) { staged_.push_back(std::move(packet)); }

  /// Producer.
  void publish_packets() {
    if (staged_.empty() || !mutex_.try_lock()) {
      return;
    }
    const std::lock_guard lock(mutex_, std::adopt_lock);
    std::move(staged_.begin(), staged_.end(), std::back_inserter(published_));
    staged_.clear();
    has_published_.store(true, std::memory_order_relaxed);
  }

  /// Consumer.
  void drain_into(DelayQueue& queue) {
    if (has_published_.load(std::memory_order_relaxed) && mutex_.try_lock()) {
      const std::lock_guard lock(mutex_, std::adopt_lock);
      received_.swap(published_);
      has_published_.store(false, std::memory_order_relaxed);
    }
    for (Packet& packet : received_) {
      queue.push_packet(std::move(packet));
    }
    received_.clear();
  }

 private:
  static constexpr std::size_t kCacheLineSize = 64;

  std::vector<Packet> staged_;
  alignas(kCacheLineSize) std::atomic<bool> has_published_ = false;
  std::mutex mutex_;
  std::vector<Packet> published_;
  alignas(kCacheLineSize) std::vector<Packet> received_;
};

}  // namespace pullwire::lab
