// Stores what senders report of their outboxes, and what a member reports of its own load.
#pragma once

#include "pullwire/fleet.hpp"
#include "store/receipts/receipt_rows.hpp"

namespace pullwire {

/// A sender that has not reported for this long is offline. Four reports in a row may be lost.
inline constexpr Duration kGatewayOfflineTime = 5 * kIdleGatewayReportInterval;
/// The oldest report of a sender name is deleted when one more outbox reports.
inline constexpr std::size_t kMaxReportedOutboxCount = 64;

struct GatewayUpdate {
  std::string sender_name;
  std::string outbox_name;
  /// Its `first_contact_time` is ignored.
  GatewayRow row;
};

struct FleetOperation {
  /// The writer's clock.
  WallTime time;
  /// Each outbox occurs once.
  std::vector<GatewayUpdate> gateways;
  std::string receiver_name;
  std::uint32_t shard_index = 0;
  std::optional<MemberLoadRow> load;
};

/// Takes one operation, and locks no row that an attach or a receipt needs.
Result<std::monostate> write_fleet_reports(ReceiptStore& store,
                                           std::span<const FleetOperation> operations);

/// As `list_gateways`, at the time `now`.
Result<std::vector<GatewayStatus>> read_gateways(ReceiptStore& store, WallTime now);

}  // namespace pullwire
