// The operator's view of a shared receipt store: the members of its groups, and its senders.
// Each function is thread-safe, may block, and may run while receivers use the store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "pullwire/audit.hpp"
#include "pullwire/members.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire {

/// A listed member, and what it has last reported.
struct MemberStatus {
  std::string group_name;
  GroupMember member;
  /// A running member reports within about a second of a change, and otherwise every 10 s.
  /// Empty if it has never reported.
  std::optional<SystemTime> report_time;
  /// The connections and lanes that were attached to it at `report_time`, over all receivers with
  /// its certificate. Those of a killed receiver count for up to 40 s after another has started.
  std::uint64_t connection_count = 0;

  /// Whether it is draining and has reported that it carries nothing, so that it can be stopped.
  bool is_drained() const { return member.weight == 0 && report_time && connection_count == 0; }
};

/// Returns the members of all groups, ascending by group name and member name.
PULLWIRE_API Result<std::vector<MemberStatus>> list_group_members(ReceiptStore& store);

/// Adds `member` to the list of `group_name`, which is the senders' `GroupOptions::name`, or sets
/// the weight and the addresses of a listed one. Without addresses, a listed member keeps its own.
/// The member never replaces addresses that this call has set.
PULLWIRE_API Status add_group_member(ReceiptStore& store, const std::string& group_name,
                                     const GroupMember& member);
/// Sets the weight of a listed member to 0, so that its lanes move to the other members.
PULLWIRE_API Status drain_group_member(ReceiptStore& store, const std::string& group_name,
                                       const std::string& member_name);
/// Removes a listed member. If it has `ReceiverOptions::member`, it joins again at its next start.
PULLWIRE_API Status remove_group_member(ReceiptStore& store, const std::string& group_name,
                                        const std::string& member_name);

/// The latest report of one outbox of a sender. It covers all connections, lanes and priorities of
/// that outbox that use this store. Only `sender_name` is verified; the rest is the sender's claim.
struct GatewayStatus {
  std::string sender_name;
  /// Arbitrary bytes. Starts with '@' if the application gave the outbox no name.
  std::string outbox_name;
  /// The receiver that stored the report.
  std::string receiver_name;
  /// False once the sender has closed, or has not reported for 150 s.
  bool online = false;
  /// When the sender made the report, by the receiver's clock. An idle one reports every 30 s.
  SystemTime last_contact_time;
  /// How far behind the gateway is, or may be. For an online one, the age of its oldest pending
  /// message. For an offline one, the time since that message or else since the last contact.
  Duration lag{};
  std::uint64_t pending_messages = 0;
  std::uint64_t pending_bytes = 0;
  /// By the receiver's clock. Empty if no message is pending.
  std::optional<SystemTime> oldest_acceptance_time;
  /// The highest last tag that the connections have stored, of either priority.
  std::optional<std::uint64_t> last_stored_tag;
  /// Of the sender's library. Arbitrary bytes.
  std::string version;
  /// The first expiry in the sender's certificate chain.
  std::optional<SystemTime> certificate_expiry_time;
};

/// Returns every outbox that has reported to a receiver of `store`, descending by `lag`.
PULLWIRE_API Result<std::vector<GatewayStatus>> list_gateways(ReceiptStore& store);

/// Deletes the reports of a sender, or only that of `outbox_name`, and returns their number. It
/// keeps the receipts. A sender that still runs is listed again after its next report.
PULLWIRE_API Result<std::uint64_t> forget_gateway(
    ReceiptStore& store, const std::string& sender_name,
    const std::optional<std::string>& outbox_name = std::nullopt);

}  // namespace pullwire
