#include "handshake/tls_exchange.hpp"

#include <fmt/format.h>

#include <utility>

namespace pullwire {
namespace {

using PayloadSize = std::uint32_t;

}  // namespace

Status TlsExchange::process_input() {
  Status status = session_->read_records(channel_->take_input(), plaintext_);
  if (status && is_established() && !unsent_plaintext_.empty()) {
    status = session_->write_plaintext(std::exchange(unsent_plaintext_, {}));
  }
  std::vector<std::byte> records;
  session_->drain_output(records);
  channel_->write_bytes(records);
  if (const std::size_t size = get_payload_size().value_or(0);
      status && size > kMaxHandshakePayloadSize) {
    return Error{ErrorCode::protocol,
                 fmt::format("the handshake payload has {} bytes; the limit is {}", size,
                             kMaxHandshakePayloadSize)};
  }
  return status;
}

void TlsExchange::set_payload(std::span<const std::byte> payload) {
  PW_CHECK(payload.size() <= kMaxHandshakePayloadSize);
  unsent_plaintext_.resize(sizeof(PayloadSize) + payload.size());
  ByteWriter writer(unsent_plaintext_);
  writer.write_fixed(static_cast<PayloadSize>(payload.size()));
  writer.write_bytes(payload);
}

std::optional<std::size_t> TlsExchange::get_payload_size() const {
  if (plaintext_.size() < sizeof(PayloadSize)) {
    return std::nullopt;
  }
  return ByteReader(plaintext_).read_fixed<PayloadSize>();
}

std::optional<std::vector<std::byte>> TlsExchange::take_payload() {
  const auto size = get_payload_size();
  if (!size || plaintext_.size() < sizeof(PayloadSize) + *size) {
    return std::nullopt;
  }
  plaintext_.erase(plaintext_.begin(), plaintext_.begin() + sizeof(PayloadSize));
  plaintext_.resize(*size);
  return std::exchange(plaintext_, {});
}

Result<AuthenticatedPeer> TlsExchange::export_peer(const TlsEngine& engine) {
  auto peer = session_->export_peer();
  if (peer) {
    if (const Status status = engine.verify_peer(*peer->identity); !status) {
      return status.error();
    }
  }
  return peer;
}

}  // namespace pullwire
