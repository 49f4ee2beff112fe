#include "files/reserved_headers.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "files/file_identity.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kSourceHeader = "pullwire-source";

}  // namespace

Header make_source_header(const SourceAttributes& attributes) {
  return {kSourceHeader, fmt::format("{:020} {:020} {:020} {}", attributes.modification_time,
                                     attributes.version_time, attributes.send_time,
                                     to_string(attributes.legacy_id.value()))};
}

std::optional<SourceAttributes> parse_source_header(const std::vector<Header>& headers) {
  const auto header = std::ranges::find(headers, kSourceHeader, &Header::name);
  if (header == headers.end()) {
    return std::nullopt;
  }
  SourceAttributes attributes;
  std::istringstream fields(header->value);
  fields >> attributes.modification_time >> attributes.version_time >> attributes.send_time;
  const bool is_valid = fields && attributes.version_time >= 0 && attributes.send_time >= 0;
  std::string legacy_id;
  fields >> legacy_id;
  attributes.legacy_id = parse_transfer_id(legacy_id);
  return is_valid ? std::optional(attributes) : std::nullopt;
}

std::vector<Header> list_user_headers(std::vector<Header> headers) {
  std::erase_if(headers, [](const Header& header) {
    return header.name == kSourceHeader || header.name == kKeepExistingHeader ||
           header.name == kProbeHeader || header.name == kRepeatHeader;
  });
  return headers;
}

}  // namespace pullwire::tool
