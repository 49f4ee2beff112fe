#include "budget/fair_queue.hpp"

#include <algorithm>
#include <utility>

#include "budget/backlog_recovery.hpp"
#include "pullwire/types.hpp"

namespace pullwire {
namespace {

/// How far young data may take an account beyond its fair share. It bounds the gain from a false
/// age, and lets a busy sender keep its latency while others drain an outage.
constexpr double kMaxLeadBytes = 8_MiB;
/// The part of the link that is guaranteed to the backlog class.
constexpr double kBacklogShare = 0.125;

/// Returns the request's part of `get_common_backlog`.
std::uint64_t get_common_bytes(const FairQueue::Request& request) {
  return std::min(request.backlog, static_cast<std::uint64_t>(1_MiB * request.name_share));
}

}  // namespace

FairQueue::Flow& FairQueue::get_flow(AccountIndex index) {
  flows_.resize(std::max<std::size_t>(flows_.size(), index + 1));
  Flow& flow = flows_[index];
  flow.total_tag = std::max(flow.total_tag, virtual_time_);
  flow.backlog_tag = std::max(flow.backlog_tag, virtual_time_);
  return flow;
}

void FairQueue::push_request(const Request& request) {
  Flow& flow = get_flow(request.index);
  flow.entry_number = ++last_entry_number_;
  flow.request = request;
  flow.request.pending_bytes =
      std::min(std::max(request.backlog, request.pending_bytes), kMaxCountedBacklog);
  queued_bytes_ += request.bytes;
  total_backlog_ += flow.request.pending_bytes;
  common_backlog_ += get_common_bytes(flow.request);
  name_count_ += request.name_share;
  ++size_;
  if (request.is_young && flow.total_tag < virtual_time_ + kMaxLeadBytes) {
    young_entries_.push({flow.total_tag, flow.entry_number, request.index});
  } else {
    backlog_entries_.push({flow.backlog_tag, flow.entry_number, request.index});
  }
}

double FairQueue::get_relative_backlog(AccountIndex index) const {
  return static_cast<double>(flows_[index].request.pending_bytes * size_) /
         static_cast<double>(total_backlog_ + 1);
}

bool FairQueue::is_backlog_next() const {
  return !backlog_entries_.empty() && (young_entries_.empty() || backlog_deficit_ > 0);
}

AccountIndex FairQueue::find_next() {
  for (MinHeap<Entry>* entries : {&young_entries_, &backlog_entries_}) {
    while (!entries->empty() &&
           flows_[entries->top().index].entry_number != entries->top().number) {
      entries->pop();
    }
  }
  return (is_backlog_next() ? backlog_entries_ : young_entries_).top().index;
}

void FairQueue::pop_next(double bytes, double weight) {
  const bool is_backlog = is_backlog_next();
  MinHeap<Entry>& entries = is_backlog ? backlog_entries_ : young_entries_;
  const AccountIndex index = entries.top().index;
  Flow& flow = flows_[index];
  if (is_backlog) {
    virtual_time_ = std::max(virtual_time_, flow.backlog_tag);
    flow.backlog_tag += bytes / weight;
    backlog_deficit_ = std::max(0.0, backlog_deficit_) - bytes;
  } else if (backlog_entries_.empty()) {
    virtual_time_ = std::max(virtual_time_, flow.total_tag);
  } else {
    backlog_deficit_ += bytes * kBacklogShare / (1 - kBacklogShare);
  }
  entries.pop();
  clear_request(flow);
  charge_account(index, bytes, weight);
}

void FairQueue::charge_account(AccountIndex index, double bytes, double weight) {
  get_flow(index).total_tag += bytes / weight;
}

void FairQueue::clear_request(Flow& flow) {
  if (std::exchange(flow.entry_number, 0) != 0) {
    --size_;
    queued_bytes_ -= flow.request.bytes;
    total_backlog_ -= flow.request.pending_bytes;
    common_backlog_ -= get_common_bytes(flow.request);
    name_count_ = size_ == 0 ? 0 : name_count_ - flow.request.name_share;
  }
}

void FairQueue::remove_account(AccountIndex index) {
  Flow& flow = get_flow(index);
  clear_request(flow);
  flow = {};
}

}  // namespace pullwire
