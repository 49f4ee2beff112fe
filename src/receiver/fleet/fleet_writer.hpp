// Writes the reports of one shard's senders, and the shard's own load, to a shared store.
#pragma once

#include <deque>
#include <functional>

#include "receiver/fleet/member_list_cache.hpp"
#include "receiver/store_request.hpp"
#include "store/fleet/fleet_reports.hpp"

namespace pullwire {

struct FleetConfig {
  std::string receiver_name;
  /// The same for all shards of the receiver.
  WallTime start_time;
  std::uint32_t shard_index = 0;
  /// Whether the receiver has joined a group. Otherwise it reports its load only while a member
  /// list that it has read names it.
  bool has_joined = false;
  std::function<WallTime()> read_wall_clock;
};

/// Starts at most one transaction per second, with a bounded number of rows. A report that waits
/// is replaced by the next of its outbox. A failed write is repeated, and raises no event.
class FleetWriter {
 public:
  FleetWriter(FleetConfig config, const MemberListCache& member_lists)
      : config_(std::move(config)), member_lists_(member_lists) {}

  /// Takes a report that the outbox of `key` has made `age` ago.
  void add_report(const ConnectionKey& key, bool has_durable_outbox, GatewayReport report,
                  Duration age);
  /// `connection_count` is the number of connections that are attached to the shard.
  std::unique_ptr<StoreRequest> take_request(Instant now, std::uint64_t connection_count);

  /// Makes one last write due at once, with a load of 0. Further calls have no effect.
  void begin_close();
  /// Whether that write has ended, or the store fails.
  bool is_closed() const { return has_failed_ || (!is_request_in_flight_ && !is_last_write_due_); }

 private:
  using OutboxKey = std::pair<std::string, std::string>;

  void queue_update(GatewayUpdate update, bool replaces_queued);
  std::optional<MemberLoadRow> make_due_load(Instant now, std::uint64_t connection_count) const;
  void finish_request(Instant start_time, const FleetOperation& operation, bool has_succeeded);

  const FleetConfig config_;
  const MemberListCache& member_lists_;
  std::map<OutboxKey, GatewayRow> queued_rows_;
  /// The keys of `queued_rows_`, in the order of their arrival.
  std::deque<OutboxKey> queue_;
  Instant request_time_ = Instant::min();
  /// What the store has, and when it is written again.
  std::uint64_t stored_connection_count_ = 0;
  Instant load_repeat_time_ = Instant::min();
  bool is_request_in_flight_ = false;
  bool has_failed_ = false;
  bool is_closing_ = false;
  bool is_last_write_due_ = false;
};

}  // namespace pullwire
