// The lookups here are stand-ins; no query leaves the process.
#include "runtime/sender/name_resolver.hpp"

#include <future>

#include "tests/runtime/endpoints.hpp"

namespace pullwire {
namespace {

using Addresses = std::vector<Address>;

class NameResolverTest : public testing::Test {
 protected:
  NameResolver create_resolver(NameResolver::LookUp look_up) {
    return NameResolver(
        [this](const NameResolver::Resolution& resolution) {
          const std::lock_guard lock(mutex_);
          addresses_[{resolution.connection_index, resolution.receiver_index}] =
              resolution.addresses;
        },
        std::move(look_up));
  }

  Addresses get_addresses(std::uint32_t connection_index, std::size_t receiver_index = 0) {
    const std::lock_guard lock(mutex_);
    return addresses_[{connection_index, receiver_index}];
  }

  const Address ipv4 = Address::from_ipv4(INADDR_LOOPBACK, 1);

 private:
  std::mutex mutex_;
  std::map<std::pair<std::uint32_t, std::size_t>, Addresses> addresses_;
};

TEST_F(NameResolverTest, AnUnansweredQueryDelaysNeitherAnotherNameNorStop) {
  std::promise<void> answer;
  NameResolver resolver = create_resolver(
      [address = ipv4, answered = answer.get_future().share()](const HostAndPort& endpoint) {
        if (endpoint.host == "unanswered") {
          answered.wait();
        }
        return Addresses{address};
      });
  resolver.add_connection({{{"unanswered", 1}, {"answered", 1}}, {{"standby", 1}}});
  resolver.add_connection({{{"other", 1}}});
  wait_until([&] {
    return !get_addresses(0).empty() && !get_addresses(0, 1).empty() && !get_addresses(1).empty();
  });
  resolver.stop();
  answer.set_value();
}

TEST_F(NameResolverTest, ARefreshOfThePrimaryLeavesTheStandbysAlone) {
  const auto counts = std::make_shared<std::array<std::atomic<int>, 2>>();
  NameResolver resolver = create_resolver([address = ipv4, counts](const HostAndPort& endpoint) {
    ++counts->at(endpoint.host == "primary" ? 0 : 1);
    return Addresses{address};
  });
  resolver.add_connection({{{"primary", 1}}, {{"standby", 1}}});
  wait_until([&] {
    resolver.refresh_connection(0, false);
    return counts->at(0) >= 3 && counts->at(1) != 0;
  });
  EXPECT_EQ(counts->at(1), 1);
}

TEST_F(NameResolverTest, ManyIpv6AddressesDoNotHideAnIpv4Address) {
  NameResolver resolver = create_resolver([address = ipv4](const HostAndPort& /*endpoint*/) {
    Addresses addresses;
    for (std::uint8_t index = 1; index <= 40; ++index) {
      addresses.push_back({.ip = {0xfd, index}, .port = 1});
    }
    addresses.push_back(address);
    return addresses;
  });
  resolver.add_connection({{{"name", 1}}});
  wait_until([&] { return !get_addresses(0).empty(); });
  EXPECT_EQ(get_addresses(0).at(1), ipv4);
}

TEST_F(NameResolverTest, AScopeFollowsItsInterfaceWhenThatIsCreatedAgain) {
  const auto parsed = unwrap_result(
      parse_connect_options({.name = "receiver", .addresses = {"[fe80::2%absent0]:7400"}}));
  NameResolver resolver = create_resolver(
      [index = std::make_shared<std::atomic<std::uint32_t>>(70)](const HostAndPort&) {
        return Addresses{{.ip = {0xfe, 0x80}, .scope_id = ++*index}};
      });
  resolver.add_connection(parsed.endpoints);
  wait_until([&] { return !get_addresses(0).empty() && get_addresses(0)[0].scope_id >= 72; });
}

TEST_F(NameResolverTest, AReceiverNameMayEndWithTheDotOfTheRoot) {
  const auto parsed = unwrap_result(
      parse_connect_options({.name = "agg1.example.", .addresses = {"agg1.example.:7400"}}));
  EXPECT_EQ(parsed.config.receivers.at(0).name, "agg1.example");
  EXPECT_EQ(parsed.endpoints.at(0).at(0).host, "agg1.example.");
}

}  // namespace
}  // namespace pullwire
