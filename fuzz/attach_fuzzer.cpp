// The input is a request or reply of an attach or a handshake. What decodes survives being encoded
// and decoded again.
#include "base/check.hpp"
#include "fuzz/fuzz_input.hpp"
#include "wire/attach.hpp"
#include "wire/session_parameters.hpp"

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
  if (const auto request = decode_handshake_request(input)) {
    const auto copy = decode_handshake_request(encode_handshake_request(*request));
    PW_CHECK(copy && copy->attach_request == request->attach_request);
  }
  if (const auto reply = decode_handshake_reply(input)) {
    const auto body = encode_handshake_reply(*reply);
    const auto copy = decode_handshake_reply(body);
    PW_CHECK(copy && encode_handshake_reply(*copy) == body);
  }
  return 0;
}
