#include "handshake/session_reset.hpp"

#include <openssl/crypto.h>

#include <algorithm>

namespace pullwire {

void ResetTokenIssuer::set_secret(const Secret& secret) {
  const std::scoped_lock lock(mutex_);
  secret_ = secret;
}

ResetToken ResetTokenIssuer::issue_token(SessionId session_id) const {
  // This receiver's own server id is part of the message, so that another receiver with the same
  // private key does not give away the tokens of live sessions.
  std::array<std::byte, 1 + kSessionIdSize> message{};
  ByteWriter writer(message);
  writer.write_fixed(server_id_);
  write_session_id(writer, session_id);
  std::unique_lock lock(mutex_);
  const Secret secret = secret_;
  lock.unlock();
  ResetToken token{};
  std::copy_n(compute_hmac(secret, message).begin(), token.size(), token.begin());
  return token;
}

bool ResetTokenIssuer::queue_reset(const Datagram& datagram, TransmitQueue& output) const {
  if (datagram.bytes.size() <= kResetSize) {
    return false;
  }
  const PacketHeader header = read_packet_header(datagram.bytes);
  ByteWriter writer(output.reserve_datagram(kResetSize));
  write_packet_header(writer, PacketKind::reset_hint, header);
  writer.write_fixed(issue_token(header.session_id));
  output.commit_datagram(datagram.route, kResetSize, true);
  return true;
}

bool has_reset_token(std::span<const std::byte> datagram, const ResetToken& token) {
  return datagram.size() >= kResetSize &&
         CRYPTO_memcmp(&datagram[kPacketHeaderSize], token.data(), token.size()) == 0;
}

}  // namespace pullwire
