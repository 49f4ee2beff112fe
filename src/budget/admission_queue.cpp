#include "budget/admission_queue.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace pullwire {

void AdmissionQueue::push_request(AccountIndex index, const MemoryRequest& request) {
  positions_.resize(accounts_.size());
  Position& position = positions_[index];
  Entry entry = contains(index)
                    ? Entry{index, request, position.request_number, position.finish_time}
                    : Entry{index, request, ++last_number_, virtual_time_ + request.turn_fraction};
  // The turns of small messages are already in proportion to the weights.
  if (request.transfer_class == TransferClass::small) {
    entry.finish_time = 0;
  }
  remove_request(index);
  Queue& queue = queues_[request.transfer_class];
  queue.insert(std::ranges::upper_bound(queue, entry.get_order(), {}, &Entry::get_order), entry);
  request_counts_.resize(
      std::max<std::size_t>(request_counts_.size(), request.partition_index + 1));
  ++request_counts_[request.partition_index];
  position.request_number = entry.number;
  position.finish_time = entry.finish_time;
}

void AdmissionQueue::remove_request(AccountIndex index) {
  if (!contains(index)) {
    return;
  }
  const std::uint64_t number = std::exchange(positions_[index].request_number, 0);
  for (Queue& queue : queues_) {
    const auto found = std::ranges::lower_bound(
        queue, std::pair(positions_[index].finish_time, number), {}, &Entry::get_order);
    if (found != queue.end() && found->number == number) {
      --request_counts_[found->request.partition_index];
      queue.erase(found);
    }
  }
}

const AdmissionQueue::Entry* AdmissionQueue::find_oldest_request(Blockage& blockage) const {
  const Entry* oldest = nullptr;
  blockage.is_pool_full = {};
  for (const Queue& queue : queues_) {
    if (queue.empty()) {
      continue;
    }
    if (const Entry& entry = queue.front(); !memory_.has_pool_room(entry.request)) {
      blockage.is_pool_full[entry.request.transfer_class] = true;
    } else if (oldest == nullptr || entry.is_before(*oldest)) {
      oldest = &entry;
    }
  }
  return oldest;
}

double AdmissionQueue::estimate_transfer_seconds(const Entry& entry, double link_rate) const {
  const Demand& demand = accounts_[entry.index].demand;
  const double rate = std::min(demand.rate, link_rate);
  // A sender that has not sent much needs a round trip for each doubling of its rate.
  const auto bytes = static_cast<double>(entry.request.bytes);
  const double round_count = 1 + std::log2(1 + bytes / kMaxSmallTransferSize);
  return round_count * to_seconds(demand.round_trip_time) + bytes / rate;
}

AdmissionQueue::Choice AdmissionQueue::choose_request(const Entry& oldest, double link_rate) const {
  if (oldest.request.transfer_class == TransferClass::small) {
    return {&oldest};
  }
  const double oldest_seconds = estimate_transfer_seconds(oldest, link_rate);
  const Entry* longest = &oldest;
  double max_seconds = oldest_seconds;
  double total_seconds = 0;
  double total_bytes = 0;
  double count = 0;
  for (const TransferClass pool :
       {TransferClass::fast, TransferClass::medium, TransferClass::slow}) {
    const Queue& queue = queues_[pool];
    if (queue.empty() || !memory_.has_pool_room(queue.front().request)) {
      continue;
    }
    for (const Entry& entry : queue) {
      const double seconds = estimate_transfer_seconds(entry, link_rate);
      total_seconds += seconds;
      total_bytes += static_cast<double>(entry.request.bytes);
      ++count;
      // An account passes each request at most once, which keeps the round robin fair. The order of
      // two transfers that cannot overlap does not change the use of the link.
      if (seconds > max_seconds && positions_[entry.index].admission_number < oldest.number &&
          entry.request.turn_fraction <= oldest.request.turn_fraction &&
          !memory_.are_mutually_exclusive(entry.request, oldest.request)) {
        longest = &entry;
        max_seconds = seconds;
      }
    }
  }
  const double mean_seconds = total_seconds / count;
  // A transfer that outlasts all the others on a full link would form the end of the burst.
  const bool is_critical = max_seconds > total_bytes / link_rate;
  if ((excess_seconds_ < 0 || is_critical) && memory_.has_pool_room(longest->request)) {
    return {longest, max_seconds - mean_seconds};
  }
  return {&oldest, oldest_seconds - mean_seconds};
}

std::uint64_t AdmissionQueue::get_admitted_bytes(const Entry& entry) const {
  return std::min(entry.request.bytes,
                  std::max(memory_.get_scheduled_budget(), entry.request.first_message_bytes));
}

void AdmissionQueue::add_admission(const Admission& admission, std::vector<Admission>& admissions) {
  memory_.get_pools().add_bytes(admission.request.transfer_class, admission.request.bytes);
  admissions.push_back(admission);
  remove_request(admission.index);
  positions_[admission.index].admission_number = last_number_;
}

void AdmissionQueue::admit_starved_requests(std::vector<Admission>& admissions) {
  const std::uint64_t starved_mask = memory_.get_starved_partitions();
  const auto is_starved = [&](std::size_t index) { return (starved_mask >> index & 1U) != 0; };
  std::size_t starved_count = 0;
  for (std::size_t index = 0; index < request_counts_.size(); ++index) {
    starved_count += is_starved(index) ? request_counts_[index] : 0;
  }
  if (starved_count == 0) {
    return;
  }
  std::vector<Entry> entries;
  for (const Queue& queue : queues_) {
    std::ranges::copy_if(queue, std::back_inserter(entries), [&](const Entry& entry) {
      return is_starved(entry.request.partition_index);
    });
  }
  std::ranges::sort(entries, {}, &Entry::number);
  for (const Entry& entry : entries) {
    if (!memory_.has_pool_room(entry.request)) {
      continue;
    }
    const std::uint64_t bytes = get_admitted_bytes(entry);
    if (!memory_.try_reserve_starved(bytes)) {
      return;
    }
    add_admission({entry.index, {bytes, entry.request.transfer_class}}, admissions);
  }
}

AdmissionQueue::Blockage AdmissionQueue::admit_requests(double link_rate,
                                                        std::vector<Admission>& admissions) {
  recovery_.update_state(memory_.get_update_time(), accounts_);
  memory_.set_mean_backlog(recovery_.get_mean_backlog());
  // Not before the revoked transfers have finished, so that none is revoked twice.
  if (queues_[TransferClass::slow].empty() &&
      memory_.get_pools().get_bytes(TransferClass::slow) == 0) {
    memory_.set_slow_pool_contended(false);
  }
  Blockage blockage;
  while (const Entry* oldest = find_oldest_request(blockage)) {
    // The choice scans the queues, so it is made only when an admission is likely.
    const Choice choice = memory_.has_scheduled_room(get_admitted_bytes(*oldest))
                              ? choose_request(*oldest, link_rate)
                              : Choice{oldest};
    const Admission admission{
        choice.entry->index,
        {get_admitted_bytes(*choice.entry), choice.entry->request.transfer_class}};
    if (!memory_.try_reserve_scheduled(admission.request.bytes)) {
      blockage.is_memory_full = true;
      blockage.is_memory_exhausted = memory_.is_exhausted_for(admission.request.bytes);
      if (memory_.is_excluded_by_slow_pool(admission.request)) {
        memory_.set_slow_pool_contended(true);
      }
      admit_starved_requests(admissions);
      return blockage;
    }
    virtual_time_ = std::max(virtual_time_, oldest->finish_time);
    add_admission(admission, admissions);
    // The bound keeps an earlier mix from deciding a later one.
    excess_seconds_ =
        std::clamp(excess_seconds_ + choice.excess_seconds, -to_seconds(kMaxFastTransferTime),
                   to_seconds(kMaxMediumTransferTime));
  }
  if (std::ranges::all_of(queues_, &Queue::empty)) {
    excess_seconds_ = 0;
  }
  return blockage;
}

}  // namespace pullwire
