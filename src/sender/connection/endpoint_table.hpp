// The endpoints of one sender.
#pragma once

#include <set>

#include "sender/connection/receiver_endpoint.hpp"

namespace pullwire {

/// Has one endpoint per distinct ResolvedReceiver. Its indexes are those of the PollSchedule.
class EndpointTable {
 public:
  explicit EndpointTable(SenderContext& context) : context_(context) {}

  auto begin() const { return endpoints_.begin(); }
  auto end() const { return endpoints_.end(); }
  std::size_t size() const { return endpoints_.size(); }
  ReceiverEndpoint& operator[](std::size_t index) const { return *endpoints_[index]; }

  /// Returns null if there is none.
  ReceiverEndpoint* find_endpoint(const ResolvedReceiver& receiver) const;
  ReceiverEndpoint& find_or_create_endpoint(const ResolvedReceiver& receiver);
  std::size_t find_index(const ReceiverEndpoint& endpoint) const;
  /// Destroys the endpoints that are idle and not among `used_endpoints`.
  void remove_other_endpoints(const std::set<const ReceiverEndpoint*>& used_endpoints);

 private:
  SenderContext& context_;
  std::vector<std::unique_ptr<ReceiverEndpoint>> endpoints_;
};

}  // namespace pullwire
