#include "lab/load/workload.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>

#include "lab/load/payload.hpp"
#include "tests/load/scenario_text.hpp"

namespace pullwire::lab {
namespace {

std::vector<ScheduledMessage> generate_messages(const Scenario& scenario, std::uint32_t gateway = 0,
                                                std::uint32_t aggregator = 0) {
  const Workload workload(scenario);
  auto messages = workload.generate_messages(gateway, aggregator);
  EXPECT_LE(messages.size(), workload.get_count_bound(gateway, aggregator));
  EXPECT_TRUE(std::ranges::is_sorted(messages, {}, &ScheduledMessage::due));
  return messages;
}

double count_due(const std::vector<ScheduledMessage>& messages, Duration begin, Duration end) {
  return std::ranges::count_if(messages, [&](const ScheduledMessage& message) {
    return message.due >= begin && message.due < end;
  });
}

TEST(Workload, DependsOnlyOnSeedGatewayAndAggregator) {
  const Scenario scenario = make_scenario({"aggregators.count=2"});
  const auto messages = generate_messages(scenario);
  EXPECT_EQ(messages, generate_messages(scenario));
  EXPECT_NE(messages, generate_messages(scenario, 1, 0));
  EXPECT_NE(messages, generate_messages(scenario, 0, 1));
  EXPECT_NE(messages, generate_messages(make_scenario({"seed=2"})));
}

TEST(Workload, SplitsTheRateByZipfWeights) {
  const Scenario scenario = make_scenario({"load.zipf=1"});
  for (std::uint32_t gateway = 0; gateway < 4; ++gateway) {
    const double expected = 10'000 / (1 + 1 / 2.0 + 1 / 3.0 + 1 / 4.0) / (gateway + 1);
    EXPECT_NEAR(generate_messages(scenario, gateway).size(), expected, expected * 0.1);
  }
}

TEST(Workload, DrawsLogUniformSizesFromWeightedBands) {
  const auto messages = generate_messages(make_scenario({"load.messages_per_s=8000"}));
  const auto get_share = [&](std::uint64_t low, std::uint64_t high) {
    const double count = std::ranges::count_if(messages, [&](const ScheduledMessage& message) {
      return message.size >= low && message.size < high;
    });
    return count / messages.size();
  };
  EXPECT_NEAR(get_share(1_KiB, 2_KiB), 0.45, 0.015);
  EXPECT_NEAR(get_share(16_KiB, 64_KiB), 0.05, 0.01);
  EXPECT_DOUBLE_EQ(get_share(1_KiB, 4_KiB + 1) + get_share(16_KiB, 256_KiB + 1), 1);
}

TEST(Workload, AppliesSetLoadAndBursts) {
  const Scenario scenario = make_scenario({}, R"(
[[events]]
at_s = 2
kind = "set_load"
messages_per_s = 0
for_s = 3
[[events]]
at_s = 3
kind = "burst"
count = 500
size_kib = 1024
)");
  const auto messages = generate_messages(scenario);
  EXPECT_EQ(count_due(messages, 2s, 5s), 500);
  EXPECT_EQ(std::ranges::count(messages, ScheduledMessage{3s, 1_MiB}), 500);
  EXPECT_NEAR(count_due(messages, 5s, 10s), 1250, 125);
  EXPECT_EQ(Workload(scenario).get_max_size(), 1_MiB);
}

TEST(Workload, TimeDilationStretchesTheSameMessages) {
  const auto messages = generate_messages(make_scenario());
  const auto dilated = generate_messages(dilate_time(make_scenario(), 5));
  ASSERT_EQ(dilated.size(), messages.size());
  EXPECT_EQ(dilated.back().size, messages.back().size);
  EXPECT_NEAR(to_seconds(dilated.back().due), 5 * to_seconds(messages.back().due), 1e-6);
}

TEST(Payload, VerificationDetectsEveryFlippedByte) {
  for (const std::uint32_t size : {0, 1, 63, 64, 65, 1000}) {
    const SharedPayload payload = generate_payload(1, {2, 3, 4}, size);
    std::vector<std::byte> bytes(payload.bytes.begin(), payload.bytes.end());
    ASSERT_EQ(bytes.size(), size);
    EXPECT_TRUE(verify_payload(1, {2, 3, 4}, bytes));
    for (std::byte& byte : bytes) {
      byte ^= std::byte{0x10};
      EXPECT_FALSE(verify_payload(1, {2, 3, 4}, bytes));
      byte ^= std::byte{0x10};
    }
  }
}

TEST(Payload, VerificationDetectsAnotherMessageAndTruncation) {
  const SharedPayload payload = generate_payload(1, {2, 3, 4}, 256);
  EXPECT_FALSE(verify_payload(9, {2, 3, 4}, payload.bytes));
  EXPECT_FALSE(verify_payload(1, {9, 3, 4}, payload.bytes));
  EXPECT_FALSE(verify_payload(1, {2, 9, 4}, payload.bytes));
  EXPECT_FALSE(verify_payload(1, {2, 3, 9}, payload.bytes));
  EXPECT_FALSE(verify_payload(1, {2, 3, 4}, payload.bytes.first(128)));
}

std::string generate_payments(MessageKey key, std::uint32_t size) {
  const SharedPayload payload = generate_payload(1, key, size, PayloadKind::payments);
  return {reinterpret_cast<const char*>(payload.bytes.data()), payload.bytes.size()};
}

/// Expects matching tags, and returns how often each element occurs.
std::map<std::string, int> count_elements(const std::string& text) {
  std::map<std::string, int> counts;
  std::vector<std::string> open_names;
  for (std::size_t offset = 0; offset != std::string::npos; offset = text.find('<', offset + 1)) {
    const std::string name = text.substr(offset + 1, text.find_first_of(" >", offset) - offset - 1);
    if (!open_names.empty() && name == "/" + open_names.back()) {
      open_names.pop_back();
    } else {
      ++counts[open_names.emplace_back(name)];
    }
  }
  EXPECT_THAT(open_names, testing::IsEmpty()) << text;
  return counts;
}

TEST(Payload, PaymentsAreWellFormedAtEverySize) {
  for (std::uint32_t size = 1024; size < 4_MiB; size += 1 + size / 4096 * size / 4) {
    const std::string text = generate_payments({15'999, 31, 4'000'000 + size}, size);
    ASSERT_EQ(text.size(), size);
    ASSERT_THAT(text, testing::EndsWith("</Document>"));
    ASSERT_THAT(text, testing::HasSubstr(
                          fmt::format("<NbOfTxs>{}<", count_elements(text).at("CdtTrfTxInf"))));
  }
}

TEST(Payload, VerificationOfPaymentsDetectsEveryChange) {
  const auto verify_text = [](MessageKey key, std::string_view text) {
    return verify_payload(1, key, std::as_bytes(std::span(text)), PayloadKind::payments);
  };
  for (const std::uint32_t size : {0, 1, 300, 2048}) {
    std::string text = generate_payments({2, 3, 4}, size);
    ASSERT_EQ(text.size(), size);
    EXPECT_TRUE(verify_text({2, 3, 4}, text));
    for (char& character : text) {
      ++character;
      EXPECT_FALSE(verify_text({2, 3, 4}, text));
      --character;
    }
  }
  const std::string text = generate_payments({2, 3, 4}, 2048);
  EXPECT_FALSE(verify_text({2, 3, 5}, text));
  EXPECT_FALSE(verify_text({2, 3, 4}, text.substr(0, 2047)));
}

TEST(Payload, RepeatsNoSequenceOfEightBytes) {
  const SharedPayload payload = generate_payload(1, {}, 64_KiB);
  const std::string_view text(reinterpret_cast<const char*>(payload.bytes.data()), 64_KiB);
  std::set<std::string_view> sequences;
  for (std::size_t offset = 0; offset + 8 <= text.size(); ++offset) {
    ASSERT_TRUE(sequences.insert(text.substr(offset, 8)).second) << offset;
  }
}

}  // namespace
}  // namespace pullwire::lab
