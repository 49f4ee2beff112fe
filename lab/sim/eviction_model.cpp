#include "lab/sim/eviction_model.hpp"

namespace pullwire::sim {
namespace {

/// An outbox evicts whole files, of a sixteenth of the share or of about this size.
constexpr std::uint64_t kEvictionUnit = 64_KiB;
/// The records of a retained message, with its reply or its rejection reason.
constexpr std::uint64_t kMaxOutcomeSize = kMaxReplySize + 512;

}  // namespace

void EvictionModel::record_start(std::uint32_t sender, RetentionSettings settings) {
  for (const auto& [tag, time] : commit_times_) {
    if (settings.retention == 0s && settings.senders.contains(log_.messages[tag].sender)) {
      unretained_tags_.insert(tag);
    }
  }
  // A clone starts with what the running original has evicted.
  for (const std::uint32_t other : settings.senders) {
    mark_attached_flows(senders_[other]);
  }
  senders_[sender].settings = std::move(settings);
}

void EvictionModel::record_stop(std::uint32_t sender) {
  Sender& state = senders_[sender];
  mark_attached_flows(state);
  state.attached_flows.clear();
  state.has_accepted_attach = false;
}

void EvictionModel::mark_attached_flows(const Sender& sender) {
  for (std::uint32_t flow = 0; flow < sender.settings.flow_count; ++flow) {
    if (sender.attached_flows.contains(flow) || sender.has_accepted_attach) {
      mark_evictable_messages(sender, flow);
    }
  }
}

void EvictionModel::revert_sender(std::uint32_t sender, const EvictionModel& snapshot) {
  record_stop(sender);
  const Sender& reverted = snapshot.senders_[sender];
  senders_[sender].settings = reverted.settings;
  senders_[sender].attached_flows = reverted.attached_flows;
}

void EvictionModel::record_outcome(std::uint32_t sender, Tag tag) {
  const Sender& state = senders_[sender];
  const auto commit = commit_times_.find(tag);
  if (state.settings.retention == 0s) {
    unretained_tags_.insert(tag);
  } else if (commit != commit_times_.end() && state.was_disk_full_since(commit->second)) {
    // A full disk takes an outcome without its message, even if the connection is not attached.
    causes_.try_emplace(tag, "full_disk");
  }
}

void EvictionModel::record_event(std::uint32_t sender, std::uint32_t flow, const Event& event) {
  Sender& state = senders_[sender];
  const EventKind kind = event.kind;
  // An attach that ends before its `connected` counts as failed.
  if (kind == EventKind::connect_failed && state.has_accepted_attach &&
      (event.error->code == ErrorCode::fenced || event.error->code == ErrorCode::closed)) {
    mark_evictable_messages(state, flow);
  }
  const bool is_attach = kind == EventKind::connected || kind == EventKind::failed_over;
  if ((is_attach || kind == EventKind::disconnected) && state.attached_flows.erase(flow) != 0) {
    mark_evictable_messages(state, flow);
  }
  if (is_attach) {
    state.attached_flows.insert(flow);
  }
}

void EvictionModel::record_accepted_attach(std::uint32_t sender) {
  senders_[sender].has_accepted_attach = true;
  mark_messages_on_full_disk(senders_[sender]);
}

void EvictionModel::begin_full_disk(std::uint32_t sender) {
  ++senders_[sender].full_disk_count;
  mark_messages_on_full_disk(senders_[sender]);
}

void EvictionModel::mark_messages_on_full_disk(const Sender& sender) {
  if (sender.full_disk_count == 0 || !sender.has_accepted_attach) {
    return;
  }
  for (const auto& [tag, time] : commit_times_) {
    if (sender.settings.senders.contains(log_.messages[tag].sender)) {
      causes_.try_emplace(tag, "full_disk");
    }
  }
}

void EvictionModel::end_full_disk(std::uint32_t sender) {
  --senders_[sender].full_disk_count;
  senders_[sender].full_disk_time = environment_.get_elapsed();
}

void EvictionModel::mark_evictable_messages(const Sender& sender, std::uint32_t flow) {
  const RetentionSettings& settings = sender.settings;
  const auto is_in_flow = [&](const MessageHistory& message) {
    return message.aggregator == flow && settings.senders.contains(message.sender);
  };
  std::uint64_t total_bytes = 0;
  for (const MessageHistory& message : log_.messages) {
    total_bytes += is_in_flow(message) ? message.size + kMaxOutcomeSize : 0;
  }
  const std::uint64_t share = settings.max_outbox_size / 4 / settings.flow_count;
  std::uint64_t later_bytes = 0;
  for (Tag tag = log_.messages.size(); tag-- > 0;) {
    const MessageHistory& message = log_.messages[tag];
    if (!is_in_flow(message)) {
      continue;
    }
    later_bytes += message.size + kMaxOutcomeSize;
    const auto commit = commit_times_.find(tag);
    if (commit == commit_times_.end()) {
      continue;
    }
    // Earlier messages can finish after this one if it is unordered, or in a replay.
    const bool is_in_order = message.is_ordered && !has_failover_;
    if (environment_.get_elapsed() - commit->second >= settings.retention) {
      causes_.try_emplace(tag, "age");
    } else if ((is_in_order ? later_bytes : total_bytes) + kEvictionUnit > share * 7 / 8) {
      causes_.try_emplace(tag, "size");
    } else if (sender.was_disk_full_since(commit->second)) {
      causes_.try_emplace(tag, "full_disk");
    }
  }
}

void EvictionModel::record_loss_report(std::uint32_t sender, Tag tag) {
  // An urgent lane has no `connected` of its own.
  if (log_.messages[tag].is_urgent && !may_lack(tag)) {
    mark_evictable_messages(senders_[sender], log_.messages[tag].aggregator);
  }
}

const char* EvictionModel::find_cause(Tag tag) const {
  if (was_unretained(tag)) {
    return "no_retention";
  }
  const auto cause = causes_.find(tag);
  return cause != causes_.end() ? cause->second : nullptr;
}

}  // namespace pullwire::sim
