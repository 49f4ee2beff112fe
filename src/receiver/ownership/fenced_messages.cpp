#include "receiver/ownership/fenced_messages.hpp"

namespace pullwire {
namespace {

/// Covers the attaches of all connections of a group after a restart of its database.
constexpr Duration kRetentionTime = 3s;

}  // namespace

void FencedMessages::start_retention(Instant now, const DeliverySource& source,
                                     const Attachment& attachment) {
  take_messages(source.key, attachment);
  connections_[source.key] = {source.ownership, source.generation, attachment,
                              now + kRetentionTime};
}

std::uint64_t FencedMessages::keep_message(Delivery& delivery) {
  const auto found = connections_.find(delivery.source->key);
  if (found == connections_.end()) {
    return 0;
  }
  Connection& connection = found->second;
  if (delivery.source->ownership != connection.ownership ||
      delivery.generation != connection.generation ||
      delivery.admission_index < connection.attachment.first_admission_index ||
      delivery.is_malformed || delivery.has_pending_cancellation() ||
      connection.messages.contains(delivery.id.sequence)) {
    return 0;
  }
  // The pool then does not reuse the buffer.
  delivery.payload.share_ownership();
  connection.messages[delivery.id.sequence] = {
      .stream_id = delivery.id.stream_id,
      .tag = delivery.tag,
      .payload = delivery.payload,
      .fingerprint = delivery.fingerprint,
      .drop_time = delivery.drop_time,
      .deadline_arrival_time = delivery.deadline_arrival_time,
      .transfer_time = delivery.transfer_time,
      .is_ordered = delivery.is_ordered,
      .has_headers = delivery.has_headers,
      .saved_size = delivery.saved_size};
  connection.charge += delivery.get_charge();
  return delivery.get_charge();
}

FencedMessages::MessageMap FencedMessages::take_messages(const ConnectionKey& key,
                                                         const Attachment& attachment) {
  const auto node = connections_.extract(key);
  if (!node) {
    return {};
  }
  Connection& connection = node.mapped();
  memory_.release_fetched(connection.charge);
  const bool is_continued = connection.attachment.session_id == attachment.session_id &&
                            connection.attachment.instance_id == attachment.instance_id;
  return is_continued ? std::move(connection.messages) : MessageMap();
}

void FencedMessages::remove_expired_messages(Instant now) {
  std::erase_if(connections_, [&](const auto& entry) {
    const bool has_expired = now >= entry.second.expiry;
    if (has_expired) {
      memory_.release_fetched(entry.second.charge);
    }
    return has_expired;
  });
}

}  // namespace pullwire
