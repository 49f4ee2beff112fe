// Text forms of the public enumerations and identifiers.
#include <fmt/format.h>

#include "pullwire/statistics.hpp"

namespace pullwire {

std::string_view to_string(ErrorCode code) {
  static constexpr std::array kNames = {"invalid_argument", "would_block",     "message_too_large",
                                        "timeout",          "closed",          "network",
                                        "storage",          "corrupt_storage", "storage_locked",
                                        "authentication",   "unauthorized",    "version_mismatch",
                                        "limit_exceeded",   "superseded",      "fenced",
                                        "store_mismatch",   "protocol",        "store_unavailable"};
  return kNames.at(static_cast<std::size_t>(code) - 1);
}

std::string_view to_string(Outcome outcome) {
  static constexpr std::array kNames = {"delivered", "rejected", "not_delivered", "unknown"};
  return kNames.at(static_cast<std::size_t>(outcome));
}

std::string_view to_string(Cancellation cancellation) {
  static constexpr std::array kNames = {"none", "requested", "expired"};
  return kNames.at(static_cast<std::size_t>(cancellation));
}

std::string_view to_string(Priority priority) {
  static constexpr std::array kNames = {"normal", "high"};
  return kNames.at(static_cast<std::size_t>(priority));
}

std::string_view to_string(EventKind kind) {
  static constexpr std::array kNames = {
      "connected",     "disconnected",     "connect_failed",    "writable",
      "stored",        "storage_failed",   "storage_recovered", "receipts_lost",
      "outbox_behind", "delivery_failing", "storage_damaged",   "ingress_rule_missing",
      "failed_over"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string_view to_string(Limiter limiter) {
  static constexpr std::array kNames = {"none",   "application", "memory", "link_budget",
                                        "uplink", "no_path",     "storage"};
  return kNames.at(static_cast<std::size_t>(limiter));
}

std::string to_string(const UniqueId& id) {
  return fmt::format("{:02x}", fmt::join(id.bytes, ""));
}

}  // namespace pullwire
