// What a sender reports of its outbox, and its one encoding for the wire and the store.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace pullwire {

/// A sender makes a report this often, and sends it at once if it has changed.
inline constexpr Duration kGatewayReportInterval = 10s;
/// It repeats an unchanged report this often, in a keep-alive.
inline constexpr Duration kIdleGatewayReportInterval = 30s;
/// The bound on an encoded report.
inline constexpr std::size_t kMaxGatewayReportSize = 256;

/// Covers the connections of one outbox that use one receipt store. A reader skips the fields that
/// it does not know, so a new one needs only a new parameter type.
struct GatewayReport {
  std::uint64_t pending_message_count = 0;
  std::uint64_t pending_byte_count = 0;
  /// Of the oldest pending message, when the report was made. Whole milliseconds on the wire.
  Duration oldest_age{};
  std::optional<std::uint64_t> last_stored_tag;
  /// Up to 32 arbitrary bytes.
  std::string version;
  /// In seconds since 1970, or 0 if unknown.
  std::uint64_t certificate_expiry_time = 0;
  /// Whether the sender is closing.
  bool is_final = false;
  bool operator==(const GatewayReport&) const = default;
};

std::vector<std::byte> encode_gateway_report(const GatewayReport& report);
/// Returns nothing if `bytes` are malformed.
std::optional<GatewayReport> decode_gateway_report(std::span<const std::byte> bytes);

}  // namespace pullwire
