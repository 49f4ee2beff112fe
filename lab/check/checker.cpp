#include "lab/check/checker.hpp"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <numeric>

#include "lab/check/merge.hpp"

namespace pullwire::lab {
namespace {

constexpr std::uint64_t kExamplesPerKind = 5;
constexpr std::int64_t kMaxEmulatorLatenessNs = 1'000'000;
constexpr std::int64_t kMaxLoadLatenessNs = 5'000'000;

bool is_confirmation(RecordedOutcome outcome) {
  return outcome == RecordedOutcome::delivered || outcome == RecordedOutcome::rejected;
}

std::string format_time(std::int64_t time_ns) {
  return time_ns == kNoTime ? "never" : fmt::format("{} ns", time_ns);
}

std::string describe_message(const MessageRow& row) {
  return fmt::format(
      "gateway {} aggregator {} index {}: due {} ns, handed {}, taken {}, confirmed {}, outcome "
      "'{}', handed_count {}, redelivered_count {}, applied_count {}",
      row.key.gateway, row.key.aggregator, row.key.index, row.due_ns, format_time(row.handed_ns),
      format_time(row.taken_ns), format_time(row.confirmed_ns), to_string(row.outcome),
      row.handed_count, row.redelivered_count, row.applied_count);
}

/// Every comparison uses the records' own times, which dilation has not rounded.
class Checker {
 public:
  Checker(const Scenario& scenario, const RunMetadata& metadata, CheckedRun& run)
      : scenario_(scenario), metadata_(metadata), run_(run) {
    for (const CopyLoss& loss : metadata.copy_losses) {
      copy_losses_.emplace(loss.gateway, loss);
    }
  }

  void check_messages(const MergedMessages& merged) {
    run_.messages.reserve(merged.sends.size());
    for (std::size_t position = 0; position < merged.sends.size(); ++position) {
      const SendRecord& send = merged.sends[position];
      const ReceiveRecord& receive = merged.receives[position];
      check_message(run_.messages.emplace_back(make_row(send, receive)), send, receive);
      if (scenario_.aggregators.has_sql_store()) {
        check_ledger_rows(run_.messages.back(), send, merged);
      }
    }
    for (const MessageKey& key : merged.unoffered_keys) {
      add_violations(
          ViolationKind::bad_payload, 1,
          fmt::format(
              "gateway {} aggregator {} index {} was handed over or applied, but not offered",
              key.gateway, key.aggregator, key.index));
    }
    if (scenario_.load.ordered) {
      check_order(merged.receives);
    }
    check_held_bytes();
  }

  void check_timeline() {
    for (TimelineSample& sample : run_.timeline) {
      sample.ingress_queue_max_ns =
          to_scenario_time(static_cast<std::int64_t>(sample.ingress_queue_max_ns));
      if (sample.unconsumed_bytes > scenario_.aggregators.memory_budget_bytes) {
        add_violations(ViolationKind::memory_bound_exceeded, 1,
                       fmt::format("aggregator {} had {} unconsumed bytes in interval {}",
                                   sample.aggregator, sample.unconsumed_bytes, sample.interval));
      }
      if (sample.unidentified_messages > 0) {
        add_violations(ViolationKind::bad_payload, sample.unidentified_messages,
                       fmt::format("aggregator {} was handed unidentified payloads in interval {}",
                                   sample.aggregator, sample.interval));
      }
    }
  }

  Status check_send_buffers(const std::vector<GatewayTotals>& gateways) {
    for (const GatewayTotals& totals : gateways) {
      if (totals.gateway >= scenario_.gateways.size()) {
        return Error{ErrorCode::invalid_argument,
                     fmt::format("a totals record names gateway {}, which the scenario lacks",
                                 totals.gateway)};
      }
      if (totals.max_send_buffer_bytes > get_max_pending_bytes(scenario_, totals.gateway)) {
        add_violations(ViolationKind::memory_bound_exceeded, 1,
                       fmt::format("gateway {} had {} bytes in one send buffer", totals.gateway,
                                   totals.max_send_buffer_bytes));
      }
    }
    return {};
  }

  void check_validity() {
    run_.invalid_reasons = metadata_.invalid_reasons;
    if (run_.messages.empty()) {
      run_.invalid_reasons.emplace_back("no message was recorded as offered");
    }
    if (unread_count_ > 0) {
      run_.invalid_reasons.push_back(fmt::format(
          "no process read the SQL ledger after the delivery of {} messages", unread_count_));
    }
    if (metadata_.accidental_drops > 0) {
      run_.invalid_reasons.push_back(
          fmt::format("the emulator dropped {} packets by accident", metadata_.accidental_drops));
    }
    check_lateness("the emulator (up)", metadata_.emulator_lateness_up, kMaxEmulatorLatenessNs);
    check_lateness("the emulator (down)", metadata_.emulator_lateness_down, kMaxEmulatorLatenessNs);
    check_lateness("the load generator", run_.gateway_totals.lateness, kMaxLoadLatenessNs);
  }

 private:
  std::int64_t to_scenario_time(std::int64_t time_ns) const {
    return std::llround(static_cast<double>(time_ns) / metadata_.time_dilation);
  }

  bool is_copy_destroyed(const SendRecord& send) const {
    const auto [first, last] = copy_losses_.equal_range(send.key.gateway);
    return send.accepted && std::any_of(first, last, [&](const auto& entry) {
             return entry.second.accepted_from_ns <= send.accepted_ns &&
                    send.accepted_ns <= entry.second.killed_ns;
           });
  }

  /// Returns whether a stale disk may have had the message pending, with its stream cut short.
  bool may_be_restored(const SendRecord& send) const {
    const auto [first, last] = copy_losses_.equal_range(send.key.gateway);
    return std::any_of(first, last, [&](const auto& entry) {
      return entry.second.accepted_from_ns > 0 && send.accepted_ns <= entry.second.killed_ns;
    });
  }

  MessageRow make_row(const SendRecord& send, const ReceiveRecord& receive) const {
    const auto convert = [this](bool is_set, std::int64_t time_ns) {
      return is_set ? to_scenario_time(time_ns) : kNoTime;
    };
    const bool is_confirmed = is_confirmation(send.outcome);
    return {.key = send.key,
            .size = send.size,
            .due_ns = to_scenario_time(send.due_ns),
            .accepted_ns = convert(send.accepted, send.accepted_ns),
            .handed_ns = convert(receive.get_handed_count() > 0, receive.handed_ns),
            .taken_ns = convert(receive.decision != RecordedOutcome::none, receive.taken_ns),
            .confirmed_ns = convert(is_confirmed, send.confirmed_ns),
            .handed_count = receive.get_handed_count(),
            .redelivered_count = receive.redelivered_count,
            .applied_count = receive.applied_count,
            .outcome = send.outcome,
            .payload_ok = !receive.bad_payload,
            .copy_destroyed = !is_confirmed && is_copy_destroyed(send)};
  }

  void check_message(const MessageRow& row, const SendRecord& send, const ReceiveRecord& receive) {
    const bool is_confirmed = is_confirmation(send.outcome);
    const bool is_taken = receive.decision != RecordedOutcome::none;
    const bool has_sql_ledger = scenario_.aggregators.has_sql_store() && !metadata_.simulated;
    if (is_confirmed &&
        (!is_taken || send.confirmed_ns + metadata_.clock_uncertainty_ns < receive.taken_ns)) {
      add_violation(ViolationKind::confirmed_before_taken, row);
    }
    if (send.conflicting_outcome || (send.has_unknown_repeat && !may_be_restored(send)) ||
        (is_confirmed && is_taken && send.outcome != receive.decision) ||
        (send.outcome == RecordedOutcome::not_delivered && row.handed_count > 0) ||
        (row.applied_count > 0 && (send.outcome == RecordedOutcome::rejected ||
                                   send.outcome == RecordedOutcome::not_delivered))) {
      add_violation(ViolationKind::outcome_mismatch, row);
    }
    // A SQL consumer records a hand-over after its claim, so a paused one records it late.
    if ((receive.unflagged_repeat && !has_sql_ledger) || receive.unflagged_count > 1) {
      add_violation(ViolationKind::unflagged_repeat, row);
    }
    if (row.applied_count > 1) {
      add_violation(ViolationKind::applied_twice, row);
    }
    if (!row.payload_ok) {
      add_violation(ViolationKind::bad_payload, row);
    }
    if (row.confirmed_ns > (scenario_.duration + scenario_.drain_timeout).count() &&
        !row.copy_destroyed) {
      add_violation(ViolationKind::no_outcome, row);
    }
  }

  /// A missing row is a loss only if the ledger was read after the gateway heard `delivered`.
  void check_ledger_rows(const MessageRow& row, const SendRecord& send,
                         const MergedMessages& merged) {
    if (send.outcome != RecordedOutcome::delivered || row.applied_count > 0) {
      return;
    }
    const auto read = merged.ledger_read_ns.find(
        scenario_.aggregators.group ? 0 : scenario_.get_flow_connection(row.key.aggregator));
    if (metadata_.simulated ||
        (read != merged.ledger_read_ns.end() &&
         read->second >= send.confirmed_ns + metadata_.clock_uncertainty_ns)) {
      add_violation(ViolationKind::lost_after_delivery, row);
    } else {
      ++unread_count_;
    }
  }

  /// Counts each message that a later one of its connection overtook.
  void check_order(const std::vector<ReceiveRecord>& receives) {
    using HandOverTime = std::pair<std::int64_t, std::uint32_t>;
    constexpr HandOverTime kNeverHanded{kNoTime, 0};
    HandOverTime earliest_later = kNeverHanded;
    for (std::size_t position = receives.size(); position-- > 0;) {
      const MessageRow& row = run_.messages[position];
      const HandOverTime handed =
          row.handed_count > 0
              ? HandOverTime{receives[position].handed_ns, receives[position].handed_rank}
              : kNeverHanded;
      if (earliest_later < handed && (row.handed_count > 0 || !row.copy_destroyed)) {
        add_violation(ViolationKind::out_of_order, row);
      }
      earliest_later = row.key.index == 0 ? kNeverHanded : std::min(earliest_later, handed);
    }
  }

  /// A message that was handed over once is in one process's memory until it is taken. The sum of
  /// these is a lower bound on unconsumed data that does not depend on the transport's counter.
  void check_held_bytes() {
    constexpr std::int64_t kStepNs = 10'000'000;
    const std::int64_t end_ns = (scenario_.duration + scenario_.drain_timeout).count();
    const auto get_step = [end_ns](std::int64_t time_ns) {
      return static_cast<std::size_t>(std::clamp<std::int64_t>(time_ns, 0, end_ns) / kStepNs);
    };
    // The rows do not tell which member had a lane, so the members of such a group count as one.
    const bool has_lanes = scenario_.aggregators.lane_count != 0 ||
                           (scenario_.aggregators.group && scenario_.load.urgent_fraction != 0);
    const std::uint32_t sharing_count = has_lanes ? scenario_.aggregators.count : 1;
    std::vector<std::vector<std::int64_t>> changes(scenario_.aggregators.count / sharing_count);
    for (const MessageRow& row : run_.messages) {
      if (row.handed_count == 1 && row.taken_ns != kNoTime) {
        std::vector<std::int64_t>& steps =
            changes[has_lanes ? 0 : scenario_.get_flow_connection(row.key.aggregator)];
        const std::size_t taken_step = get_step(row.taken_ns);
        steps.resize(std::max(steps.size(), taken_step + 1));
        steps[std::min(get_step(row.handed_ns), taken_step)] += row.size;
        steps[taken_step] -= row.size;
      }
    }
    for (std::size_t aggregator = 0; aggregator < changes.size(); ++aggregator) {
      std::int64_t held_bytes = 0;
      std::int64_t max_held_bytes = 0;
      for (const std::int64_t change : changes[aggregator]) {
        held_bytes += change;
        max_held_bytes = std::max(max_held_bytes, held_bytes);
      }
      if (std::cmp_greater(max_held_bytes,
                           sharing_count * scenario_.aggregators.memory_budget_bytes)) {
        add_violations(ViolationKind::memory_bound_exceeded, 1,
                       fmt::format("the application of aggregator {} held {} bytes", aggregator,
                                   max_held_bytes));
      }
    }
  }

  void check_lateness(std::string_view subject, const Histogram& lateness, std::int64_t limit_ns) {
    const std::int64_t p99_ns = to_scenario_time(lateness.get_percentile_ns(0.99));
    if (p99_ns > limit_ns) {
      run_.invalid_reasons.push_back(
          fmt::format("the p99 lateness of {} is {:.2f} ms; the limit is {} ms", subject,
                      static_cast<double>(p99_ns) / 1e6, limit_ns / 1'000'000));
    }
  }

  void add_violation(ViolationKind kind, const MessageRow& row) {
    const bool needs_example = run_.violations.get_count(kind) < kExamplesPerKind;
    add_violations(kind, 1, needs_example ? describe_message(row) : std::string());
  }

  void add_violations(ViolationKind kind, std::uint64_t count, std::string_view description) {
    if (run_.violations.get_count(kind) < kExamplesPerKind) {
      run_.violations.examples.push_back(fmt::format("{}: {}", to_string(kind), description));
    }
    run_.violations.counts[static_cast<std::size_t>(kind)] += count;
  }

  const Scenario& scenario_;
  const RunMetadata& metadata_;
  CheckedRun& run_;
  std::multimap<std::uint32_t, CopyLoss> copy_losses_;
  std::uint64_t unread_count_ = 0;
};

}  // namespace

std::string_view to_string(ViolationKind kind) {
  constexpr std::array<std::string_view, kViolationKindCount> kNames = {
      "confirmed_before_taken", "outcome_mismatch", "unflagged_repeat",
      "applied_twice",          "out_of_order",     "bad_payload",
      "memory_bound_exceeded",  "no_outcome",       "lost_after_delivery"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string_view to_string(RecordedOutcome outcome) {
  constexpr std::array<std::string_view, 5> kNames = {"", "delivered", "rejected", "not_delivered",
                                                      "unknown"};
  const auto index = static_cast<std::size_t>(outcome);
  return index < kNames.size() ? kNames[index] : "invalid";
}

std::uint64_t Violations::get_total_count() const {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

Result<CheckedRun> check_records(const Scenario& scenario, const RunMetadata& metadata,
                                 Records records) {
  std::erase_if(records.sends, [](const SendRecord& send) { return !send.used; });
  const auto merged = merge_messages(scenario, records);
  if (!merged) {
    return merged.error();
  }
  // Frees the unmerged copies before the rows are allocated.
  records.sends = std::vector<SendRecord>();
  records.receives = std::vector<ReceiveRecord>();
  records.ledger_counts = std::vector<LedgerCount>();
  auto timeline = merge_samples(scenario, records.samples);
  if (!timeline) {
    return timeline.error();
  }
  CheckedRun run{.timeline = *std::move(timeline),
                 .gateway_totals = merge_gateway_totals(records.gateways),
                 .reconnects = std::move(records.reconnects)};
  Checker checker(scenario, metadata, run);
  if (const Status status = checker.check_send_buffers(records.gateways); !status) {
    return status.error();
  }
  checker.check_messages(*merged);
  checker.check_timeline();
  checker.check_validity();
  return run;
}

}  // namespace pullwire::lab
