#include "runtime/receiver/shard_mailbox.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxBacklogSize = 4_MiB;
constexpr std::size_t kMaxBacklogCount = 4096;

}  // namespace

bool DatagramBacklog::push_datagram(const Datagram& datagram) {
  if (storage_.size() + datagram.bytes.size() > kMaxBacklogSize ||
      datagrams_.size() == kMaxBacklogCount) {
    return false;
  }
  datagrams_.push_back(datagram);
  storage_.insert(storage_.end(), datagram.bytes.begin(), datagram.bytes.end());
  return true;
}

std::span<const Datagram> DatagramBacklog::get_datagrams() {
  std::size_t offset = 0;
  for (Datagram& datagram : datagrams_) {
    datagram.bytes = std::span(storage_).subspan(offset, datagram.bytes.size());
    offset += datagram.bytes.size();
  }
  return datagrams_;
}

void DatagramBacklog::clear() {
  datagrams_.clear();
  storage_.clear();
}

void ShardMailbox::post_settlements(std::span<std::unique_ptr<Delivery>> deliveries) {
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_) {
      return;
    }
    std::ranges::move(deliveries, std::back_inserter(settlements_));
  }
  wake_thread();
}

void ShardMailbox::post_datagram(const Datagram& datagram) {
  {
    const std::lock_guard lock(mutex_);
    if (is_closed_ || !datagrams_.push_datagram(datagram)) {
      return;
    }
  }
  wake_thread();
}

void ShardMailbox::wake_thread() {
  if (state_.exchange(State::signaled) == State::waiting) {
    set_event_descriptor(wake_descriptor_);
  }
}

void ShardMailbox::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  settlements_.clear();
  datagrams_ = {};
}

void ShardMailbox::take_input(DeliveryList& settlements, DatagramBacklog& datagrams) {
  state_.exchange(State::running);
  const std::lock_guard lock(mutex_);
  settlements.swap(settlements_);
  std::swap(datagrams, datagrams_);
}

void ShardMailbox::wait_for_input(std::span<pollfd> entries, Instant deadline) {
  if (state_.exchange(State::waiting) == State::signaled) {
    return;
  }
  entries[0] = {.fd = wake_descriptor_.get(), .events = POLLIN};
  const timespec timeout = to_timespec(deadline - read_clock());
  ppoll(entries.data(), entries.size(), &timeout, nullptr);
  if (entries[0].revents != 0) {
    clear_event_descriptor(wake_descriptor_);
  }
}

}  // namespace pullwire
