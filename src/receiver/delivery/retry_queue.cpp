#include "receiver/delivery/retry_queue.hpp"

#include <algorithm>

namespace pullwire {

Instant RetryQueue::find_latest_time(const DeliverySource& source) const {
  const auto found = keys_by_source_.find(&source);
  return found == keys_by_source_.end() ? Instant::min() : found->second.rbegin()->first;
}

void RetryQueue::push_delivery(std::unique_ptr<Delivery> delivery, Instant time) {
  const Key key{time, insertion_count_++};
  keys_by_source_[delivery->source.get()].insert(key);
  entries_.emplace(key, std::move(delivery));
}

std::unique_ptr<Delivery> RetryQueue::take_entry(Entries::iterator entry) {
  const auto source_keys = keys_by_source_.find(entry->second->source.get());
  source_keys->second.erase(entry->first);
  if (source_keys->second.empty()) {
    keys_by_source_.erase(source_keys);
  }
  return std::move(entries_.extract(entry).mapped());
}

void RetryQueue::take_selected(const DeliveryFilter& is_selected, DeliveryList& taken) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; is_selected(*entry->second)) {
      taken.push_back(take_entry(entry));
    }
  }
}

void RetryQueue::take_selected(const SourceSet& sources, const DeliveryFilter& is_selected,
                               DeliveryList& taken) {
  std::vector<Key> keys;
  for (const DeliverySource* source : sources) {
    if (const auto found = keys_by_source_.find(source); found != keys_by_source_.end()) {
      keys.insert(keys.end(), found->second.begin(), found->second.end());
    }
  }
  std::ranges::sort(keys);
  for (const Key& key : keys) {
    if (const auto entry = entries_.find(key); is_selected(*entry->second)) {
      taken.push_back(take_entry(entry));
    }
  }
}

}  // namespace pullwire
