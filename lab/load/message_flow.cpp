#include "lab/load/message_flow.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/load/payload.hpp"

namespace pullwire::lab {
namespace {

/// Generating such a payload takes up to a millisecond, so several that are due close together
/// are generated ahead.
constexpr std::uint32_t kLargePayloadSize = 2_MiB;
constexpr std::size_t kMaxLargePayloadCount = 4;
/// How long after its scheduled end a pause may last.
constexpr Duration kPauseMargin = 100ms;

bool has_outcome(const SendRecord& record) {
  return record.outcome != RecordedOutcome::none;
}

}  // namespace

Result<MessageFlow> MessageFlow::open(const RunContext& context, std::uint32_t gateway,
                                      std::uint32_t aggregator, GatewayTotals& totals) {
  const auto messages = context.get_workload().generate_messages(gateway, aggregator);
  auto file = RecordFile<SendRecord>::open(
      context.get_record_path(fmt::format("sends-{}-{}", gateway, aggregator)), messages.size());
  if (!file) {
    return file.error();
  }
  const bool is_restart = !messages.empty() && (*file)[0].used;
  for (std::uint32_t index = 0; index < messages.size(); ++index) {
    if (SendRecord& record = (*file)[index]; !record.used) {
      record = SendRecord::create({gateway, aggregator, index}, messages[index].size,
                                  messages[index].due.count());
    }
  }
  MessageFlow flow(context, gateway, *std::move(file), totals);
  flow.is_restart_ = is_restart;
  return flow;
}

MessageFlow::MessageFlow(const RunContext& context, std::uint32_t gateway,
                         RecordFile<SendRecord> file, GatewayTotals& totals)
    : context_(&context),
      totals_(&totals),
      file_(std::move(file)),
      records_(file_.get_records()),
      is_awaited_(records_.size()),
      awaited_bytes_(context.get_scenario(), context.get_scenario().seed),
      confirmed_count_(std::ranges::count_if(records_, has_outcome)) {
  for (const Event& event : context.get_scenario().events) {
    if (event.kind == EventKind::pause_gateways && event.selects_gateway(gateway)) {
      pauses_.push_back(&event);
    }
  }
}

// A message that was accepted but is not in the outbox is safe to resubmit only if the outbox is
// intact, as it was then never transmitted. With an old or empty outbox the aggregator may have
// it, and would take a resubmission for a new message.
void MessageFlow::resume_from(const OutboxContents& outbox) {
  next_index_ = std::min<std::size_t>(outbox.end_index, records_.size());
  for (std::size_t index = next_index_; index < records_.size(); ++index) {
    if (records_[index].abandoned) {
      next_index_ = index + 1;
    } else if (records_[index].accepted) {
      doubtful_end_ = index + 1;
    }
  }
  doubtful_end_ = std::max(doubtful_end_, next_index_);
  const bool is_outbox_behind = std::ranges::any_of(
      records_.first(doubtful_end_).subspan(next_index_),
      [](const SendRecord& record) { return record.stored || has_outcome(record); });
  if (is_outbox_behind || !context_->get_scenario().durable) {
    abandon_doubtful_messages();
  }
  for (const std::uint64_t index : outbox.pending_indexes) {
    if (index < records_.size() && !has_outcome(records_[index])) {
      await_outcome(index);
    }
  }
  stored_end_ = next_index_;
  if (is_restart_) {
    excused_until_ = context_->get_time();
    payloads_.clear();
  }
}

Result<Duration> MessageFlow::submit_due_messages(GatewayTransport& transport) {
  if (next_index_ < doubtful_end_) {
    // The aggregator's receipts may yet show that the outbox is behind.
    if (!was_connected_) {
      return Duration::max();
    }
    for (; doubtful_end_ > next_index_; --doubtful_end_) {
      records_[doubtful_end_ - 1].accepted = false;
    }
    excused_until_ = context_->get_time();
  }
  for (; next_index_ < records_.size(); ++next_index_) {
    SendRecord& record = records_[next_index_];
    const Duration due(record.due_ns);
    const Duration now = context_->get_time();
    if (due > now) {
      return std::min(due, announce_due_messages(transport, now));
    }
    if (payloads_.empty()) {
      prepare_payload(now);
    }
    // Recorded first, so that a kill cannot leave a transmitted message unrecorded.
    record.record_acceptance(now.count());
    const Status status =
        transport.try_send(record.key.aggregator, record.key.index, payloads_.front());
    if (!status) {
      record.accepted = false;
      is_blocked_ = true;
      if (status.error().code == ErrorCode::would_block) {
        return Duration::max();
      }
      return status.error();
    }
    if (std::exchange(is_blocked_, false)) {
      excused_until_ = now;
    }
    record_lateness(due, now);
    await_outcome(next_index_);
    payloads_.erase(payloads_.begin());
  }
  return Duration::max();
}

void MessageFlow::prepare_payload(Duration horizon) {
  const std::size_t index = next_index_ + payloads_.size();
  if (index >= records_.size() || Duration(records_[index].due_ns) > horizon) {
    return;
  }
  const SendRecord& record = records_[index];
  if (payloads_.size() < (record.size >= kLargePayloadSize ? kMaxLargePayloadCount : 1)) {
    const Scenario& scenario = context_->get_scenario();
    payloads_.push_back(
        generate_payload(scenario.seed, record.key, record.size, scenario.load.payload));
  }
}

void MessageFlow::handle_connected() {
  was_connected_ = true;
}

void MessageFlow::handle_outcome(std::uint64_t index, Outcome outcome) {
  if (index >= records_.size()) {
    return;
  }
  SendRecord& record = records_[index];
  confirmed_count_ += has_outcome(record) ? 0 : 1;
  record.record_outcome(context_->get_time().count(), to_recorded_outcome(outcome));
  if (is_awaited_[index]) {
    is_awaited_[index] = false;
    --awaited_count_;
    awaited_bytes_.remove_message(record);
  }
}

void MessageFlow::handle_stored(std::uint64_t end_index) {
  for (; stored_end_ < std::min<std::size_t>(end_index, next_index_); ++stored_end_) {
    records_[stored_end_].stored = true;
  }
}

void MessageFlow::handle_outbox_behind(std::uint64_t settled_index) {
  if (settled_index >= next_index_) {
    abandon_doubtful_messages();
  }
}

void MessageFlow::await_outcome(std::size_t index) {
  is_awaited_[index] = true;
  ++awaited_count_;
  awaited_bytes_.add_message(records_[index]);
}

void MessageFlow::abandon_doubtful_messages() {
  if (next_index_ < doubtful_end_) {
    // The last one first: its flag alone makes a later restart skip them all.
    for (std::size_t end = doubtful_end_; end > next_index_; --end) {
      records_[end - 1].abandoned = true;
    }
    next_index_ = stored_end_ = doubtful_end_;
    payloads_.clear();
    excused_until_ = context_->get_time();
  }
}

Duration MessageFlow::announce_due_messages(GatewayTransport& transport, Duration now) {
  const Duration notice = context_->get_scenario().load.notice;
  if (notice == Duration::zero()) {
    return Duration::max();
  }
  announced_end_ = std::max(announced_end_, next_index_);
  for (; announced_end_ < records_.size(); ++announced_end_) {
    const SendRecord& record = records_[announced_end_];
    const Duration due(record.due_ns);
    if (due - notice > now) {
      return due - notice;
    }
    transport.announce_message(record.key.aggregator, record.size, due - now);
  }
  return Duration::max();
}

void MessageFlow::record_lateness(Duration due, Duration now) {
  const bool was_paused = std::ranges::any_of(pauses_, [&](const Event* pause) {
    return now >= pause->at && due - kPauseMargin < pause->get_end();
  });
  if (due >= excused_until_ && !was_paused) {
    totals_->lateness.add_value((now - due).count());
  }
}

}  // namespace pullwire::lab
