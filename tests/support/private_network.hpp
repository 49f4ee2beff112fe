// Including this header runs the test program in its own network namespace, with only loopback.
// There its ports are all free, and any user may select any TCP congestion control; outside, a user
// other than root is limited to net.ipv4.tcp_allowed_congestion_control.
#pragma once

#include <gtest/gtest.h>

#include "lab/run/network_namespace.hpp"

namespace pullwire::lab {

class PrivateNetwork : public testing::Environment {
 public:
  void SetUp() override {
    const Result<UniqueDescriptor> network_namespace = enter_new_network_namespace();
    ASSERT_TRUE(network_namespace) << network_namespace.error().message;
    const Status status = configure_network_namespace({.ip_commands = "link set lo up\n"});
    ASSERT_TRUE(status) << status.error().message;
  }
};

inline const testing::Environment* const kPrivateNetwork =
    testing::AddGlobalTestEnvironment(new PrivateNetwork);

}  // namespace pullwire::lab
