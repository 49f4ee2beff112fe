#include "sender/connection/endpoint_table.hpp"

namespace pullwire {

ReceiverEndpoint* EndpointTable::find_endpoint(const ResolvedReceiver& receiver) const {
  const auto found = std::ranges::find(endpoints_, receiver, &ReceiverEndpoint::get_receiver);
  return found != endpoints_.end() ? found->get() : nullptr;
}

ReceiverEndpoint& EndpointTable::find_or_create_endpoint(const ResolvedReceiver& receiver) {
  if (ReceiverEndpoint* endpoint = find_endpoint(receiver)) {
    return *endpoint;
  }
  endpoints_.push_back(std::make_unique<ReceiverEndpoint>(context_, receiver));
  context_.poll_schedule.set_endpoint_count(endpoints_.size());
  return *endpoints_.back();
}

std::size_t EndpointTable::find_index(const ReceiverEndpoint& endpoint) const {
  return static_cast<std::size_t>(
      std::ranges::find(endpoints_, &endpoint, &std::unique_ptr<ReceiverEndpoint>::get) -
      endpoints_.begin());
}

void EndpointTable::remove_other_endpoints(
    const std::set<const ReceiverEndpoint*>& used_endpoints) {
  std::erase_if(endpoints_, [&](const auto& endpoint) {
    if (used_endpoints.contains(endpoint.get()) || endpoint->has_attachments() ||
        endpoint->get_session() != nullptr) {
      return false;
    }
    if (context_.resolver != nullptr) {
      context_.resolver->forget_receiver(endpoint->get_receiver());
    }
    return true;
  });
  context_.poll_schedule.set_endpoint_count(endpoints_.size());
}

}  // namespace pullwire
