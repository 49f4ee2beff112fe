#include "lab/fake_crypto/fake_tls_engine.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "crypto/peer_name.hpp"
#include "lab/fake_crypto/checksum_protector.hpp"
#include "wire/packet_header.hpp"

namespace pullwire {
namespace {

// A flight is two keys and a name, padded to about the size of its TLS counterpart.
constexpr std::size_t kServerFlightSize = 800;
constexpr std::size_t kClientFlightSize = 600;

// A record has the layout of a protected packet, with the body's size in its header.
constexpr std::size_t kRecordOverhead = kPacketHeaderSize + kPacketTrailerSize;

class FakeTlsSession final : public TlsSession {
 public:
  /// `server_name` is set at a client.
  FakeTlsSession(std::string name, std::optional<std::string> server_name, std::uint64_t key,
                 std::size_t hello_size = 0)
      : name_(std::move(name)), server_name_(std::move(server_name)), key_(key) {
    if (server_name_) {
      write_flight(hello_size);
    }
  }

  Status read_records(std::span<const std::byte> records,
                      std::vector<std::byte>& plaintext) override {
    input_.insert(input_.end(), records.begin(), records.end());
    while (true) {
      const std::size_t size = ByteReader(input_).read_fixed<std::uint32_t>() + kRecordOverhead;
      if (input_.size() < size) {
        return {};
      }
      const auto record = std::span(input_).first(size);
      if (!record_protector_.open_packet(0, 0, record)) {
        return Error{ErrorCode::protocol, "a record failed its checksum"};
      }
      const auto body = record.subspan(kPacketHeaderSize, size - kRecordOverhead);
      if (is_established_) {
        plaintext.insert(plaintext.end(), body.begin(), body.end());
      } else if (Status status = read_flight(body); !status) {
        return status;
      }
      input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(size));
    }
  }

  bool is_established() const override { return is_established_; }

  Status write_plaintext(std::span<const std::byte> plaintext) override {
    write_record(plaintext);
    return {};
  }

  void drain_output(std::vector<std::byte>& records) override {
    records.insert(records.end(), output_.begin(), output_.end());
    output_.clear();
  }

  Result<AuthenticatedPeer> export_peer() override {
    return AuthenticatedPeer{peer_name_, std::make_shared<PeerIdentity>(),
                             std::make_unique<ChecksumProtector>(key_, peer_key_)};
  }

 private:
  void write_record(std::span<const std::byte> body) {
    output_.resize(output_.size() + body.size() + kRecordOverhead);
    const auto record = std::span(output_).last(body.size() + kRecordOverhead);
    ByteWriter(record).write_fixed(static_cast<std::uint32_t>(body.size()));
    std::ranges::copy(body, record.begin() + kPacketHeaderSize);
    record_protector_.seal_packet(0, 0, record);
  }

  void write_flight(std::size_t size) {
    std::vector<std::byte> flight(size);
    ByteWriter writer(flight);
    writer.write_fixed(key_);
    writer.write_fixed(peer_key_);
    writer.write_string(name_);
    write_record(flight);
  }

  Status read_flight(std::span<const std::byte> flight) {
    const bool is_hello = !server_name_ && peer_name_.empty();
    ByteReader reader(flight);
    peer_key_ = reader.read_fixed<std::uint64_t>();
    const auto echoed_key = reader.read_fixed<std::uint64_t>();
    peer_name_ = reader.read_string(kMaxPeerNameSize);
    if (Status status = validate_peer_name(peer_name_); !status) {
      return Error{ErrorCode::authentication, status.error().message};
    }
    if (is_hello) {
      write_flight(kServerFlightSize);
      return {};
    }
    if (echoed_key != key_) {
      return Error{ErrorCode::protocol, "the flight belongs to another session"};
    }
    if (server_name_ && peer_name_ != *server_name_) {
      return Error{ErrorCode::authentication,
                   fmt::format("wrong name: expected {}, got {}", *server_name_, peer_name_)};
    }
    if (server_name_) {
      write_flight(kClientFlightSize);
    }
    is_established_ = true;
    return {};
  }

  std::string name_;
  std::optional<std::string> server_name_;
  std::string peer_name_;
  std::uint64_t key_;
  std::uint64_t peer_key_ = 0;
  ChecksumProtector record_protector_{0, 0};
  std::vector<std::byte> input_;
  std::vector<std::byte> output_;
  bool is_established_ = false;
};

}  // namespace

std::unique_ptr<TlsSession> FakeTlsEngine::create_client(const std::string& server_name) {
  return std::make_unique<FakeTlsSession>(name_, server_name, random_->draw_value<std::uint64_t>(),
                                          hello_size_);
}

std::unique_ptr<TlsSession> FakeTlsEngine::create_server() {
  return std::make_unique<FakeTlsSession>(name_, std::nullopt,
                                          random_->draw_value<std::uint64_t>());
}

}  // namespace pullwire
