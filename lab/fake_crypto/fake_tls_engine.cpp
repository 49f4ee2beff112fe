#include "lab/fake_crypto/fake_tls_engine.hpp"

#include <fmt/format.h>

#include "base/byte_io.hpp"
#include "crypto/peer_name.hpp"
#include "lab/fake_crypto/checksum_protector.hpp"

namespace pullwire {
namespace {

// A flight is a key and a name, padded to about the size of its TLS counterpart.
constexpr std::size_t kClientHelloSize = 280;
constexpr std::size_t kServerFlightSize = 900;
constexpr std::size_t kClientFlightSize = 620;

class FakeTlsSession final : public TlsSession {
 public:
  /// `server_name` is set at a client.
  FakeTlsSession(std::string name, std::optional<std::string> server_name, std::uint64_t key)
      : name_(std::move(name)), server_name_(std::move(server_name)), key_(key) {
    if (server_name_) {
      write_flight(kClientHelloSize);
    }
  }

  Status read_records(std::span<const std::byte> records,
                      std::vector<std::byte>& plaintext) override {
    input_.insert(input_.end(), records.begin(), records.end());
    while (!is_established_ && input_.size() >= get_expected_size()) {
      if (Status status = read_flight(); !status) {
        return status;
      }
    }
    if (is_established_) {
      plaintext.insert(plaintext.end(), input_.begin(), input_.end());
      input_.clear();
    }
    return {};
  }

  bool is_established() const override { return is_established_; }

  Status write_plaintext(std::span<const std::byte> plaintext) override {
    output_.insert(output_.end(), plaintext.begin(), plaintext.end());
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
  std::size_t get_expected_size() const {
    if (server_name_) {
      return kServerFlightSize;
    }
    return peer_name_.empty() ? kClientHelloSize : kClientFlightSize;
  }

  void write_flight(std::size_t size) {
    output_.resize(output_.size() + size);
    ByteWriter writer{std::span(output_).last(size)};
    writer.write_fixed(key_);
    writer.write_string(name_);
    writer.write_fixed(peer_key_);
  }

  Status read_flight() {
    const std::size_t size = get_expected_size();
    ByteReader reader{std::span(input_).first(size)};
    peer_key_ = reader.read_fixed<std::uint64_t>();
    peer_name_ = reader.read_string(kMaxPeerNameSize);
    const auto echoed_key = reader.read_fixed<std::uint64_t>();
    input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(size));
    if (Status status = validate_peer_name(peer_name_); !status) {
      return Error{ErrorCode::authentication, status.error().message};
    }
    if (size == kClientHelloSize) {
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
  std::vector<std::byte> input_;
  std::vector<std::byte> output_;
  bool is_established_ = false;
};

}  // namespace

std::unique_ptr<TlsSession> FakeTlsEngine::create_client(const std::string& server_name) {
  return std::make_unique<FakeTlsSession>(name_, server_name, random_->draw_value<std::uint64_t>());
}

std::unique_ptr<TlsSession> FakeTlsEngine::create_server() {
  return std::make_unique<FakeTlsSession>(name_, std::nullopt,
                                          random_->draw_value<std::uint64_t>());
}

}  // namespace pullwire
