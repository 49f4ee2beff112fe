// What the applications have seen of each message.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.hpp"
#include "pullwire/receipts.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::sim {

/// Unique within a world, and the message's index in `MessageLog::messages`.
using Tag = std::uint64_t;

/// One start of one receiver host.
struct ReceiverProcess {
  std::uint32_t host = 0;
  std::uint32_t incarnation = 0;
  auto operator<=>(const ReceiverProcess&) const = default;
};

struct SenderDescription {
  /// Several hosts have the same name when one runs on a clone of the other's disk.
  std::uint32_t name_index = 0;
  std::uint64_t send_buffer = 0;
  bool is_durable = false;
};

/// Times are since t=0.
struct MessageHistory {
  std::uint32_t sender = 0;
  std::uint32_t aggregator = 0;
  std::uint32_t size = 0;
  bool is_ordered = true;
  MessageId id;
  Duration accept_time{};
  /// The ordered message that the accepting process had before this one.
  std::optional<Tag> predecessor;

  std::uint32_t handed_count = 0;
  std::uint32_t flagged_count = 0;
  std::optional<Duration> first_handed_time;
  /// Since when a successor has been handed over without it.
  std::optional<Duration> skip_time;
  /// The processes that were handed the message and have not released it.
  std::set<ReceiverProcess> holders;
  std::optional<Verdict> verdict;
  std::optional<Duration> first_taken_time;

  /// The first outcome.
  std::optional<Outcome> outcome;
  std::optional<Duration> outcome_time;
};

struct MessageLog {
  std::vector<MessageHistory> messages;
  std::map<MessageId, Tag> tags;

  std::vector<Tag> list_tags(const StreamRange& range) const {
    std::vector<Tag> result;
    for (auto entry = tags.lower_bound({range.stream_id, range.sequences.begin});
         entry != tags.end() && entry->first < MessageId{range.stream_id, range.sequences.end};
         ++entry) {
      result.push_back(entry->second);
    }
    return result;
  }
};

}  // namespace pullwire::sim
