#include "receiver/receipts/tag_writer.hpp"

#include "base/containers.hpp"
#include "receiver/shard_context.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnpacedRowCount = 8;
constexpr Duration kIntervalPerRow = 300us;
constexpr Duration kMaxWriteInterval = 50ms;

/// Returns the minimum time from the start of a transaction of `row_count` rows to the next start.
/// Without it, the transactions of a busy shard take the database's CPU and log syncs from the
/// application's transactions.
Duration get_write_interval(std::size_t row_count) {
  const auto paced_count =
      static_cast<std::int64_t>(row_count - std::min(row_count, kMaxUnpacedRowCount));
  return std::min(paced_count * kIntervalPerRow, kMaxWriteInterval);
}

}  // namespace

void TagWriter::add_delivery(std::unique_ptr<Delivery> delivery) {
  TagState& state = delivery->stream->connection->get_attach_state().tags;
  // An application that uses no tags has 0 in all messages.
  delivery->has_increasing_tag =
      state.is_increasing &&
      (delivery->tag != 0 ||
       (state.may_begin_with_zero && delivery->id.sequence == delivery->first_sequence));
  // One that has a ticket was handed over before, and that ticket keeps its order.
  if (delivery->retry.ticket == 0 && (delivery->has_increasing_tag || state.waiting_count != 0)) {
    ++state.waiting_count;
    due_.push_back(std::move(delivery));
  } else {
    context_.deliveries.push_back(std::move(delivery));
  }
}

void TagWriter::remove_selected(ConnectionRecord& record, const DeliveryFilter& is_selected,
                                DeliveryList& removed) {
  std::size_t& waiting_count = record.get_attach_state().tags.waiting_count;
  if (waiting_count == 0) {
    return;
  }
  for (DeliveryList* deliveries : {&written_, &due_}) {
    for (auto& delivery : *deliveries) {
      if (delivery->stream->connection == &record && is_selected(*delivery)) {
        --waiting_count;
        context_.memory.count_queued(delivery->get_charge(), false);
        context_.memory.count_fetched(delivery->get_charge());
        removed.push_back(std::move(delivery));
      }
    }
    std::erase(*deliveries, nullptr);
  }
}

std::unique_ptr<StoreRequest> TagWriter::take_request(Instant now) {
  context_.queue.check_write_stall(now, storage_health_, context_.events);
  // After a failure, even an empty transaction tells when the store has recovered.
  if (now < retry_time_ || (due_.empty() && !storage_health_.has_failed())) {
    return nullptr;
  }
  written_.swap(due_);
  std::vector<TagOperation> operations;
  RecordList records;
  std::map<const StreamRecord*, std::size_t> operation_indexes;
  for (const auto& delivery : written_) {
    if (!delivery->has_increasing_tag) {
      continue;
    }
    const std::uint64_t tag = delivery->tag;
    const auto [entry, is_new] = operation_indexes.try_emplace(delivery->stream, operations.size());
    if (is_new) {
      operations.push_back({delivery->source->key, {delivery->id.stream_id, tag, tag}});
      records.push_back(delivery->stream->connection->shared_from_this());
    }
    TagRange& range = operations[entry->second].range;
    range.min_tag = std::min(range.min_tag, tag);
    range.max_tag = std::max(range.max_tag, tag);
  }
  retry_time_ = kNever;
  next_write_time_ =
      now + get_write_interval(context_.queue.is_store_shared() ? operations.size() : 0);
  storage_health_.begin_request(now);
  return make_store_request(write_tags, std::move(operations),
                            [this, records = std::move(records)](
                                Instant time, const auto& /*operations*/, const auto& rows) {
                              finish_request(time, records, rows);
                            });
}

void TagWriter::finish_request(Instant now, const RecordList& records,
                               const Result<std::vector<std::optional<TagRow>>>& rows) {
  storage_health_.report_result(rows ? Status() : rows.error(), context_.events);
  retry_time_ = rows ? std::max(now, next_write_time_) : now + kStorageRetryInterval;
  if (!rows) {
    move_elements(due_, written_);
    written_.swap(due_);
    return;
  }
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (const std::optional<TagRow>& row = (*rows)[index]) {
      publish_row(*records[index], *row);
    } else if (records[index]->is_active()) {
      // This removes its deliveries. The next attach creates the row again.
      records[index]->handle_end(now);
    }
  }
  for (const auto& delivery : written_) {
    --delivery->stream->connection->get_attach_state().tags.waiting_count;
  }
  move_elements(written_, context_.deliveries);
}

void TagWriter::publish_row(ConnectionRecord& record, const TagRow& row) {
  const ConnectionKey& key = record.get_source().key;
  const auto is_unnamed = [](const ConnectionKey& other) {
    return other.outbox_name.starts_with(kUnnamedOutboxPrefix);
  };
  // A resubmission may overtake its original, if that is still queued for another unnamed outbox.
  for (ConnectionRecord* other :
       is_unnamed(key) ? context_.list_records(key.sender_name) : std::vector{&record}) {
    DeliverySource& source = other->get_source();
    if (is_unnamed(source.key) == is_unnamed(key) &&
        source.key.connection_name == key.connection_name) {
      context_.queue.add_foreign_tags(source, other->get_attach_state().tags.stream_id, row);
    }
  }
}

}  // namespace pullwire
