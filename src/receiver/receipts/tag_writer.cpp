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

TagWriter::TagWriter(ShardContext& context)
    : context_(context), commits_(context.queue, context.events) {}

TagWriter::~TagWriter() {
  // Each delivery keeps its record alive.
  DeliveryList removed;
  for (const auto& record : commits_.take_records()) {
    record->get_tags().remove_selected([](const Delivery& /*delivery*/) { return true; }, removed);
  }
}

void TagWriter::add_delivery(std::unique_ptr<Delivery> delivery) {
  ConnectionRecord& record = *delivery->stream->connection;
  PendingTags& tags = record.get_tags();
  const bool was_due = tags.has_due_write();
  if (auto ready = tags.add_delivery(std::move(delivery))) {
    context_.deliveries.push_back(std::move(ready));
  }
  if (tags.has_due_write() && !was_due) {
    commits_.add_record(record.shared_from_this());
  }
}

void TagWriter::remove_selected(ConnectionRecord& record, const DeliveryFilter& is_selected,
                                DeliveryList& removed) {
  const std::size_t initial_count = removed.size();
  record.get_tags().remove_selected(is_selected, removed);
  for (const auto& delivery : std::span(removed).subspan(initial_count)) {
    context_.memory.count_queued(delivery->get_charge(), false);
    context_.memory.count_fetched(delivery->get_charge());
  }
}

Instant TagWriter::get_deadline(Instant now) const {
  return std::min(commits_.get_deadline(now), next_write_time_ > now ? next_write_time_ : kNever);
}

std::unique_ptr<StoreRequest> TagWriter::take_request(Instant now) {
  if (now < next_write_time_) {
    return nullptr;
  }
  std::size_t row_count = 0;
  auto request = commits_.take_request(
      now,
      [&](const auto& record) {
        ++row_count;
        return std::optional(record->get_tags().take_write(record->get_source()));
      },
      [this](Instant time, ConnectionRecord& record, const TagOperation& /*operation*/,
             const std::optional<TagRow>& row) { finish_write(time, record, row); });
  if (context_.queue.is_store_shared()) {
    next_write_time_ = now + get_write_interval(row_count);
  }
  return request;
}

void TagWriter::finish_write(Instant now, ConnectionRecord& record,
                             const std::optional<TagRow>& row) {
  if (row) {
    publish_row(record, *row);
  } else if (record.is_active()) {
    // This removes its deliveries. The next attach creates the row again.
    record.handle_end(now);
  }
  DeliveryList deliveries = record.get_tags().finish_write();
  move_elements(deliveries, context_.deliveries);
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
      context_.queue.add_foreign_tags(source, other->get_tags().get_stream_id(), row);
    }
  }
}

}  // namespace pullwire
