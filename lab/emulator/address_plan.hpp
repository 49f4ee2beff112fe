// The IPv4 addresses of an emulated network, in host byte order.
//
// All gateways share one network namespace and one local address per path index, as the kernel's
// MPTCP path manager requires. A gateway puts its index into the host part (the low 16 bits) of
// the address that it sends to, and the emulator swaps the two host parts:
//
//   gateway's view:     10.(1 + path).0.1      ->  10.(64 + endpoint).GATEWAY
//   aggregator's view:  10.(1 + path).GATEWAY  ->  10.(64 + endpoint).0.1
//
// In both views the destination names the gateway, so routes steer packets to its shard's device.
//
// A member list gives every gateway the same addresses. With lanes, a gateway therefore sends from
// a host part of its own, which has kOwnHostFlag, and both views are equal. Its leading bits name
// the shard, so that a few routing rules on the source address select the device.
#pragma once

#include <bit>
#include <cstdint>

namespace pullwire::lab {

inline constexpr std::uint32_t kEmulatedNetwork = 10U << 24U;
inline constexpr std::uint32_t kFirstPathOctet = 1;
inline constexpr std::uint32_t kFirstEndpointOctet = 64;
inline constexpr std::uint32_t kLocalHost = 1;
inline constexpr std::uint32_t kOwnHostFlag = 0x8000;

/// Gateways bind ports from [kFirstGatewayPort, kFirstGatewayPort + kGatewayPortCount). The
/// emulated NAT maps them into one of the kPortRangeCount - 1 following ranges after a rebinding.
inline constexpr std::uint16_t kFirstGatewayPort = 1024;
inline constexpr std::uint16_t kGatewayPortCount = 16'100;
inline constexpr std::uint32_t kPortRangeCount = 4;

/// An endpoint is an aggregator's primary or standby process.
constexpr std::uint32_t get_endpoint(std::uint32_t aggregator, bool is_standby) {
  return 2 * aggregator + (is_standby ? 1 : 0);
}

constexpr std::uint32_t get_path_address(std::uint32_t path, std::uint32_t host = kLocalHost) {
  return kEmulatedNetwork | (kFirstPathOctet + path) << 16U | host;
}

constexpr std::uint32_t get_endpoint_address(std::uint32_t endpoint,
                                             std::uint32_t host = kLocalHost) {
  return kEmulatedNetwork | (kFirstEndpointOctet + endpoint) << 16U | host;
}

constexpr std::uint32_t get_shard(std::uint32_t gateway, std::uint32_t shard_count) {
  return gateway % shard_count;
}

/// Returns how many trailing bits of an own host part number the gateways of one shard.
constexpr std::uint32_t count_own_host_bits(std::uint32_t shard_count) {
  return std::countr_zero(kOwnHostFlag) - std::bit_width(shard_count - 1);
}

constexpr std::uint32_t get_own_host(std::uint32_t gateway, std::uint32_t shard_count) {
  return kOwnHostFlag | get_shard(gateway, shard_count) << count_own_host_bits(shard_count) |
         gateway / shard_count;
}

/// The inverse of `get_own_host`.
constexpr std::uint32_t get_own_host_gateway(std::uint32_t host, std::uint32_t shard_count) {
  const std::uint32_t bit_count = count_own_host_bits(shard_count);
  return (host & ((1U << bit_count) - 1)) * shard_count + ((host ^ kOwnHostFlag) >> bit_count);
}

struct FlowIdentity {
  std::uint32_t gateway = 0;
  std::uint32_t path = 0;
  std::uint32_t aggregator = 0;
};

/// Decodes the addresses of the aggregator's view. A foreign address gives an index out of range.
constexpr FlowIdentity identify_flow(std::uint32_t path_address, std::uint32_t endpoint_address) {
  return {.gateway = path_address & 0xffffU,
          .path = ((path_address - kEmulatedNetwork) >> 16U) - kFirstPathOctet,
          .aggregator = (((endpoint_address - kEmulatedNetwork) >> 16U) - kFirstEndpointOctet) / 2};
}

}  // namespace pullwire::lab
