#include "sender/messages/outbox_scheduler.hpp"

#include <fmt/core.h>

namespace pullwire {
namespace {

/// A block that stays unreadable through this much time of retries counts as damaged.
constexpr Duration kReadErrorTimeout = 30s;
/// How often `store_clock` runs at least, as it does anyway with an idle connection.
constexpr Duration kClockCheckInterval = kKeepAliveInterval;

}  // namespace

OutboxScheduler::OutboxScheduler(SenderContext& context, RecoveredOutbox recovered)
    : context_(context),
      unconnected_(std::move(recovered.connections)),
      has_damage_report_(!recovered.damage_report.text.empty()) {
  for (const auto& [name, connection] : unconnected_) {
    if (!connection.pending_messages.empty() || !connection.outcomes.empty()) {
      recovered_names_.push_back(name);
    }
  }
  update_usage(recovered.usage);
  if (has_damage_report_) {
    context.events.push_back(
        {.kind = EventKind::storage_damaged,
         .error = Error{ErrorCode::corrupt_storage, std::move(recovered.damage_report.text)}});
  }
}

RecoveredConnection OutboxScheduler::take_recovered_connection(const std::string& name) {
  auto entry = unconnected_.extract(name);
  return entry ? std::move(entry.mapped()) : RecoveredConnection();
}

void OutboxScheduler::add_ledger(MessageLedger& ledger) {
  ledgers_.push_back(&ledger);
  context_.may_need_read = true;
  OutboxSpace& space = context_.outbox_space;
  space.connection_count = ledgers_.size();
  space.total_share = 0;
  for (const MessageLedger* other : ledgers_) {
    space.total_share += other->get_outbox_share();
  }
  NameUsage& usage = usage_[ledger.get_name()];
  usage.ledger = &ledger;
  ledger.set_outbox_usage(usage.charge);
}

void OutboxScheduler::add_report_only_ledger(MessageLedger& ledger) {
  report_only_ledgers_[ledger.get_name()] = &ledger;
}

void OutboxScheduler::remove_report_only_ledger(const MessageLedger& ledger) {
  RecoveredConnection& connection = unconnected_[ledger.get_name()];
  connection.attach_state = ledger.get_attach_state();
  connection.receipt_store_id = ledger.get_store_id();
  report_only_ledgers_.erase(ledger.get_name());
}

void OutboxScheduler::update_usage(const OutboxUsage& usage) {
  for (const auto& [name, charge] : usage) {
    NameUsage& entry = usage_[name];
    context_.outbox_space.usage += charge - std::exchange(entry.charge, charge);
    if (entry.ledger != nullptr) {
      entry.ledger->set_outbox_usage(charge);
    }
  }
}

void OutboxScheduler::store_clock(Instant now) {
  if (context_.is_closed || (context_.outbox_space.usage == 0 && !has_unstored_messages())) {
    return;
  }
  if (const auto clock = context_.outbox_clock.take_record(now, context_.read_wall_clock())) {
    context_.outbox.add_record(now, OutboxWriter::kNoConnection, {.change = *clock});
  }
}

bool OutboxScheduler::choose_read(Instant now, bool is_commit_due) {
  context_.may_need_read =
      context_.may_need_read && std::ranges::any_of(ledgers_, &MessageLedger::may_need_read);
  if (!context_.may_need_read || (is_commit_due && request_.read)) {
    return false;
  }
  for (const Priority priority : share_.get_order()) {
    const bool has_read = prepare_read(now, priority);
    if (has_read ||
        (priority == Priority::high && is_commit_due && context_.outbox.has_urgent_record())) {
      share_.count_turn(priority);
      return has_read;
    }
  }
  return false;
}

bool OutboxScheduler::prepare_read(Instant now, Priority priority) {
  std::size_t& last_index = class_read_indexes_.at(static_cast<std::size_t>(priority));
  for (std::size_t offset = 1; offset <= ledgers_.size() && !context_.is_closed; ++offset) {
    const std::size_t index = (last_index + offset) % ledgers_.size();
    const auto retry = read_retry_times_.find(index);
    if (ledgers_[index]->get_priority() != priority ||
        (retry != read_retry_times_.end() && now < retry->second)) {
      continue;
    }
    if (std::optional<OutboxRead> read = ledgers_[index]->plan_read()) {
      read->skips_unreadable_blocks =
          read_failure_counts_[index] * kStorageRetryInterval >= kReadErrorTimeout;
      request_ = {.read = std::move(read)};
      read_index_ = last_index = index;
      return true;
    }
  }
  return false;
}

const OutboxRequest* OutboxScheduler::take_request(Instant now) {
  if (!context_.is_durable || request_time_) {
    return nullptr;
  }
  store_clock(now);
  const bool is_commit_due = context_.outbox.get_due_time() <= now;
  if (!choose_read(now, is_commit_due)) {
    // A commit also repairs the journal.
    if (!std::exchange(is_repair_due_, false) && !is_commit_due) {
      return nullptr;
    }
    request_ = is_commit_due ? OutboxRequest{.records = context_.outbox.take_batch(now),
                                             .measured_names = removal_names_}
                             : OutboxRequest{.is_repair = true};
  }
  request_time_ = now;
  return &request_;
}

void OutboxScheduler::handle_response(Instant now, const OutboxResponse& response) {
  request_time_.reset();
  if (request_.read) {
    handle_read(now, *request_.read, response);
  } else if (!request_.is_repair) {
    handle_commit(now, response);
  }
  if (!response.status || (!context_.outbox.has_failed() && read_retry_times_.empty())) {
    context_.storage_health.report_result(response.status, context_.events);
  }
}

void OutboxScheduler::handle_read(Instant now, const OutboxRead& read,
                                  const OutboxResponse& response) {
  if (!response.status) {
    read_retry_times_[read_index_] = now + kStorageRetryInterval;
    // After a failure of the whole device, the timeout starts again.
    read_failure_counts_[read_index_] =
        read.skips_unreadable_blocks ? 0 : read_failure_counts_[read_index_] + 1;
    return;
  }
  read_retry_times_.erase(read_index_);
  read_failure_counts_[read_index_] = 0;
  if (!context_.is_closed) {
    get_ledger(static_cast<std::uint32_t>(read_index_))
        .handle_read(now, read, response.read_result);
  }
}

void OutboxScheduler::handle_commit(Instant now, const OutboxResponse& response) {
  // Otherwise the commit concerns only the connections that have a record in it.
  const bool concerns_all = !response.status || context_.outbox_space.blocked_count != 0;
  if (response.status) {
    for (const auto& [record, connection_index] : context_.outbox.finish_batch(now)) {
      if (connection_index == OutboxWriter::kReportOnlyConnection) {
        if (const auto entry = report_only_ledgers_.find(record.connection_name);
            entry != report_only_ledgers_.end()) {
          entry->second->handle_committed_record(now, record);
        }
      } else if (connection_index != OutboxWriter::kNoConnection) {
        // An acknowledgement changes nothing in its connection.
        if (!std::holds_alternative<StoredAcknowledgement>(record.change)) {
          get_ledger(connection_index).handle_committed_record(now, record);
        }
      } else if (std::holds_alternative<StoredCancellation>(record.change)) {
        --unsynced_removal_count_;
      }
    }
    update_usage(response.usage);
    for (const auto& [name, backlog] : response.backlogs) {
      if (const auto entry = unconnected_.find(name); entry != unconnected_.end()) {
        entry->second.backlog = backlog;
      }
    }
    if (!has_unsynced_removal()) {
      removal_names_.clear();
    }
  } else {
    context_.outbox.fail_batch(now, response.may_be_stored);
    context_.poll_schedule.request_full_poll();
  }
  if (concerns_all) {
    for (MessageLedger* ledger : ledgers_) {
      ledger->finish_commit(now);
    }
  } else {
    for (const auto& [name, charge] : response.usage) {
      if (MessageLedger* ledger = usage_.at(name).ledger) {
        ledger->finish_commit(now);
      }
    }
  }
  if (context_.is_closed) {
    close();
  }
}

bool OutboxScheduler::is_finished() const {
  return context_.is_closed && !request_time_ && !has_records() &&
         std::ranges::none_of(ledgers_, &MessageLedger::has_unacknowledged_outcomes);
}

Instant OutboxScheduler::run_timers(Instant now) {
  if (request_time_ && now >= *request_time_ + kStorageStallTime) {
    context_.storage_health.report_result(
        Error{ErrorCode::storage,
              fmt::format("a {} of the outbox has not finished after {} s",
                          request_.read ? "read" : "write", kStorageStallTime.count())},
        context_.events);
    return kNever;
  }
  if (request_time_) {
    return *request_time_ + kStorageStallTime;
  }
  // What is due now is taken before the next call.
  const auto get_next_time = [now](Instant time) {
    return time > now ? time : now + kStorageStallTime;
  };
  Instant deadline = get_next_time(context_.outbox.get_due_time());
  for (const auto& [index, retry_time] : read_retry_times_) {
    deadline = std::min(deadline, get_next_time(retry_time));
  }
  if (context_.is_durable && !context_.is_closed && context_.outbox_space.usage != 0) {
    deadline = std::min(deadline, now + kClockCheckInterval);
  }
  return deadline;
}

std::vector<ConnectionStatistics> OutboxScheduler::list_unconnected_names(Instant now) const {
  std::vector<ConnectionStatistics> statistics;
  for (const auto& [name, connection] : unconnected_) {
    if (!connection.pending_messages.empty()) {
      statistics.push_back(
          {.peer_name = name,
           .limiter = Limiter::no_path,
           .oldest_unconfirmed_age = now - context_.outbox_clock.convert_submit_time(
                                               now, connection.backlog.first_submit_time),
           .pending_messages = connection.pending_messages.count_values(),
           .pending_bytes = connection.backlog.byte_count});
    }
  }
  return statistics;
}

Status OutboxScheduler::remove_entries(Instant now, const std::string& name,
                                       std::uint64_t end_sequence) {
  const auto entry = unconnected_.find(name);
  if (entry == unconnected_.end()) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("name is '{}', which is connected or not in the outbox", name)};
  }
  RecoveredConnection& connection = entry->second;
  const Interval sequences{0, std::min(end_sequence, connection.next_sequence)};
  for (const Interval& pending : connection.pending_messages.intersect(sequences)) {
    connection.cancellations.insert(pending);
  }
  connection.pending_messages.erase(sequences);
  connection.pending_tags.reset();
  const auto outcomes = std::ranges::subrange(
      connection.outcomes.begin(),
      std::ranges::lower_bound(connection.outcomes, sequences.end, {}, &StoredOutcome::sequence));
  for (const StoredOutcome& outcome : outcomes) {
    context_.outbox.add_record(now, OutboxWriter::kNoConnection,
                               {name, StoredAcknowledgement{outcome.sequence}});
  }
  connection.outcomes.erase(outcomes.begin(), outcomes.end());
  context_.outbox.add_record(now, OutboxWriter::kNoConnection,
                             {name, StoredCancellation{sequences}});
  ++unsynced_removal_count_;
  removal_names_.insert(name);
  return {};
}

void OutboxScheduler::acknowledge_damage_report(Instant now) {
  if (std::exchange(has_damage_report_, false)) {
    context_.outbox.add_record(now, OutboxWriter::kNoConnection, {.change = StoredDamageReport()});
  }
  for (MessageLedger* ledger : ledgers_) {
    ledger->acknowledge_damage(now);
  }
}

void OutboxScheduler::abandon_messages() {
  for (const auto& messages :
       {context_.outbox.list_batch_messages(), context_.outbox.take_doubtful_messages()}) {
    for (const auto& [record, connection_index] : messages) {
      ledgers_[connection_index]->abandon_message(std::get<StoredMessage>(record.change));
    }
  }
}

std::vector<Withdrawal> OutboxScheduler::list_withdrawals() const {
  std::vector<Withdrawal> withdrawals;
  bool has_sequences = false;
  for (const MessageLedger* ledger : ledgers_) {
    Withdrawal withdrawal = ledger->get_withdrawal();
    has_sequences |= !withdrawal.sequences.empty();
    if (!withdrawal.sequences.empty() || withdrawal.passed_tag) {
      withdrawals.push_back(std::move(withdrawal));
    }
  }
  return has_sequences ? withdrawals : std::vector<Withdrawal>();
}

void OutboxScheduler::close() {
  for (const auto& [record, connection_index] : context_.outbox.close()) {
    ledgers_[connection_index]->drop_unstored_message(std::get<StoredMessage>(record.change));
  }
}

}  // namespace pullwire
