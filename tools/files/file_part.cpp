#include "files/file_part.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/byte_io.hpp"
#include "common/errors.hpp"

namespace pullwire::tool {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic kMagic = {'\x89', 'P', 'W', 'F', 'I', 'L', 'E', '1'};
constexpr std::size_t kMaxNameSize = 1024;
constexpr std::size_t kMaxComponentSize = 255;
constexpr std::uint64_t kLastPart = 1;
constexpr std::uint64_t kAbortPart = 2;
constexpr std::uint64_t kMaxOffset = std::uint64_t{1} << 62U;

std::string_view get_reason_suffix(RejectionCode code) {
  if (code == RejectionCode::same_file) {
    return " is the receiver's own copy";
  }
  return code == RejectionCode::missing_part ? "; send the file again"
                                             : ", and the file may have been taken before";
}

}  // namespace

DigestBuilder::DigestBuilder() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  PW_CHECK(context_ && EVP_DigestInit(context_.get(), EVP_sha256()) == 1);
}

void DigestBuilder::add_bytes(std::span<const std::byte> bytes) {
  PW_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

void DigestBuilder::add_field(std::string_view text) {
  const std::string field = fmt::format("{}:{}", text.size(), text);
  add_bytes(std::as_bytes(std::span(field)));
}

void DigestBuilder::add_file(const UniqueDescriptor& file, std::uint64_t offset,
                             std::uint64_t end) {
  std::vector<std::byte> block(64_KiB);
  while (const auto count = static_cast<std::size_t>(
             check_call(pread(file.get(), block.data(), std::min(block.size(), end - offset),
                              static_cast<off_t>(offset)),
                        "read"))) {
    add_bytes(std::span(block).first(count));
    offset += count;
  }
}

Digest DigestBuilder::finish_digest() {
  Digest digest{};
  PW_CHECK(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1);
  return digest;
}

Rejection make_file_rejection(RejectionCode code, std::string_view subject) {
  return {code, fmt::format("{}{}", subject, get_reason_suffix(code))};
}

bool is_file_rejection(RejectionCode code, std::string_view reason) {
  return reason.ends_with(get_reason_suffix(code));
}

void check_file_name(std::string_view name) {
  const auto is_control = [](unsigned char byte) { return byte < 0x20 || byte == 0x7f; };
  bool is_valid =
      !name.empty() && name.size() <= kMaxNameSize && std::ranges::none_of(name, is_control);
  for (const auto range : std::views::split(name, '/')) {
    const std::string_view component(range.begin(), range.end());
    is_valid = is_valid && !component.empty() && component.size() <= kMaxComponentSize &&
               component != "." && component != "..";
  }
  if (!is_valid) {
    throw Rejection(RejectionCode::unusable_name,
                    fmt::format("the file name must be a relative path of at most {} bytes, "
                                "without \".\", \"..\" or control characters",
                                kMaxNameSize));
  }
}

std::size_t get_part_header_size(std::string_view name) {
  return sizeof(Magic) + sizeof(UniqueId) + sizeof(std::uint64_t) + 1 + sizeof(Digest) +
         get_varint_size(name.size()) + name.size();
}

void write_part_header(const FilePart& part, std::span<std::byte> message) {
  ByteWriter writer(message);
  writer.write_fixed(kMagic);
  writer.write_fixed(part.transfer_id);
  writer.write_fixed(part.offset);
  writer.write_varint(part.is_abort ? kAbortPart : static_cast<std::uint64_t>(part.is_last));
  writer.write_fixed(part.digest);
  writer.write_string(part.name);
}

std::optional<FilePart> parse_file_part(std::span<const std::byte> message) {
  ByteReader reader(message);
  if (reader.read_fixed<Magic>() != kMagic) {
    return std::nullopt;
  }
  FilePart part{.transfer_id = reader.read_fixed<UniqueId>(),
                .offset = reader.read_fixed<std::uint64_t>()};
  const std::uint64_t kind = reader.read_varint(kAbortPart);
  part.is_last = kind == kLastPart;
  part.is_abort = kind == kAbortPart;
  part.digest = reader.read_fixed<Digest>();
  part.name = reader.read_string(kMaxNameSize);
  part.data = reader.read_bytes(reader.get_remaining());
  if (!reader.is_valid() || part.offset > kMaxOffset) {
    throw Rejection(RejectionCode::malformed_part, "the file header is truncated or invalid");
  }
  check_file_name(part.name);
  return part;
}

}  // namespace pullwire::tool
