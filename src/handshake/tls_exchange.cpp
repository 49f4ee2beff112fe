#include "handshake/tls_exchange.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace pullwire {
namespace {

using PayloadSize = std::uint32_t;

// No release has this version. Stating it keeps peers tolerant of versions that they do not know.
constexpr std::uint32_t kGreasedVersion = 0x1a2a3a4a;

}  // namespace

Status TlsExchange::process_input() {
  Status status = session_->read_records(channel_->take_input(), plaintext_);
  if (status && is_established() && !unsent_plaintext_.empty()) {
    status = session_->write_plaintext(std::exchange(unsent_plaintext_, {}));
  }
  std::vector<std::byte> records;
  session_->drain_output(records);
  channel_->write_bytes(records);
  return status && !payload_size_ ? read_preamble() : status;
}

void TlsExchange::set_payload(std::span<const std::byte> payload) {
  PW_CHECK(payload.size() <= kMaxHandshakePayloadSize);
  unsent_plaintext_.resize(1 + sizeof(kGreasedVersion) + versions_.size_bytes() +
                           sizeof(PayloadSize) + payload.size());
  ByteWriter writer(unsent_plaintext_);
  writer.write_fixed(static_cast<std::uint8_t>(1 + versions_.size()));
  writer.write_fixed(kGreasedVersion);
  for (const std::uint32_t version : versions_) {
    writer.write_fixed(version);
  }
  writer.write_fixed(static_cast<PayloadSize>(payload.size()));
  writer.write_bytes(payload);
}

Status TlsExchange::read_preamble() {
  ByteReader reader(plaintext_);
  const std::size_t version_count = reader.read_fixed<std::uint8_t>();
  std::uint32_t best_version = 0;
  for (std::size_t index = 0; index < version_count; ++index) {
    const auto version = reader.read_fixed<std::uint32_t>();
    if (std::ranges::count(versions_, version) != 0) {
      best_version = std::max(best_version, version);
    }
  }
  const std::size_t size = reader.read_fixed<PayloadSize>();
  if (!reader.is_valid()) {
    return {};
  }
  if (best_version != kProtocolVersion) {
    return Error{ErrorCode::version_mismatch,
                 fmt::format("the handshake uses protocol version {}, which is not the highest "
                             "that both ends state; its packets may have been tampered with",
                             kProtocolVersion)};
  }
  if (size > kMaxHandshakePayloadSize) {
    return Error{ErrorCode::protocol,
                 fmt::format("the handshake payload has {} bytes; the limit is {}", size,
                             kMaxHandshakePayloadSize)};
  }
  payload_size_ = size;
  plaintext_.erase(plaintext_.begin(),
                   plaintext_.end() - static_cast<std::ptrdiff_t>(reader.get_remaining()));
  return {};
}

std::optional<std::vector<std::byte>> TlsExchange::take_payload() {
  if (!payload_size_ || plaintext_.size() < *payload_size_ ||
      std::exchange(is_payload_taken_, true)) {
    return std::nullopt;
  }
  plaintext_.resize(*payload_size_);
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
