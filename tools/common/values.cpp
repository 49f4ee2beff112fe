#include "common/values.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <ranges>

#include "common/errors.hpp"
#include "crypto/peer_name.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

constexpr std::array<Unit, 9> kSizeUnits = {{{"", 1},
                                             {"B", 1},
                                             {"kB", 1e3},
                                             {"KB", 1e3},
                                             {"MB", 1e6},
                                             {"GB", 1e9},
                                             {"KiB", 1 << 10},
                                             {"MiB", 1 << 20},
                                             {"GiB", 1 << 30}}};

constexpr std::array<Unit, 4> kBitUnits = {
    {{"bit", 0.125}, {"kbit", 125}, {"mbit", 125e3}, {"gbit", 125e6}}};

constexpr std::array<Unit, 6> kDurationUnits = {
    {{"", 1e9}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}, {"d", 86400e9}}};

std::string_view trim_spaces(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  constexpr double kMaxValue = 4e18;
  text = trim_spaces(text);
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const auto unit = std::ranges::find(units, trim_spaces({end, text.end()}), &Unit::name);
  if (error != std::errc() || unit == units.end() ||
      !(number >= 0 && number * unit->factor <= kMaxValue)) {
    return std::nullopt;
  }
  return std::llround(number * unit->factor);
}

std::uint64_t require_value(std::optional<std::uint64_t> value, std::string_view text,
                            std::string_view expected) {
  if (!value) {
    throw UsageError(fmt::format("\"{}\" is not {}", text, expected));
  }
  return *value;
}

std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> items;
  for (const auto item : std::views::split(text, ',')) {
    items.emplace_back(trim_spaces({item.begin(), item.end()}));
  }
  return items;
}

}  // namespace

std::uint32_t parse_count(const std::string& text) {
  std::uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || *end != '\0') {
    throw UsageError(fmt::format("\"{}\" is not an integer from 0 to {}", text, UINT32_MAX));
  }
  return count;
}

std::uint64_t parse_size(const std::string& text) {
  return require_value(parse_quantity(text, kSizeUnits), text,
                       "a size such as 4096, \"64 KiB\" or \"1.5 MB\"");
}

std::uint64_t parse_rate(const std::string& text) {
  std::string quantity(trim_spaces(text));
  if (quantity.ends_with("/s")) {
    quantity.resize(quantity.size() - 2);
  }
  // Byte units are case-sensitive, because "Mb" commonly means megabits.
  auto value = parse_quantity(quantity, std::span(kSizeUnits).subspan(1));
  std::ranges::transform(quantity, quantity.begin(), [](unsigned char c) { return tolower(c); });
  return require_value(value ? value : parse_quantity(quantity, kBitUnits), text,
                       "a rate with a unit, such as \"8 Gbit\" or \"100 MB/s\"");
}

Duration parse_duration(const std::string& text) {
  return Duration(require_value(parse_quantity(text, kDurationUnits), text,
                                "a duration such as 250ms, 10s, 5min, 2h or 365d"));
}

Uplink parse_uplink(const std::string& text) {
  Uplink uplink;
  for (const std::string& item : split_list(text)) {
    if (item == "backup") {
      uplink.backup = true;
      continue;
    }
    std::string& field = parse_numeric_address({item}) ? uplink.local_address : uplink.interface;
    if (item.empty() || !field.empty()) {
      throw UsageError(fmt::format(
          "\"{}\" is not one uplink: expected an interface, a local address or both, then "
          "optionally \",backup\"",
          text));
    }
    field = item;
  }
  return uplink;
}

std::string format_uplink(const Uplink& uplink) {
  const bool has_both = !uplink.interface.empty() && !uplink.local_address.empty();
  const std::string text = uplink.interface + (has_both ? "," : "") + uplink.local_address;
  return text.empty() ? "default" : text;
}

Compression parse_compression(const std::string& text) {
  constexpr std::array kNames = {"none", "lz4", "zstd"};
  const auto* const name = std::ranges::find(kNames, text);
  if (name == kNames.end()) {
    throw UsageError(fmt::format("{:?} is not a codec; expected none, lz4 or zstd", text));
  }
  return static_cast<Compression>(name - kNames.begin());
}

std::string parse_address(const std::string& text) {
  get_value(parse_host_and_port(text));
  return text;
}

ReceiverAddress parse_standby(const std::string& text) {
  const std::size_t separator = text.find('=');
  if (separator == std::string::npos) {
    throw UsageError(fmt::format("\"{}\" is not NAME=HOST:PORT[,HOST:PORT...]", text));
  }
  ReceiverAddress standby{parse_name(text.substr(0, separator)),
                          split_list(std::string_view(text).substr(separator + 1))};
  std::ranges::for_each(standby.addresses, parse_address);
  return standby;
}

std::string parse_name(const std::string& text) {
  check_status(validate_peer_name(text));
  return text;
}

}  // namespace pullwire::tool
