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
          addresses_[resolution.receiver.name] = resolution.addresses;
        },
        std::move(look_up));
  }

  Addresses get_addresses(const std::string& name) {
    const std::lock_guard lock(mutex_);
    return addresses_[name];
  }

  const Address ipv4 = Address::from_ipv4(INADDR_LOOPBACK, 1);

 private:
  std::mutex mutex_;
  std::map<std::string, Addresses> addresses_;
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
  resolver.request_addresses({.name = "first", .address_texts = {"unanswered:1", "answered:1"}});
  resolver.request_addresses({.name = "second", .address_texts = {"other:1"}});
  wait_until([&] { return !get_addresses("first").empty() && !get_addresses("second").empty(); });
  resolver.stop();
  answer.set_value();
}

TEST_F(NameResolverTest, ARefreshOfThePrimaryLeavesTheStandbysAlone) {
  const auto counts = std::make_shared<std::array<std::atomic<int>, 2>>();
  NameResolver resolver = create_resolver([address = ipv4, counts](const HostAndPort& endpoint) {
    ++counts->at(endpoint.host == "primary" ? 0 : 1);
    return Addresses{address};
  });
  resolver.request_addresses({.name = "standby", .address_texts = {"standby:1"}});
  wait_until([&] {
    resolver.request_addresses({.name = "primary", .address_texts = {"primary:1"}});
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
  resolver.request_addresses({.name = "receiver", .address_texts = {"name:1"}});
  wait_until([&] { return !get_addresses("receiver").empty(); });
  EXPECT_EQ(get_addresses("receiver").at(1), ipv4);
}

TEST_F(NameResolverTest, AScopeFollowsItsInterfaceWhenThatIsCreatedAgain) {
  const auto parsed = unwrap_result(
      parse_receiver_address({.name = "receiver", .addresses = {"[fe80::2%absent0]:7400"}}));
  NameResolver resolver = create_resolver(
      [index = std::make_shared<std::atomic<std::uint32_t>>(70)](const HostAndPort&) {
        return Addresses{{.ip = {0xfe, 0x80}, .scope_id = ++*index}};
      });
  resolver.request_addresses(parsed);
  wait_until([&] {
    return !get_addresses("receiver").empty() && get_addresses("receiver")[0].scope_id >= 72;
  });
}

TEST_F(NameResolverTest, AReceiverNameMayEndWithTheDotOfTheRoot) {
  const auto parsed = unwrap_result(
      parse_connect_options({.name = "agg1.example.", .addresses = {"agg1.example.:7400"}}));
  EXPECT_EQ(parsed.receivers.at(0).name, "agg1.example");
  EXPECT_EQ(parsed.receivers.at(0).address_texts.at(0), "agg1.example.:7400");
}

}  // namespace
}  // namespace pullwire
