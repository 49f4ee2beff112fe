// The input is an attach request or reply. What decodes survives being encoded and decoded again.
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "wire/attach.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire;
  const auto input = std::as_bytes(std::span(data, size));
  if (const auto request = decode_attach_request(input)) {
    const auto bytes = encode_attach_request(*request);
    const auto copy = decode_attach_request(bytes);
    PW_CHECK(copy && encode_attach_request(*copy) == bytes);
  }
  const auto bytes = encode_attach_reply(decode_attach_reply(input));
  PW_CHECK(encode_attach_reply(decode_attach_reply(bytes)) == bytes);
  return 0;
}
