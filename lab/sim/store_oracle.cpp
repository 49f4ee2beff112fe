#include "lab/sim/store_oracle.hpp"

#include <algorithm>
#include <ranges>

#include "store/receipts/receipt_rows.hpp"

namespace pullwire::sim {
namespace {

/// As docs/limits.md states it.
constexpr std::ptrdiff_t kKeptRejectionCount = 128;

}  // namespace

void StoreOracle::record_rows(std::uint32_t receiver, std::span<const StoredRow> rows,
                              bool is_whole_store) {
  std::map<StreamId, VerdictSets> streams;
  if (is_whole_store) {
    owner_tokens_.clear();
    decided_sequences_.erase(receiver);
    for (const StreamId& id : std::views::keys(streams_)) {
      streams[id] = {};
    }
  }
  for (const StoredRow& row : rows) {
    const auto kind = static_cast<RowKind>(row.key.front());
    if (kind == RowKind::reply_page && !row.value.empty()) {
      record_replies(get_key_stream_id(row.key.substr(0, 1 + sizeof(StreamId))),
                     std::get<ReplyPageRow>(decode_row(row.key, row).value()));
    }
    if (kind != RowKind::connection && kind != RowKind::stream) {
      continue;
    }
    const RowContent content = decode_row(row.key, row).value_or(RowContent());
    if (const auto* connection = std::get_if<ConnectionRow>(&content)) {
      owner_tokens_[row.key] = connection->ownership.owner_token;
      if (has_second_store_) {
        receivers_by_token_.try_emplace(connection->ownership.owner_token, receiver);
      }
    } else if (const auto* stream = std::get_if<StreamRow>(&content)) {
      record_replies(get_key_stream_id(row.key), stream->replies.recent);
      VerdictSets& sets = streams[get_key_stream_id(row.key)];
      sets = {};
      for (const OutcomeRun& run : stream->receipts.runs) {
        sets.at(static_cast<std::size_t>(run.verdict)).insert(run.sequences);
        if (has_second_store_ && run.verdict != Verdict::forgotten) {
          decided_sequences_[receiver][get_key_stream_id(row.key)].insert(run.sequences);
        }
      }
    } else {
      environment_.report_violation("P5: a connection row or a stream row is damaged or deleted");
    }
  }
  for (auto& [id, sets] : streams) {
    update_stream(id, std::move(sets));
  }
  if (is_whole_store && std::exchange(is_rollback_due_, has_second_store_)) {
    rollback_time_ = environment_.get_elapsed();
  }
}

void StoreOracle::record_replies(const StreamId& stream_id, const ReplyPageRow& page) {
  for (const auto& [sequence, bytes] : page.replies) {
    // A message that a revert has moved to a new stream has no entry.
    if (const auto tag = log_.tags.find({stream_id, sequence}); tag != log_.tags.end()) {
      log_.messages[tag->second].stored_replies.insert(bytes);
    }
  }
}

void StoreOracle::record_rollback() {
  is_rollback_due_ = true;
}

bool StoreOracle::is_receipt_lost(const MessageHistory& message, Outcome outcome) const {
  const auto has_verdict = [&](const auto& streams) {
    const auto stream = streams.find(message.id.stream_id);
    return stream != streams.end() && stream->second.contains(message.id.sequence);
  };
  return has_second_store_
             ? outcome != Outcome::unknown && !message.stored_verdicts.empty() &&
                   std::ranges::none_of(std::views::values(decided_sequences_), has_verdict)
             : message.is_receipt_lost;
}

std::optional<Verdict> StoreOracle::find_verdict(const MessageId& id) const {
  const auto stream = streams_.find(id.stream_id);
  for (std::size_t index = 0; stream != streams_.end() && index < stream->second.size(); ++index) {
    if (stream->second[index].contains(id.sequence)) {
      return static_cast<Verdict>(index);
    }
  }
  return std::nullopt;
}

bool StoreOracle::is_forgotten_after_move(const MessageId& id) const {
  return std::ranges::any_of(std::views::keys(streams_), [&](const StreamId& stream_id) {
    return have_same_origin(stream_id, id.stream_id) &&
           find_verdict({stream_id, id.sequence}) == Verdict::forgotten;
  });
}

bool StoreOracle::are_of_two_stores(const UniqueId& owner_token,
                                    const UniqueId& other_token) const {
  return has_second_store_ &&
         receivers_by_token_.at(owner_token) != receivers_by_token_.at(other_token);
}

bool StoreOracle::is_current_token(const UniqueId& owner_token) const {
  return !has_second_store_ &&
         std::ranges::count(std::views::values(owner_tokens_), owner_token) != 0;
}

void StoreOracle::update_stream(const StreamId& stream_id, VerdictSets sets) {
  std::map<Tag, std::optional<Verdict>> changes;
  VerdictSets& previous = streams_[stream_id];
  for (std::size_t index = 0; index < sets.size(); ++index) {
    for (const Interval& range : previous[index].subtract(sets[index])) {
      for (const Tag tag : log_.list_tags({stream_id, range})) {
        changes.try_emplace(tag);
      }
    }
    for (const Interval& range : sets[index].subtract(previous[index])) {
      for (const Tag tag : log_.list_tags({stream_id, range})) {
        changes[tag] = static_cast<Verdict>(index);
      }
    }
  }
  if (is_rollback_due_) {
    // A backup from before a loss has a trimmed verdict again, and so lacks nothing.
    for (const Interval& range : sets[static_cast<std::size_t>(Verdict::forgotten)]) {
      for (const Tag tag : log_.list_tags({stream_id, range})) {
        log_.messages[tag].is_receipt_lost &= !log_.messages[tag].was_verdict_trimmed;
      }
    }
  }
  previous = std::move(sets);
  // Later messages first, because their rejections let an earlier verdict be forgotten.
  for (const auto& [tag, verdict] : std::views::reverse(changes)) {
    if (aggregators_.contains(log_.messages[tag].aggregator) &&
        !log_.reverted_senders.contains(log_.messages[tag].sender)) {
      change_verdict(tag, verdict);
    }
  }
}

void StoreOracle::change_verdict(Tag tag, std::optional<Verdict> verdict) {
  MessageHistory& message = log_.messages[tag];
  environment_.trace("the store has verdict {} for tag {}",
                     verdict ? static_cast<int>(*verdict) : -1, tag);
  if (is_rollback_due_) {
    message.was_receipt_lost |= message.stored_verdict.has_value();
    message.is_receipt_lost = !verdict;
  } else if (const char* problem = find_invalid_change(message, verdict)) {
    environment_.report_violation(fmt::format("{} (tag {})", problem, tag));
  }
  message.was_effect_restored =
      is_rollback_due_ && message.stored_verdict && verdict == Verdict::consumed;
  message.was_verdict_trimmed |=
      !is_rollback_due_ && message.stored_verdict && verdict == Verdict::forgotten;
  message.stored_verdict = verdict;
  // A cancellation may give `forgotten` again, which a second store's rows then do not change.
  const bool is_loss_mark = verdict == Verdict::forgotten &&
                            !message.is_withdrawn(environment_.get_elapsed()) &&
                            !message.is_refusable();
  message.is_receipt_lost &= !verdict || is_loss_mark;
  message.was_receipt_lost |= has_second_store_ && verdict == Verdict::forgotten && !is_loss_mark;
  message.stored_time = environment_.get_elapsed();
  if (verdict.value_or(Verdict::forgotten) < Verdict::forgotten && !message.first_settled_time) {
    message.first_settled_time = message.stored_time;
  }
  if (verdict) {
    message.stored_verdicts.insert(*verdict);
  }
}

const char* StoreOracle::find_invalid_change(const MessageHistory& message,
                                             std::optional<Verdict> verdict) const {
  if (!verdict) {
    return "P5: the store lost a receipt without a rollback";
  }
  if (!message.stored_verdict && verdict >= Verdict::forgotten &&
      message.is_withdrawn(environment_.get_elapsed())) {
    return nullptr;
  }
  if (!message.stored_verdict && message.is_refusable() &&
      (verdict == Verdict::rejected || verdict == Verdict::forgotten)) {
    return nullptr;
  }
  if (verdict != Verdict::forgotten) {
    if (message.stored_verdict) {
      return "P1: a stored verdict was replaced";
    }
    const bool is_given = message.given_verdicts.contains(*verdict) ||
                          (verdict == Verdict::rejected && is_over_delivery_limit(message));
    return is_given ? nullptr : "P1: the store has a verdict that no application gave";
  }
  if (!message.stored_verdict && message.was_receipt_lost) {
    return nullptr;
  }
  const auto is_rejected = [&](Tag other) {
    return log_.messages[other].stored_verdicts.contains(Verdict::rejected) ||
           log_.messages[other].stored_verdict >= Verdict::forgotten;
  };
  const std::vector<Tag> later_tags =
      log_.list_tags({message.id.stream_id, {message.id.sequence, UINT64_MAX}});
  return message.outcome && std::ranges::count_if(later_tags, is_rejected) > kKeptRejectionCount
             ? nullptr
             : "P2: a verdict was forgotten without a loss or 128 later rejections";
}

}  // namespace pullwire::sim
