// The input is a scenario file, then optionally a NUL byte and one override.
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "lab/scenario/schedule.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire::lab;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const std::string_view text = input.substr(0, input.find('\0'));
  std::vector<std::string> overrides;
  if (text.size() < input.size()) {
    overrides.emplace_back(input.substr(text.size() + 1));
  }
  const auto scenario = parse_scenario(text, "input.toml", overrides);
  if (!scenario) {
    PW_CHECK(!scenario.error().message.empty());
    return 0;
  }
  PW_CHECK(!scenario->gateways.empty() && !scenario->gateways[0].paths.empty());
  PW_CHECK(make_load_schedule(*scenario).get_state({}) >= 0);
  PW_CHECK(make_consumer_schedule(*scenario, 0).get_state({}).consume_per_second >= 0);
  PW_CHECK(make_path_schedule(*scenario, 0, 0).get_state({}).spec.up_bits_per_second > 0);
  PW_CHECK(make_ingress_schedule(*scenario, 0).get_state({}).bits_per_second > 0);
  return 0;
}
