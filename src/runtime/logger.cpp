#include "runtime/logger.hpp"

#include <fmt/core.h>

namespace pullwire {
namespace {

LogLevel select_level(const Event& event) {
  if (event.kind == EventKind::disconnected && event.error &&
      event.error->code == ErrorCode::closed) {
    return LogLevel::info;
  }
  switch (event.kind) {
    case EventKind::writable:
    case EventKind::stored:
      return LogLevel::debug;
    case EventKind::connected:
    case EventKind::failed_over:
    case EventKind::storage_recovered:
      return LogLevel::info;
    case EventKind::disconnected:
    case EventKind::connect_failed:
    case EventKind::outbox_behind:
    case EventKind::delivery_failing:
    case EventKind::ingress_rule_missing:
      return LogLevel::warning;
    case EventKind::storage_failed:
    case EventKind::storage_damaged:
    case EventKind::receipts_lost:
      break;
  }
  return LogLevel::error;
}

}  // namespace

void Logger::write_line(LogLevel level, std::string_view text) const {
  if (!callback_) {
    return;
  }
  std::string line;
  for (const char character : text) {
    if (character >= ' ' && character <= '~') {
      line += character;
    } else {
      line += fmt::format("\\x{:02x}", static_cast<unsigned char>(character));
    }
  }
  callback_(level, line);
}

void Logger::write_event(const Event& event) const {
  if (!callback_) {
    return;
  }
  std::string text(to_string(event.kind));
  if (!event.peer_name.empty()) {
    text += fmt::format(" peer={}", event.peer_name);
  }
  if (!event.receiver_name.empty() && event.receiver_name != event.peer_name) {
    text += fmt::format(" receiver={}", event.receiver_name);
  }
  for (const StreamRange& range : event.ranges) {
    text += fmt::format(" range={}:[{},{})", to_string(range.stream_id), range.sequences.begin,
                        range.sequences.end);
  }
  for (const SettledTags& tags : event.settled_tags) {
    if (tags.through_tag) {
      text += fmt::format(" through_tag={}:{}", to_string(tags.stream_id), *tags.through_tag);
    }
  }
  if (event.error) {
    text += fmt::format(" error={}: {}", to_string(event.error->code), event.error->message);
  }
  write_line(select_level(event), text);
}

}  // namespace pullwire
