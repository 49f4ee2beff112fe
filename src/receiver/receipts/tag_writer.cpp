#include "receiver/receipts/tag_writer.hpp"

#include "base/containers.hpp"
#include "receiver/shard_context.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxUnpacedRowCount = 8;
constexpr Duration kIntervalPerRow = 300us;
constexpr Duration kMaxWriteInterval = 50ms;

/// Returns the minimum time from the start of a transaction to the next start, if messages wait for
/// `row_count` of its rows. Without it, the transactions of a busy shard take the database's CPU
/// and log syncs from the application's transactions.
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
  if (auto ready = record.get_tags().add_delivery(std::move(delivery))) {
    context_.deliveries.push_back(std::move(ready));
  } else if (record.get_tags().has_due_write()) {
    schedule_write(record);
  }
}

void TagWriter::schedule_write(ConnectionRecord& record) {
  if (record.get_tags().mark_queued()) {
    commits_.add_record(record.shared_from_this());
  }
}

void TagWriter::run_timers(Instant now, ConnectionRecord& record) {
  if (record.get_tags().needs_renewal(now)) {
    schedule_write(record);
  }
}

void TagWriter::release_reservation(ConnectionRecord& record) {
  PendingTags& tags = record.get_tags();
  // A queued write would otherwise reserve.
  if (!tags.is_releasing() && (tags.has_reservation() || tags.is_queued())) {
    tags.request_release();
    schedule_write(record);
  }
}

std::vector<ConnectionRecord*> TagWriter::list_row_records(const ConnectionKey& key) const {
  const auto is_unnamed = [](const ConnectionKey& other) {
    return other.outbox_name.starts_with(kUnnamedOutboxPrefix);
  };
  std::vector<ConnectionRecord*> records = context_.list_records(key.sender_name);
  std::erase_if(records, [&](ConnectionRecord* record) {
    const ConnectionKey& other = record->get_source().key;
    return other.connection_name != key.connection_name ||
           (other.outbox_name != key.outbox_name && !(is_unnamed(key) && is_unnamed(other)));
  });
  return records;
}

bool TagWriter::prepare_attach(const ConnectionKey& key, const AttachRequest& request) {
  bool is_ready = true;
  for (ConnectionRecord* record : list_row_records(key)) {
    PendingTags& tags = record->get_tags();
    if (tags.get_stream_id() == request.streams.back().stream_id) {
      continue;
    }
    // The ownership of `key` may continue, and then still commit the tags that it has handed over.
    const bool needs_release = record->get_source().key == key
                                   ? record->is_active() && tags.needs_release()
                                   : request.is_first_attach && tags.has_reservation();
    if (needs_release && !tags.is_releasing()) {
      tags.request_release();
      schedule_write(*record);
    }
    is_ready &= !tags.is_releasing();
  }
  return is_ready;
}

void TagWriter::handle_attach(ConnectionRecord& record, const AttachRequest& request,
                              const TagRow& row) {
  record.get_tags().handle_attach(request, row);
  context_.queue.add_foreign_tags(record.get_source(), record.get_tags().get_stream_id(), row);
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
        row_count += record->get_tags().has_due_write() ? 1 : 0;
        return std::optional(record->get_tags().take_write(now, record->get_source()));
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
    // A resubmission may overtake its original, if that is still queued for another unnamed outbox.
    for (ConnectionRecord* other : list_row_records(record.get_source().key)) {
      context_.queue.add_foreign_tags(other->get_source(), other->get_tags().get_stream_id(), *row);
    }
  } else if (record.is_active()) {
    // This removes its deliveries. The next attach creates the row again.
    record.handle_end(now);
  }
  DeliveryList deliveries = record.get_tags().finish_write(row.value_or(TagRow()));
  move_elements(deliveries, context_.deliveries);
}

}  // namespace pullwire
