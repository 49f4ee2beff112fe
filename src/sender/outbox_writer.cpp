#include "sender/outbox_writer.hpp"

#include <algorithm>
#include <utility>

#include "base/storage_health.hpp"

namespace pullwire {
namespace {

constexpr Duration kAcknowledgementDelay = 200ms;

}  // namespace

void OutboxWriter::add_record(Instant now, std::uint32_t connection_index, OutboxRecord record) {
  const bool may_wait = std::holds_alternative<StoredAcknowledgement>(record.change);
  due_time_ = std::min(due_time_, may_wait ? now + kAcknowledgementDelay : now);
  next_.records.push_back(std::move(record));
  next_.connection_indexes.push_back(connection_index);
}

std::span<const OutboxRecord> OutboxWriter::take_batch(Instant now) {
  if (is_batch_out_ ||
      (!is_closed_ && now < (current_.records.empty() ? due_time_ : retry_time_))) {
    return {};
  }
  if (current_.records.empty()) {
    std::swap(current_, next_);
    due_time_ = kNever;
  }
  is_batch_out_ = !current_.records.empty();
  return current_.records;
}

OutboxWriter::Batch OutboxWriter::finish_batch() {
  is_batch_out_ = false;
  return std::exchange(current_, {});
}

void OutboxWriter::fail_batch(Instant now) {
  is_batch_out_ = false;
  retry_time_ = now + kStorageRetryInterval;
}

Instant OutboxWriter::get_deadline(Instant now) const {
  const Instant deadline = current_.records.empty() ? due_time_ : retry_time_;
  return is_batch_out_ || deadline <= now ? kNever : deadline;
}

bool OutboxWriter::was_attempted(std::uint32_t connection_index, std::uint64_t sequence) const {
  for (std::size_t index = current_.records.size(); index-- != 0;) {
    const auto* message = std::get_if<StoredMessage>(&current_.records[index].change);
    if (message != nullptr && current_.connection_indexes[index] == connection_index) {
      return sequence <= message->sequence;
    }
  }
  return false;
}

void OutboxWriter::close() {
  is_closed_ = true;
  Batch batch = std::exchange(next_, {});
  for (std::size_t index = 0; index < batch.records.size(); ++index) {
    OutboxRecord& record = batch.records[index];
    if (!std::holds_alternative<StoredMessage>(record.change) &&
        !std::holds_alternative<StreamStart>(record.change)) {
      add_record({}, batch.connection_indexes[index], std::move(record));
    }
  }
}

}  // namespace pullwire
