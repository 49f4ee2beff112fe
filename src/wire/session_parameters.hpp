// What a handshake carries: the parameters of the session, around the attach of connection 0.
#pragma once

#include <optional>
#include <vector>

#include "pullwire/result.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {

/// Each end states the optional features that it has. Unknown bits are ignored, so a later
/// feature needs no new wire version.
enum class Capability : std::uint64_t {
  /// Always stated, and never given a meaning.
  grease = 64,
};

struct Capabilities {
  std::uint64_t bits = 0;

  bool contains(Capability capability) const {
    return (bits & static_cast<std::uint64_t>(capability)) != 0;
  }
  void insert(Capability capability) { bits |= static_cast<std::uint64_t>(capability); }
};

struct HandshakeRequest {
  std::vector<std::byte> attach_request;
  Capabilities capabilities;
};

struct SessionParameters {
  SessionId session_id;
  /// The first standing credit, which may be 0.
  std::uint64_t first_window = 0;
  Capabilities capabilities;
  /// Absent if the receiver's resets cannot be verified.
  std::optional<ResetToken> reset_token;
};

struct HandshakeReplyBody {
  std::vector<std::byte> attach_reply;
  /// Absent if the receiver keeps no session, which requires that `attach_reply` is a refusal.
  std::optional<SessionParameters> session;
};

std::vector<std::byte> encode_handshake_request(const HandshakeRequest& request);
Result<HandshakeRequest> decode_handshake_request(std::span<const std::byte> bytes);
std::vector<std::byte> encode_handshake_reply(const HandshakeReplyBody& reply);
Result<HandshakeReplyBody> decode_handshake_reply(std::span<const std::byte> bytes);

}  // namespace pullwire
