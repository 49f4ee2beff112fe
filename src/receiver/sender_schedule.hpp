// Which sender names the periodic tasks of a shard visit.
#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "receiver/sender_record.hpp"

namespace pullwire {

struct ShardContext;

/// A name whose sessions and ownerships have been idle for kIdleTime *sleeps*. Neither the shard's
/// checks nor the OwnershipWatcher visit it until it has a packet, an attach or a timeout, or until
/// something changes for all names. See journal/large-fleets.md.
class SenderSchedule {
 public:
  /// Exceeds every timer of a session or an ownership but their timeouts.
  static constexpr Duration kIdleTime = 20s;

  explicit SenderSchedule(ShardContext& context) : context_(context) {}

  /// Returns the names that are awake, in their order.
  std::vector<SenderRecord*> list_awake_senders() const;
  /// Call it before reading or changing the name's ownerships. Returns whether it was asleep.
  bool wake_sender(SenderRecord& sender) {
    if (!sender.wake_time) {
      return false;
    }
    end_sleep(sender);
    return true;
  }
  /// Wakes those whose timeouts are due by `time`. kNever wakes all.
  void wake_senders(Instant time);
  void add_sender(SenderRecord& sender) { awake_senders_.emplace(sender.name, &sender); }
  /// `sender` is awake.
  void remove_sender(const SenderRecord& sender) { awake_senders_.erase(sender.name); }
  /// Lets `sender`, which is awake and idle, sleep until `wake_time`.
  void begin_sleep(SenderRecord& sender, Instant wake_time);

  /// Until when the ownership checks cover the sleeping names. See DeliverySource::check_expiry.
  Instant get_check_expiry() const { return check_expiry_; }
  /// A check has found no contest, and has left no gap. Otherwise wake all names first.
  void set_check_expiry(Instant expiry) { check_expiry_ = expiry; }

 private:
  void end_sleep(SenderRecord& sender);

  ShardContext& context_;
  std::map<std::string_view, SenderRecord*> awake_senders_;
  std::map<std::pair<Instant, std::string_view>, SenderRecord*> sleeping_senders_;
  Instant check_expiry_ = Instant::min();
};

}  // namespace pullwire
