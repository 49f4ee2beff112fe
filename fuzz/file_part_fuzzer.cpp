// The input is a message for `pullwire receive`. An accepted name stays below its directory, and
// the part survives being encoded and decoded again.
#include <filesystem>

#include "files/file_part.hpp"
#include "fuzz/fuzz_input.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire::tool;
  // The input replaces everything after the magic number.
  constexpr std::size_t kMagicSize = 8;
  std::vector<std::byte> message(get_part_header_size(""));
  write_part_header({}, message);
  message.resize(kMagicSize);
  std::ranges::copy(std::as_bytes(std::span(data, size)), std::back_inserter(message));
  FilePart part;
  try {
    part = parse_file_part(message).value();
  } catch (const Rejection&) {
    return 0;
  }
  const auto path = std::filesystem::path("/inbox") / part.name.c_str();
  PW_CHECK(path.lexically_normal().native() == "/inbox/" + part.name && path.has_filename());

  std::vector<std::byte> header(get_part_header_size(part.name));
  write_part_header(part, header);
  const FilePart copy = parse_file_part(header).value();
  PW_CHECK(copy.name == part.name && copy.offset == part.offset && copy.digest == part.digest &&
           copy.is_last == part.is_last && copy.is_abort == part.is_abort && copy.data.empty());
  return 0;
}
