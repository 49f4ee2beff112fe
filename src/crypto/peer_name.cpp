#include "crypto/peer_name.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::size_t kMaxLabelSize = 63;

bool is_label_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
         (character >= '0' && character <= '9') || character == '-' || character == '_';
}

bool is_valid_label(std::string_view label) {
  return !label.empty() && label.size() <= kMaxLabelSize && label.front() != '-' &&
         label.back() != '-' && std::ranges::all_of(label, is_label_character);
}

}  // namespace

Status validate_peer_name(std::string_view name) {
  bool is_valid = name.size() <= kMaxPeerNameSize;
  for (std::size_t begin = 0; is_valid && begin <= name.size();) {
    const std::size_t end = std::min(name.find('.', begin), name.size());
    is_valid = is_valid_label(name.substr(begin, end - begin));
    begin = end + 1;
  }
  if (is_valid) {
    return {};
  }
  std::string printable(name.substr(0, kMaxPeerNameSize));
  std::ranges::replace_if(
      printable, [](char character) { return character < ' ' || character > '~'; }, '?');
  return Error{ErrorCode::invalid_argument,
               fmt::format("the name \"{}\" is not a DNS name: expected dot-separated labels of 1 "
                           "to {} letters, digits, '_' or inner '-', and at most {} bytes",
                           printable, kMaxLabelSize, kMaxPeerNameSize)};
}

}  // namespace pullwire
