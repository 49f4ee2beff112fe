// Released messages in the order of a time, with an index by their source.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "receiver/delivery/delivery.hpp"

namespace pullwire {

using SourceSet = std::set<const DeliverySource*>;
using DeliveryFilter = std::function<bool(const Delivery&)>;

/// Messages with equal times keep the order of insertion. The cost of an operation on some sources
/// does not grow with the messages of the others, except logarithmically. Not thread-safe.
class RetryQueue {
 public:
  /// The time, and the index of the insertion.
  using Key = std::pair<Instant, std::uint64_t>;
  using Entries = std::map<Key, std::unique_ptr<Delivery>>;

  bool empty() const { return entries_.empty(); }
  const Entries& get_entries() const { return entries_; }
  /// Returns kNever if the queue is empty.
  Instant get_earliest_time() const { return empty() ? kNever : entries_.begin()->first.first; }
  /// Returns `Instant::min()` if `source` has no message.
  Instant find_latest_time(const DeliverySource& source) const;

  void push_delivery(std::unique_ptr<Delivery> delivery, Instant time = {});
  /// These two require a message.
  const Delivery& get_first() const { return *entries_.begin()->second; }
  std::unique_ptr<Delivery> pop_first() { return take_entry(entries_.begin()); }
  /// Appends the messages that `is_selected` to `taken`, in order.
  void take_selected(const DeliveryFilter& is_selected, DeliveryList& taken);
  /// The same, but visits only the messages of `sources`.
  void take_selected(const SourceSet& sources, const DeliveryFilter& is_selected,
                     DeliveryList& taken);

 private:
  std::unique_ptr<Delivery> take_entry(Entries::iterator entry);

  Entries entries_;
  /// Has no empty set.
  std::map<const DeliverySource*, std::set<Key>> keys_by_source_;
  std::uint64_t insertion_count_ = 0;
};

}  // namespace pullwire
