// What the gateway and aggregator applications need from a transport.
#pragma once

#include <string>
#include <vector>

#include "lab/record/records.hpp"

namespace pullwire::lab {

/// One gateway's part of a GatewayLaunch.
struct GatewayEndpoints {
  std::uint32_t gateway = 0;
  /// One local address per path. An empty string lets the routing table decide.
  std::vector<std::string> uplinks;
  std::vector<std::string> aggregators;
  std::vector<std::string> standbys;
  bool emulated = true;
};

class GatewayListener {
 public:
  virtual ~GatewayListener() = default;
  virtual void handle_connected(std::uint32_t aggregator) = 0;
  virtual void handle_disconnected(ReconnectCause cause) = 0;
  virtual void handle_outcome(std::uint32_t aggregator, std::uint64_t index, Outcome outcome) = 0;
  /// The outbox has stored the submitted messages with an index below `end_index`.
  virtual void handle_stored(std::uint32_t aggregator, std::uint64_t end_index) = 0;
  /// The aggregator has settled `settled_index`, which the outbox does not know.
  virtual void handle_outbox_behind(std::uint32_t aggregator, std::uint64_t settled_index) = 0;
};

/// What a durable outbox held for one aggregator.
struct OutboxContents {
  /// One past the last index that was stored.
  std::uint64_t end_index = 0;
  std::vector<std::uint64_t> pending_indexes;
};

/// Used by one thread.
class GatewayTransport {
 public:
  virtual ~GatewayTransport() = default;
  /// Starts connecting to every aggregator. Called once, before any other method.
  virtual Status connect_all() = 0;
  /// Returns `would_block` while the send buffer is full. Indexes are consecutive.
  virtual Status try_send(std::uint32_t aggregator, std::uint32_t index,
                          const SharedPayload& payload) = 0;
  /// Transmits what it can. Called before each wait.
  virtual void flush_sends() {}
  /// Reports what has happened, waiting up to `timeout`. Returns early when a send may succeed.
  virtual void poll_events(Duration timeout, GatewayListener& listener) = 0;
  virtual void announce_message(std::uint32_t /*aggregator*/, std::uint32_t /*size*/,
                                Duration /*delay*/) {}
  virtual OutboxContents get_outbox_contents(std::uint32_t /*aggregator*/) const { return {}; }
};

struct AggregatorSample {
  /// The maximum since the previous sample.
  std::uint64_t unconsumed_bytes = 0;
  /// Both are cumulative.
  std::uint64_t socket_drops = 0;
  std::uint64_t handshakes = 0;
};

/// Feeds an AggregatorApplication from its own threads, until it is destroyed.
class AggregatorTransport {
 public:
  virtual ~AggregatorTransport() = default;
  virtual AggregatorSample take_sample() = 0;
  /// Lets the application settle what it holds, for up to `timeout`, and tells the gateways.
  virtual void close(Duration /*timeout*/) {}
};

}  // namespace pullwire::lab
