// The configuration of a SenderCore, and the types that it shares with its parts.
#pragma once

#include <functional>
#include <vector>

#include "base/audit_sink.hpp"
#include "base/random.hpp"
#include "handshake/handshake.hpp"
#include "pullwire/sender.hpp"
#include "sender/messages/outbox_request.hpp"

namespace pullwire {

/// Less than a full packet waits until this long after the previous one, so that a stream of small
/// messages shares packets. A message after a pause does not wait.
inline constexpr Duration kCoalescingTime = 100us;

using WallClock = std::function<std::chrono::system_clock::time_point()>;

struct SenderConfig {
  std::uint64_t max_message_size = 4_MiB;
  /// Set for a durable outbox.
  std::optional<RecoveredOutbox> recovered_outbox;
  /// The name in the sender's certificate.
  std::string sender_name;
  /// What a durable outbox has stored. For an outbox in memory only `names.outbox_name` is read.
  OutboxIdentity outbox_identity;
  /// See SenderOptions::increasing_tags.
  bool has_increasing_tags = true;
  /// See SenderOptions::explicit_acknowledgement.
  bool has_explicit_acknowledgement = false;
  std::uint64_t max_outbox_size = Outbox().max_size;
  /// Optional.
  AuditSink* audit = nullptr;
  /// The clock of `SendOptions::expires_at`.
  WallClock read_wall_clock = [] { return std::chrono::system_clock::time_point(); };
  /// Both clocks at one moment, at or before the construction.
  Instant start_time;
  std::chrono::system_clock::time_point start_wall_time;
  /// Returns `HealthStatistics::certificate_expiry_time`.
  std::function<std::int64_t()> read_certificate_expiry = [] { return 0; };
};

struct UplinkConfig {
  bool is_backup = false;
  /// If set, it replaces `is_backup` for IPv6 destinations.
  std::optional<bool> is_ipv6_backup;
  bool supports_ipv4 = true;
  bool supports_ipv6 = true;
  /// Returns PathStatistics::uplink for a destination, or nothing if the uplink does not serve it.
  std::function<std::optional<std::string>(const Address&)> find_name = [](const Address&) {
    return std::optional(std::string());
  };
  /// Describes the TCP connection to a destination. Set for all uplinks, or else for none.
  std::function<SendState(const Address&)> get_tcp_state;

  bool supports_address(const Address& destination) const {
    return (destination.is_ipv4() ? supports_ipv4 : supports_ipv6) && find_name(destination);
  }
  bool is_backup_for(const Address& destination) const {
    return destination.is_ipv4() ? is_backup : is_ipv6_backup.value_or(is_backup);
  }
};

struct ResolvedReceiver {
  std::string name;
  /// May be empty until `set_addresses`.
  std::vector<Address> addresses;
  /// What the addresses are resolved from. Connections share a session to equal receivers.
  std::vector<std::string> address_texts;
  bool operator==(const ResolvedReceiver&) const = default;
};

/// Turns the address texts of receivers into addresses. No method blocks or calls the core.
class AddressResolver {
 public:
  /// Checks the syntax. The result has the numeric addresses only.
  virtual Result<ResolvedReceiver> parse_receiver(const ReceiverAddress& receiver) const = 0;
  /// Starts a lookup of its host names, which ends in `SenderCore::set_addresses`.
  virtual void request_addresses(const ResolvedReceiver& receiver) = 0;
  /// Ends its lookups.
  virtual void forget_receiver(const ResolvedReceiver& receiver) = 0;

 protected:
  ~AddressResolver() = default;
};

inline constexpr std::size_t kMaxStandbyCount = 8;
inline constexpr std::uint32_t kMaxLaneCount = 32;

struct ConnectionConfig {
  const std::string& get_name() const { return name.empty() ? receivers.at(0).name : name; }

  /// The primary, then the standbys.
  std::vector<ResolvedReceiver> receivers;
  std::uint64_t send_buffer = 16_MiB;
  /// See ConnectOptions::diagnostic.
  bool is_diagnostic = false;
  /// True for a connection that its group no longer has, such as that of a removed member. It takes
  /// no new messages, and in a group without lanes it stays at any receiver that works.
  bool is_removed = false;
  /// Empty means the name of the primary.
  std::string name;
};

struct GroupConfig {
  std::string name;
  /// Not empty. With lanes they are the seeds.
  std::vector<ResolvedReceiver> members;
  std::uint64_t send_buffer = 16_MiB;
  /// See GroupOptions::lane_count.
  std::uint32_t lane_count = 0;
};

struct SendProgress {
  /// The sequence of the next message to be accepted.
  std::uint64_t next_sequence = 0;
  /// Every message below this is stored.
  std::uint64_t stored_sequence = 0;
  /// Every message below this has a reported outcome.
  std::uint64_t completed_sequence = 0;
};

}  // namespace pullwire
