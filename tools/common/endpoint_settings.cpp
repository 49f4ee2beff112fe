#include "common/endpoint_settings.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "common/values.hpp"
#include "crypto/openssl_support.hpp"
#include "files/file_io.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {

void EndpointSettings::add_options(OptionSet& options) {
  options.add_path("credentials", directory_, "Directory written by `pullwire cert issue`");
  options.add_path("certificate", files_.certificate, "PEM certificate, then any intermediates");
  options.add_path("private_key", files_.private_key,
                   "PEM private key, or a URI such as pkcs11:...");
  options.add_path("passphrase_file", passphrase_file_,
                   "File whose first line is the private key's passphrase or PIN");
  options.add_path("authority", files_.authority, "PEM CA certificates that peers must chain to");
  options.add_path("revocation_list", files_.revocation_list, "PEM certificate revocation list");
  options.add_value("max_message_size", "SIZE", max_message_size, parse_size,
                    "Largest message (default 4 MiB)");
  options.add_flag("udp_only", is_udp_only, "Do not use TCP where UDP is blocked or throttled");
  options.add_path("key_log", key_log_, "Append session secrets to this file, for Wireshark");
}

void EndpointSettings::add_audit_options(OptionSet& options) {
  options.add_path("audit", audit.directory, "Record each message's outcome in this directory");
  options.add_value("audit_max_size", "SIZE", audit.max_size, parse_size,
                    "Bound on the audit log (default 1 GiB)");
}

CredentialFiles EndpointSettings::resolve_files() const {
  CredentialFiles files = files_;
  for (const auto field : {&CredentialFiles::certificate, &CredentialFiles::private_key,
                           &CredentialFiles::authority}) {
    if ((files.*field).empty() && directory_.empty()) {
      throw UsageError(
          "credentials are required: pass --credentials DIRECTORY (see `pullwire cert`), or "
          "--certificate, --private-key and --authority");
    }
    if ((files.*field).empty()) {
      files.*field = directory_ / kCredentialNames.*field;
    }
  }
  const auto default_list = directory_ / kCredentialNames.revocation_list;
  if (files.revocation_list.empty() && !directory_.empty() && exists(default_list)) {
    files.revocation_list = default_list;
  }
  return files;
}

std::string EndpointSettings::read_passphrase() const {
  std::string text = passphrase_file_.empty() ? "" : read_text_file(passphrase_file_);
  if (text.starts_with(kByteOrderMark)) {
    text.erase(0, kByteOrderMark.size());
  }
  text = text.substr(0, text.find_first_of("\r\n"));
  if (text.find('\0') != std::string::npos) {
    throw UsageError(fmt::format("the passphrase_file {} has a zero byte; convert UTF-16 to UTF-8",
                                 passphrase_file_.native()));
  }
  return text;
}

Credentials EndpointSettings::load_credentials() const {
  return get_value(Credentials::load_files(resolve_files(), read_passphrase()));
}

KeyLogCallback EndpointSettings::open_key_log(const Output& output) const {
  if (key_log_.empty()) {
    return {};
  }
  auto file = std::make_shared<UniqueDescriptor>(
      open_file(AT_FDCWD, key_log_, O_WRONLY | O_CREAT | O_APPEND, 0600));
  output.print_diagnostic(LogLevel::warning,
                          fmt::format("{} can decrypt this process's traffic", key_log_.string()));
  return [file](std::string_view line) {
    const std::string record = std::string(line) + '\n';
    std::ignore = write(file->get(), record.data(), record.size());
  };
}

void SenderSettings::add_options(OptionSet& options) {
  options.add_list("to", "HOST:PORT", connection.addresses, parse_address,
                   "An address of the receiver; repeat it for each address");
  options.add_value("receiver_name", "NAME", connection.name, parse_name,
                    "The name in the receiver's certificate (default: the host of --to)");
  options.add_list("uplink", "UPLINK", uplinks, parse_uplink,
                   "An interface or a local address, optionally with \",backup\"; repeatable");
  options.add_list("standby", "NAME=HOST:PORT", connection.standbys, parse_standby,
                   "A receiver that shares the primary's receipt store; repeatable");
  options.add_value("send_buffer", "SIZE", connection.send_buffer, parse_size,
                    "Bound on unconfirmed data (default 16 MiB, or one largest message)");
  options.add_value("compression", "CODEC", compression, parse_compression,
                    "lz4, zstd or none (default, as compressed sizes can reveal contents)");
}

Sender SenderSettings::open_sender(const EndpointSettings& endpoint, const Credentials& credentials,
                                   const Output& output, std::uint64_t foreign_usage) const {
  Outbox storage = outbox.empty() ? Outbox::in_memory() : Outbox::in_directory(outbox);
  // Files wait where they are, so the outbox needs little more than what is being sent.
  storage.max_size =
      foreign_usage + 4 * std::max({connection.send_buffer, ConnectOptions().send_buffer,
                                    endpoint.max_message_size});
  return get_value(Sender::open({.credentials = credentials,
                                 .uplinks = uplinks,
                                 .outbox = std::move(storage),
                                 .max_message_size = endpoint.max_message_size,
                                 .log = output.make_log_callback(),
                                 .key_log = endpoint.open_key_log(output),
                                 .explicit_acknowledgement = has_explicit_acknowledgement,
                                 .increasing_tags = false,
                                 .udp_only = endpoint.is_udp_only,
                                 .audit = endpoint.audit,
                                 .compression = compression}));
}

ConnectOptions SenderSettings::make_connect_options(const EndpointSettings& endpoint) const {
  if (connection.addresses.empty()) {
    throw UsageError("--to HOST:PORT is required");
  }
  ConnectOptions options = connection;
  if (options.name.empty()) {
    const HostAndPort first = get_value(parse_host_and_port(options.addresses.front()));
    if (parse_numeric_address(first)) {
      throw UsageError(fmt::format(
          "--to {} is numeric: pass --receiver-name with the name in the receiver's certificate",
          options.addresses.front()));
    }
    options.name = first.host;
  }
  if (options.send_buffer == 0) {
    options.send_buffer = std::max(ConnectOptions().send_buffer, endpoint.max_message_size);
  }
  return options;
}

void ReceiverSettings::add_options(OptionSet& options) {
  options.add_list("listen", "ADDRESS:PORT", receiver.listen, parse_address,
                   "An address to receive on; repeatable");
  options
      .add_list("allow", "PATTERN", allowed_patterns, std::identity(),
                "Admit only sender names that match a wildcard pattern; repeatable")
      .empty_list_advice = R"(remove the key to admit every name, or write [""] to admit none)";
  options.add_value("link_rate", "RATE", receiver.link_rate, parse_rate,
                    "This receiver's share of its ingress link; measured if omitted");
  options.add_value("link_buffer", "SIZE", receiver.link_buffer, parse_size,
                    "Its share of the buffer in front of that link; estimated if omitted");
  options.add_flag("ingress_rule", receiver.ingress_rule,
                   "The queue of that link trims or drops unscheduled packets first");
  options.add_value("memory_budget", "SIZE", receiver.memory_budget, parse_size,
                    "Bound on unconsumed messages (default 256 MiB)");
  options.add_value("standing_credit", "SIZE", receiver.standing_credit, parse_size,
                    "Credit held by idle senders in total (default: from --link-buffer)");
  options.add_value("io_threads", "COUNT", receiver.io_threads, parse_count,
                    "I/O threads (default: from --link-rate)");
  options.add_value("max_connections", "COUNT", receiver.max_connections, parse_count,
                    "Bound on connections (default 20000)");
}

Receiver ReceiverSettings::open_receiver(const EndpointSettings& endpoint,
                                         const Credentials& credentials,
                                         std::shared_ptr<ReceiptStore> receipts,
                                         const Output& output) const {
  ReceiverOptions options = receiver;
  options.credentials = credentials;
  options.receipts = std::move(receipts);
  options.max_message_size = endpoint.max_message_size;
  options.udp_only = endpoint.is_udp_only;
  options.audit = endpoint.audit;
  options.log = output.make_log_callback();
  options.key_log = endpoint.open_key_log(output);
  options.authorize = std::bind_front(&AllowList::admit_name, allow_list);
  allow_list->set_patterns(allowed_patterns);
  return get_value(Receiver::open(std::move(options)));
}

void print_addresses(const Receiver& receiver, const Credentials& credentials,
                     const Output& output) {
  const std::vector<std::string> addresses = receiver.get_addresses();
  output.print_result(
      {{"event", "listening"}, {"name", credentials.name()}, {"addresses", addresses}},
      fmt::format("{} is listening on {}", credentials.name(), fmt::join(addresses, ", ")));
}

bool is_refusal(const Event& event) {
  static constexpr std::array kCodes = {ErrorCode::authentication, ErrorCode::unauthorized,
                                        ErrorCode::version_mismatch};
  return event.kind == EventKind::connect_failed && event.error &&
         std::ranges::count(kCodes, event.error->code) > 0;
}

}  // namespace pullwire::tool
