#include "sender/messages/outbox_writer.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/storage_health.hpp"

namespace pullwire {
namespace {

constexpr Duration kAcknowledgementDelay = 200ms;
/// After a shorter sync, the request for credit shares the message's first packet.
constexpr Duration kMinSlowSyncTime = 2ms;
/// Limits the effect of one stall on the smoothed duration, and on the requests for credit.
constexpr Duration kMaxSyncTimeSample = 100ms;

const StoredMessage* find_message(const OutboxRecord& record) {
  return std::get_if<StoredMessage>(&record.change);
}

bool is_urgent(const OutboxRecord& record) {
  return get_connection_priority(record.connection_name) == Priority::high;
}

}  // namespace

void OutboxWriter::add_record(Instant now, std::uint32_t connection_index, OutboxRecord record) {
  const StoredMessage* message = find_message(record);
  if (message != nullptr) {
    progress_.resize(std::max<std::size_t>(progress_.size(), connection_index + 1));
    const std::uint64_t charge = get_message_charge(message->payload.bytes.size());
    progress_[connection_index].unstored_charge += charge;
    unstored_charge_ += charge;
    urgent_charge_ += is_urgent(record) ? charge : 0;
  }
  const bool is_ordered_with_messages = message != nullptr ||
                                        std::holds_alternative<StreamStart>(record.change) ||
                                        std::holds_alternative<StoredPassedTag>(record.change);
  Queue& queue = queues_[is_ordered_with_messages                               ? message_queue
                         : std::holds_alternative<StoredOutcome>(record.change) ? outcome_queue
                                                                                : other_queue];
  const bool may_wait = std::holds_alternative<StoredAcknowledgement>(record.change);
  has_urgent_record_ |= !may_wait && is_urgent(record);
  queue.due_time = std::min(queue.due_time, may_wait ? now + kAcknowledgementDelay : now);
  queue.entries.push_back({std::move(record), connection_index});
}

void OutboxWriter::add_stream_restart(Instant now, std::uint32_t connection_index,
                                      OutboxRecord record) {
  queues_[other_queue].due_time = now;
  queues_[other_queue].entries.push_back({std::move(record), connection_index});
}

void OutboxWriter::release_charge(const Entry& entry) {
  if (const StoredMessage* message = find_message(entry.record)) {
    const std::uint64_t charge = get_message_charge(message->payload.bytes.size());
    progress_[entry.connection_index].unstored_charge -= charge;
    unstored_charge_ -= charge;
    urgent_charge_ -= is_urgent(entry.record) ? charge : 0;
  }
}

bool OutboxWriter::remove_attach_state(const std::string& connection_name) {
  std::deque<Entry>& entries = queues_[other_queue].entries;
  const auto found = std::find_if(entries.rbegin(), entries.rend(), [&](const Entry& entry) {
    return std::holds_alternative<StoredAttachState>(entry.record.change) &&
           entry.record.connection_name == connection_name;
  });
  if (found == entries.rend()) {
    return false;
  }
  entries.erase(std::prev(found.base()));
  return true;
}

bool OutboxWriter::cancel_message(std::uint32_t connection_index, std::uint64_t sequence) {
  for (Entry& entry : std::views::reverse(queues_[message_queue].entries)) {
    const StoredMessage* message = find_message(entry.record);
    if (message != nullptr && entry.connection_index == connection_index &&
        message->sequence == sequence) {
      release_charge(entry);
      entry.record.change = StoredCancellation{{sequence, sequence + 1}};
      return true;
    }
  }
  return false;
}

Instant OutboxWriter::get_due_time() const {
  // The messages of a failed batch get their outcomes once a commit has replaced it.
  Instant due_time = is_closed_ && has_doubtful_batch_ ? Instant() : kNever;
  for (const Queue& queue : queues_) {
    if (!queue.entries.empty()) {
      due_time = std::min(due_time, is_closed_ ? Instant()
                                               : std::max({queue.due_time, queue.retry_time,
                                                           queues_[other_queue].retry_time}));
    }
  }
  return due_time;
}

std::span<const OutboxRecord> OutboxWriter::take_batch(Instant now) {
  batch_time_ = now;
  has_urgent_record_ = false;
  for (Queue& queue : queues_) {
    const bool may_draw = (is_closed_ || now >= queue.retry_time) &&
                          (&queue == &queues_[other_queue] || queues_[other_queue].entries.empty());
    queue.batch_count = may_draw ? std::min(queue.entries.size(), queue.max_count) : 0;
    for (std::size_t count = 0; count < queue.batch_count; ++count, queue.entries.pop_front()) {
      Entry& entry = queue.entries.front();
      if (const StoredMessage* message = find_message(entry.record)) {
        std::uint64_t& written_sequence = progress_[entry.connection_index].written_sequence;
        written_sequence = std::max(written_sequence, message->sequence + 1);
      }
      batch_.push_back(std::move(entry.record));
      batch_indexes_.push_back(entry.connection_index);
    }
    queue.was_truncated = !queue.entries.empty();
    queue.due_time = queue.was_truncated ? now : kNever;
  }
  return batch_;
}

std::vector<OutboxWriter::Entry> OutboxWriter::finish_batch(Instant now) {
  sync_time_ += (std::min(now - batch_time_, kMaxSyncTimeSample) - sync_time_) / 8;
  for (Queue& queue : queues_) {
    if (queue.batch_count != 0) {
      queue.has_failed &= queue.was_truncated;
      queue.max_count = queue.has_failed ? 2 * queue.batch_count : SIZE_MAX;
    }
  }
  has_doubtful_batch_ = false;
  const std::uint64_t previous_charge = unstored_charge_;
  std::vector<Entry> entries;
  entries.reserve(batch_.size());
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    release_charge(entries.emplace_back(Entry{std::move(batch_[index]), batch_indexes_[index]}));
  }
  request_limit_.add_commit(previous_charge - unstored_charge_, now - batch_time_);
  batch_.clear();
  batch_indexes_.clear();
  return entries;
}

void OutboxWriter::fail_batch(Instant now, bool may_be_stored) {
  has_doubtful_batch_ |= may_be_stored;
  bool is_attributed = false;
  for (Queue& queue : std::views::reverse(queues_)) {
    if (queue.batch_count == 0) {
      continue;
    }
    queue.due_time = now;
    if (!std::exchange(is_attributed, true)) {
      queue.retry_time = now + kStorageRetryInterval;
      queue.max_count = (queue.batch_count + 1) / 2;
      queue.has_failed = true;
    }
    for (std::size_t count = 0; count < queue.batch_count; ++count) {
      if (const StoredMessage* message = find_message(batch_.back());
          message != nullptr && may_be_stored) {
        std::uint64_t& doubtful_sequence = progress_[batch_indexes_.back()].doubtful_sequence;
        doubtful_sequence = std::max(doubtful_sequence, message->sequence + 1);
      }
      queue.entries.push_front({std::move(batch_.back()), batch_indexes_.back()});
      batch_.pop_back();
      batch_indexes_.pop_back();
    }
  }
}

std::optional<OutboxWriter::SyncForecast> OutboxWriter::predict_slow_sync(Instant now) const {
  const Instant start_time = batch_.empty() ? now : batch_time_;
  if (sync_time_ < kMinSlowSyncTime || now > start_time + sync_time_ + kMaxSyncTimeSample ||
      has_failed()) {
    return std::nullopt;
  }
  return SyncForecast{start_time, sync_time_};
}

bool OutboxWriter::has_failed() const {
  return std::ranges::any_of(queues_, &Queue::has_failed);
}

OutboxWriter::Progress OutboxWriter::get_progress(std::uint32_t connection_index) const {
  return connection_index < progress_.size() ? progress_[connection_index] : Progress();
}

std::vector<OutboxWriter::Entry> OutboxWriter::list_batch_messages() const {
  std::vector<Entry> messages;
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    if (find_message(batch_[index]) != nullptr) {
      messages.push_back({batch_[index], batch_indexes_[index]});
    }
  }
  return messages;
}

std::vector<OutboxWriter::Entry> OutboxWriter::close() {
  is_closed_ = true;
  std::vector<Entry> messages;
  for (Entry& entry : std::exchange(queues_[message_queue].entries, {})) {
    if (const StoredMessage* message = find_message(entry.record)) {
      release_charge(entry);
      const bool is_doubtful =
          message->sequence < progress_[entry.connection_index].doubtful_sequence;
      (is_doubtful ? doubtful_messages_ : messages).push_back(std::move(entry));
    }
  }
  if (!has_doubtful_batch_) {
    std::ranges::move(std::exchange(doubtful_messages_, {}), std::back_inserter(messages));
  }
  return messages;
}

}  // namespace pullwire
