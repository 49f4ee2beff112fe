#include "wire/session_parameters.hpp"

#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

enum class HandshakeType : std::uint64_t {
  attach = 1,
  capabilities = 2,
  session_id = 3,
  first_window = 4,
  reset_token = 5,
};

void add_capabilities(ParameterWriter<HandshakeType>& writer, Capabilities capabilities) {
  capabilities.insert(Capability::grease);
  writer.add_parameter(HandshakeType::capabilities, capabilities.bits);
}

std::vector<std::byte> encode_session_id(const SessionId& id) {
  std::vector<std::byte> bytes(kPacketHeaderSize);
  ByteWriter writer(bytes);
  write_session_id(writer, id);
  bytes.resize(writer.get_size());
  return bytes;
}

}  // namespace

std::vector<std::byte> encode_handshake_request(const HandshakeRequest& request) {
  ParameterWriter<HandshakeType> writer;
  writer.add_parameter(HandshakeType::attach, request.attach_request);
  add_capabilities(writer, request.capabilities);
  return writer.take_bytes();
}

Result<HandshakeRequest> decode_handshake_request(std::span<const std::byte> bytes) {
  ByteReader reader(bytes);
  HandshakeRequest request;
  read_parameters<HandshakeType>(reader, [&](HandshakeType type, ByteReader& value) {
    if (type == HandshakeType::attach) {
      request.attach_request = read_remaining_bytes(value);
    } else if (type == HandshakeType::capabilities) {
      request.capabilities = {value.read_varint()};
    }
  });
  if (!reader.is_valid()) {
    return Error{ErrorCode::protocol, "the handshake request is malformed"};
  }
  return request;
}

std::vector<std::byte> encode_handshake_reply(const HandshakeReplyBody& reply) {
  ParameterWriter<HandshakeType> writer;
  writer.add_parameter(HandshakeType::attach, reply.attach_reply);
  if (reply.session) {
    writer.add_parameter(HandshakeType::session_id, encode_session_id(reply.session->session_id));
    writer.add_parameter(HandshakeType::first_window, reply.session->first_window);
    writer.add_parameter(HandshakeType::reset_token, reply.session->reset_token);
    add_capabilities(writer, reply.session->capabilities);
  }
  return writer.take_bytes();
}

Result<HandshakeReplyBody> decode_handshake_reply(std::span<const std::byte> bytes) {
  ByteReader reader(bytes);
  HandshakeReplyBody reply;
  SessionParameters session;
  bool has_session = false;
  read_parameters<HandshakeType>(reader, [&](HandshakeType type, ByteReader& value) {
    switch (type) {
      case HandshakeType::attach:
        reply.attach_reply = read_remaining_bytes(value);
        break;
      case HandshakeType::capabilities:
        session.capabilities = {value.read_varint()};
        break;
      case HandshakeType::session_id:
        session.session_id = read_session_id(value);
        has_session = true;
        break;
      case HandshakeType::reset_token:
        session.reset_token = value.read_fixed<ResetToken>();
        break;
      case HandshakeType::first_window:
        session.first_window = value.read_varint(kMaxCounter);
        break;
    }
  });
  if (!reader.is_valid()) {
    return Error{ErrorCode::protocol, "the handshake reply is malformed"};
  }
  if (has_session) {
    reply.session = session;
  }
  return reply;
}

}  // namespace pullwire
