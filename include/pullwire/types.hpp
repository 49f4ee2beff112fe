// Value types that both ends share.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "pullwire/result.hpp"

namespace pullwire {

using Duration = std::chrono::nanoseconds;
/// A timeout that never expires.
inline constexpr Duration kNoTimeout = Duration::max();

/// Sizes are in bytes and rates in bytes per second.
inline namespace literals {
constexpr std::uint64_t operator""_KiB(unsigned long long count) {
  return count << 10U;
}
constexpr std::uint64_t operator""_MiB(unsigned long long count) {
  return count << 20U;
}
constexpr std::uint64_t operator""_mbit(unsigned long long count) {
  return count * 125'000;
}
constexpr std::uint64_t operator""_gbit(unsigned long long count) {
  return count * 125'000'000;
}
}  // namespace literals

/// The largest value of `max_message_size`.
inline constexpr std::uint64_t kMessageSizeLimit = 1024_MiB;
/// A longer rejection reason is truncated to this many bytes.
inline constexpr std::size_t kMaxReasonSize = 256;
inline constexpr std::size_t kMaxReplySize = 1024;
/// Returns the error that a call which takes `reply` would return for it.
PULLWIRE_API Status validate_reply(std::string_view reply);

/// The rejection code of a message above the receiver's `max_message_size`.
inline constexpr std::uint32_t kRejectedTooLarge = UINT32_MAX;
/// The rejection code of a message that reached the receiver's `max_delivery_count`.
inline constexpr std::uint32_t kRejectedTooManyDeliveries = UINT32_MAX - 1;
/// The rejection code of a message with a `must_understand` header that its receiver does not know.
inline constexpr std::uint32_t kRejectedUnknownHeader = UINT32_MAX - 2;
/// The rejection code of a compressed message that does not expand to its stated size.
inline constexpr std::uint32_t kRejectedMalformed = UINT32_MAX - 3;

/// See SenderOptions::compression. The values are stored and must not change.
enum class Compression : std::uint8_t { none = 0, lz4 = 1, zstd = 2 };

/// The bounds on one message's headers, and on the bytes of their names and values together.
inline constexpr std::size_t kMaxHeaderCount = 16;
inline constexpr std::size_t kMaxHeadersSize = 1024;

struct Header {
  /// 1 to 64 of a-z, 0-9 and '-'. Unique within its message.
  std::string name;
  /// Printable ASCII.
  std::string value;
  /// If true, a receiver rejects the message unless `name` is among its `known_headers`.
  bool must_understand = false;
  bool operator==(const Header&) const = default;
};

/// A 128-bit identifier. It is random, except that bytes 8 to 11 of a StreamId are fixed.
struct UniqueId {
  std::array<std::uint8_t, 16> bytes{};
  auto operator<=>(const UniqueId&) const = default;
};
using StreamId = UniqueId;

/// Returns 32 lowercase hexadecimal digits.
PULLWIRE_API std::string to_string(const UniqueId& id);

/// Identifies a message among those of one sender name, across reconnects and restarts.
struct MessageId {
  StreamId stream_id;
  std::uint64_t sequence = 0;
  auto operator<=>(const MessageId&) const = default;
};

/// The sequence numbers `[begin, end)`.
struct SequenceRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  bool operator==(const SequenceRange&) const = default;
};

enum class Outcome : std::uint8_t {
  delivered,      ///< The receiving application took the message.
  rejected,       ///< The receiving application refused it, with a code and a reason.
  not_delivered,  ///< It took no effect and never will: safe to resubmit.
  unknown,        ///< The receiving application may or may not have taken it.
};

PULLWIRE_API std::string_view to_string(Outcome outcome);

/// Why the sender has withdrawn a message. The values are stored and must not change.
enum class Cancellation : std::uint8_t { none = 0, requested = 1, expired = 2 };

PULLWIRE_API std::string_view to_string(Cancellation cancellation);

/// See SendOptions::priority.
enum class Priority : std::uint8_t { normal, high };

PULLWIRE_API std::string_view to_string(Priority priority);

/// Immutable bytes that `owner` keeps alive.
struct SharedPayload {
  std::span<const std::byte> bytes;
  std::shared_ptr<const void> owner;
};

enum class LogLevel : std::uint8_t { debug, info, warning, error };
/// Called from any thread, possibly under a lock; must not block or call into the library.
/// Control characters in a peer's text are escaped.
using LogCallback = std::function<void(LogLevel, std::string_view)>;

enum class EventKind : std::uint8_t {
  connected,
  disconnected,       ///< `error` has the cause. The sender reconnects by itself.
  connect_failed,     ///< `error` has the cause. The sender keeps trying.
  writable,           ///< Sender: a message refused with `would_block` now fits.
  stored,             ///< Sender: the outbox has synced `ranges`.
  storage_failed,     ///< `error` has the cause. The write is retried until it succeeds.
  storage_recovered,  ///< A write succeeded after `storage_failed`.
  receipts_lost,      ///< The receipt store lacks `ranges`, which it had confirmed.
  outbox_behind,      ///< The outbox is older than the receipts, or empty; see `settled_tags`.
  delivery_failing,   ///< Receiver: the message in `ranges` keeps being released.
  storage_damaged,    ///< An outbox or a stored report is damaged. `ranges` cannot be sent.
  /// Receiver: unscheduled packets have displaced others, so `ingress_rule` is suspended.
  ingress_rule_missing,
  /// Sender: replaces `connected` when a Group's connection is served by another member.
  failed_over,
};

PULLWIRE_API std::string_view to_string(EventKind kind);

/// In `receipts_lost`, a `stream_id` of zeros means that any earlier message may be lost too.
struct StreamRange {
  StreamId stream_id;
  SequenceRange sequences;
};

/// The tags most recently settled in one stream: consumed or rejected, which it does not say.
struct SettledTags {
  StreamId stream_id;
  /// The tag of the last message that was settled together with all earlier ones. After a
  /// resubmission it is lower than earlier tags, so do not number new messages from it.
  std::optional<std::uint64_t> through_tag;
  /// Tags of messages settled after the first unsettled one, in send order.
  std::vector<std::uint64_t> later_tags;
};

struct Event {
  EventKind kind;
  /// The connection's name at a sender, and the sender's name at a receiver.
  std::string peer_name;
  std::optional<Error> error;
  std::vector<StreamRange> ranges;
  /// Oldest stream first.
  std::vector<SettledTags> settled_tags;
  /// Sender: the primary, standby or member that a `connected`, `failed_over`, `disconnected` or
  /// `connect_failed` concerns. `peer_name` is the connection's name.
  std::string receiver_name;
  /// The class of the messages that the event concerns. Each class has its own `writable`, and its
  /// own rollback reports, whose `settled_tags` say nothing about the other class.
  Priority priority = Priority::normal;
};

}  // namespace pullwire
