#include "receiver/fleet/member_list_publisher.hpp"

#include "receiver/session/connection_table.hpp"

namespace pullwire {
namespace {

constexpr Duration kMinRepeatInterval = 500ms;

}  // namespace

void MemberListPublisher::add_subscriber(ConnectionId connection_id, std::string group_name,
                                         std::uint64_t digest) {
  subscribers_.push_back({connection_id, std::move(group_name), digest});
  published_generation_.reset();
}

Instant MemberListPublisher::update_transfers() {
  if (published_generation_ == cache_.get_generation()) {
    return kNever;
  }
  std::erase_if(subscribers_, [this](const Subscriber& subscriber) {
    return connections_.find_connection(subscriber.connection_id) == nullptr;
  });
  Instant send_time = kNever;
  for (Subscriber& subscriber : subscribers_) {
    if (const auto& list = cache_.get_list(subscriber.group_name);
        list->digest != subscriber.digest) {
      subscriber.digest = list->digest;
      ++subscriber.transfer_number;
      subscriber.list = list;
      subscriber.acked_size = 0;
      subscriber.send_time = Instant::min();
    }
    send_time = std::min(send_time, subscriber.send_time);
  }
  published_generation_ =
      send_time == kNever ? std::optional(cache_.get_generation()) : std::nullopt;
  return send_time;
}

bool MemberListPublisher::handle_ack(const MemberListAckFrame& frame) {
  const auto subscriber =
      std::ranges::find(subscribers_, frame.connection_id, &Subscriber::connection_id);
  if (subscriber == subscribers_.end() || !subscriber->list ||
      frame.transfer_number != subscriber->transfer_number ||
      frame.received_size <= subscriber->acked_size) {
    return false;
  }
  subscriber->acked_size = frame.received_size;
  if (frame.received_size >= subscriber->list->bytes.size()) {
    subscriber->list.reset();
  }
  subscriber->send_time = subscriber->list ? Instant::min() : kNever;
  return subscriber->list != nullptr;
}

void MemberListPublisher::write_fragment(Instant now, Duration round_trip_time,
                                         ByteWriter& writer) {
  Subscriber& subscriber = *std::ranges::min_element(subscribers_, {}, &Subscriber::send_time);
  const std::span<const std::byte> bytes = subscriber.list->bytes;
  const std::size_t size = std::min(bytes.size() - subscriber.acked_size, kMaxMemberFragmentSize);
  write_frame(writer,
              MemberListFrame{subscriber.connection_id, subscriber.transfer_number,
                              static_cast<std::uint32_t>(bytes.size()), subscriber.acked_size,
                              bytes.subspan(subscriber.acked_size, size)});
  subscriber.send_time = now + std::max(kMinRepeatInterval, 2 * round_trip_time);
}

}  // namespace pullwire
