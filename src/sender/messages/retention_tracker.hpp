// The sender's view of the finished messages that its outbox retains.
#pragma once

#include "base/time.hpp"
#include "pullwire/statistics.hpp"
#include "store/outbox/outbox_store.hpp"

namespace pullwire {

/// Tells the outbox which connections may evict, and keeps the summaries that it returns.
class RetentionTracker {
 public:
  /// See Outbox::retention.
  explicit RetentionTracker(Duration retention = {}) : retention_(retention) {}

  bool is_enabled() const { return retention_ > 0s; }
  /// A connection may evict only while it is attached: during an outage, a failover may yet need
  /// any retained message.
  void set_eviction_permit(const std::string& connection_name, bool is_attached);

  const RetentionSummary& get_summary(const std::string& connection_name) const;
  bool has_messages() const { return retaining_count_ != 0; }
  /// Sets the fields about retained and reopened messages. `current_time` is a retention time.
  void add_statistics(const std::string& connection_name, std::uint64_t current_time,
                      ConnectionStatistics& statistics) const;

  // For the OutboxScheduler.
  void set_summary(const std::string& connection_name, const RetentionSummary& summary);
  /// Returns when the outbox needs an update although no other request is due.
  Instant get_update_time() const;
  /// Returns nothing without a retention. `current_time` is the retention time of `now`.
  std::optional<RetentionUpdate> make_update(Instant now, std::uint64_t current_time);
  /// Later updates repeat the permits until a request with them has succeeded.
  void confirm_update(const RetentionUpdate& update);

 private:
  struct Connection {
    RetentionSummary summary;
    bool may_evict = false;
  };

  Duration retention_;
  /// By name.
  std::map<std::string, Connection> connections_;
  std::map<std::string, bool> unconfirmed_permits_;
  /// How many connections have retained messages.
  std::size_t retaining_count_ = 0;
  /// When an update is due if the outbox has retained messages. kNever before the first one.
  Instant next_update_time_ = kNever;
  /// Whether a connection has got a permit that it needs since the latest update.
  bool is_update_due_ = false;
  /// Nothing is evicted by age before this.
  Instant age_eviction_time_;
};

}  // namespace pullwire
