// The options that several commands share, and the endpoints that they describe.
#pragma once

#include "common/allow_list.hpp"
#include "common/options.hpp"
#include "pullwire/pullwire.hpp"

namespace pullwire::tool {

/// The names of the files in a `--credentials` directory.
inline const CredentialFiles kCredentialNames = {"certificate.pem", "private_key.pem",
                                                 "authority.pem", "revocation_list.pem"};

/// The options that select the credentials.
inline constexpr std::array<std::string_view, 6> kCredentialKeys = {
    "credentials", "certificate", "private_key", "passphrase_file", "authority", "revocation_list"};

/// What both ends have.
class EndpointSettings {
 public:
  void add_options(OptionSet& options);
  void add_audit_options(OptionSet& options);

  bool has_credentials() const { return !directory_.empty() || !files_.certificate.empty(); }
  CredentialFiles resolve_files() const;
  const std::filesystem::path& get_passphrase_file() const { return passphrase_file_; }
  /// Empty unless `--passphrase-file` is set.
  std::string read_passphrase() const;
  Credentials load_credentials() const;
  /// Opens the key log, with a warning. Empty unless `--key-log` is set.
  KeyLogCallback open_key_log(const Output& output) const;

  std::uint64_t max_message_size = SenderOptions().max_message_size;
  bool is_udp_only = false;
  AuditOptions audit;

 private:
  std::filesystem::path directory_;
  CredentialFiles files_;
  std::filesystem::path passphrase_file_;
  std::filesystem::path key_log_;
};

struct SenderSettings {
  void add_options(OptionSet& options);
  /// Uses an outbox in memory unless `outbox` is set. `foreign_usage` is the size of the stored
  /// messages that this sender will not send.
  Sender open_sender(const EndpointSettings& endpoint, const Credentials& credentials,
                     const Output& output, std::uint64_t foreign_usage = 0) const;
  /// Throws UsageError without `--to`.
  ConnectOptions make_connect_options(const EndpointSettings& endpoint) const;

  std::vector<Uplink> uplinks;
  ConnectOptions connection{.send_buffer = 0};
  std::filesystem::path outbox;
  Compression compression = Compression::none;
  /// See SenderOptions::explicit_acknowledgement. No option sets it.
  bool has_explicit_acknowledgement = false;
};

struct ReceiverSettings {
  void add_options(OptionSet& options);
  Receiver open_receiver(const EndpointSettings& endpoint, const Credentials& credentials,
                         std::shared_ptr<ReceiptStore> receipts, const Output& output) const;

  ReceiverOptions receiver;
  std::vector<std::string> allowed_patterns;
  /// What the open receiver uses.
  std::shared_ptr<AllowList> allow_list = std::make_shared<AllowList>();
};

void print_addresses(const Receiver& receiver, const Credentials& credentials,
                     const Output& output);

/// Whether trying again cannot succeed until an operator changes something.
bool is_refusal(const Event& event);

}  // namespace pullwire::tool
