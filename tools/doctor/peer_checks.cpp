// Checks of the certificates and of the way to a receiver.
#include <fmt/format.h>

#include <set>

#include "base/datagram.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "crypto/openssl_support.hpp"
#include "crypto/private_key.hpp"
#include "crypto/tls_context.hpp"
#include "doctor/checks.hpp"
#include "files/file_io.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/sender/sender_runtime.hpp"

namespace pullwire::tool {
namespace {

constexpr int kExpiryWarningDays = 30;
constexpr std::uint32_t kEthernetMtu = 1500;
/// Enough for several sizes to fail repeatedly.
constexpr int kMtuSearchRoundTrips = 30;
/// How much longer a TCP path, a new session or the end of a path's timeout is awaited.
constexpr Duration kPathRecoveryTimeout = 10s;

using RuntimePointer = std::shared_ptr<SenderRuntime>;

/// Returns the days from now to `time`, rounded down.
int count_days_until(const ASN1_TIME* time) {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, time);
  return seconds < 0 ? days - 1 : days;
}

Finding check_expiry(const std::filesystem::path& path) {
  int day_count = INT_MAX;
  for (const auto& certificate :
       get_value(parse_certificates(read_text_file(path), path.native()))) {
    if (X509_cmp_current_time(X509_get0_notBefore(certificate.get())) > 0) {
      return {Severity::failure, "expiry", fmt::format("{} is not valid yet", path.native()),
              "check this host's clock"};
    }
    day_count = std::min(day_count, count_days_until(X509_get0_notAfter(certificate.get())));
  }
  const std::string advice = "pullwire cert issue --renew NAME, then reload";
  if (day_count < 0) {
    return {Severity::failure, "expiry", fmt::format("{} has expired", path.native()), advice};
  }
  return {day_count < kExpiryWarningDays ? Severity::warning : Severity::ok, "expiry",
          fmt::format("{} expires in {} days", path.native(), day_count), advice};
}

/// A peer may trust other authorities than this host does, so this is only a warning.
Finding check_chain(const CredentialFiles& files, const Credentials& credentials) {
  const Status status = credentials.context()->verify_local_chain();
  return {
      status ? Severity::ok : Severity::warning, "chain",
      fmt::format("{} {} to {}{}", files.certificate.native(), status ? "chains" : "does not chain",
                  files.authority.native(), status ? "" : ": " + status.error().message),
      "append the intermediates to the certificate, use the authority that issued it, or "
      "replace a revoked one"};
}

Finding check_key_permissions(const std::filesystem::path& key) {
  if (is_key_uri(key)) {
    return {Severity::ok, "private_key", fmt::format("OpenSSL has loaded {}", key.native())};
  }
  const auto permissions = status(key).permissions();
  const bool is_exposed =
      (permissions & std::filesystem::perms::others_read) != std::filesystem::perms::none;
  return {is_exposed ? Severity::warning : Severity::ok, "private_key",
          fmt::format("{} has mode {:o}", key.native(), static_cast<unsigned>(permissions)),
          "every user can read it: chmod o-r"};
}

Finding wait_for_connection(const RuntimePointer& sender, const std::string& label,
                            const std::string& name, Duration timeout) {
  const Instant start = read_clock();
  while (read_clock() - start < timeout) {
    sender->wait_for_completions(kPollInterval, sender);
    for (const Event& event : sender->take_events()) {
      if (event.kind == EventKind::connected) {
        return {Severity::ok, "handshake",
                fmt::format("{}: {} answered in {}", label, name,
                            format_seconds(to_seconds(read_clock() - start)))};
      }
      if (event.error && event.error->code != ErrorCode::timeout) {
        return {Severity::failure, "handshake", fmt::format("{}: {}", label, event.error->message)};
      }
    }
  }
  return {
      Severity::failure, "handshake",
      fmt::format("{}: no answer in {}", label, format_seconds(to_seconds(timeout))),
      "the receiver is not running, this port is blocked, or a firewall passes only the handshake"};
}

/// A path's MTU rises only when the receiver acknowledges an encrypted packet of that size.
bool has_passed_full_packet(const PathStatistics& path) {
  const Address remote =
      parse_numeric_address(get_value(parse_host_and_port(path.remote_address))).value();
  return path.mtu > kBaseDatagramSize + remote.get_header_size();
}

/// Returns the paths once the search has had its time and one of them carries data. A late ack
/// makes a path unusable for a moment, and can end the session, so such a state must last.
std::vector<PathStatistics> wait_for_mtu_search(const RuntimePointer& sender, Duration timeout) {
  const Instant start = read_clock();
  Instant search_start = start;
  std::set<std::uint32_t> answered_indexes;
  // A session without a data path ends and begins again, so the time may end between two of them.
  std::vector<PathStatistics> failed_paths;
  while (true) {
    std::vector<PathStatistics> paths = sender->get_statistics().connections.at(0).paths;
    const Instant now = read_clock();
    if (paths.empty()) {
      search_start = now;
      answered_indexes.clear();
    }
    Duration search_time = timeout;
    bool is_complete = true;
    bool has_data_path = false;
    for (const PathStatistics& path : paths) {
      search_time = std::max(search_time, kMtuSearchRoundTrips * path.round_trip_time);
      if (path.usable) {
        answered_indexes.insert(path.index);
      }
      is_complete &= path.usable || !answered_indexes.contains(path.index);
      is_complete &= path.tcp || path.mtu >= kEthernetMtu || now - search_start > search_time;
      has_data_path |= path.tcp || has_passed_full_packet(path);
    }
    if ((is_complete && has_data_path) || now - start > search_time + kPathRecoveryTimeout) {
      return paths.empty() ? failed_paths : paths;
    }
    if (!paths.empty()) {
      failed_paths = has_data_path ? std::vector<PathStatistics>() : std::move(paths);
    }
    sender->wait_for_completions(10ms, sender);
    sender->take_events();
  }
}

Finding judge_path(const Uplink& uplink, const PathStatistics& path, bool has_tcp_path) {
  const std::string label = fmt::format(
      "{} to {}", uplink == Uplink() && !path.uplink.empty() ? path.uplink : format_uplink(uplink),
      path.remote_address);
  if (path.tcp) {
    return {path.usable ? Severity::ok : Severity::warning, "tcp",
            label + (path.usable ? ": the session runs over TCP" : ": TCP has stopped answering")};
  }
  if (has_passed_full_packet(path)) {
    return {Severity::ok, "data",
            fmt::format("{}: a packet of {} bytes was acknowledged", label, path.mtu)};
  }
  if (has_tcp_path) {
    return {Severity::warning, "data",
            label + (path.usable ? ": UDP passes only small packets" : ": UDP gets no answer"),
            "TCP has a higher latency; allow UDP to this port, with packets of 1,280 bytes"};
  }
  if (!path.usable) {
    // Another address of the same host name has answered.
    return {Severity::warning, "data", label + ": no answer", "check this address's DNS record"};
  }
  return {Severity::failure, "data", label + ": no full-size packet was acknowledged",
          "a firewall or a tunnel passes the handshake and small packets, and drops data"};
}

}  // namespace

Findings check_certificates(const CredentialFiles& files, std::string_view passphrase) {
  const auto credentials = Credentials::load_files(files, passphrase);
  if (!credentials) {
    return {{Severity::failure, "credentials", credentials.error().message}};
  }
  return {{Severity::ok, "credentials", fmt::format("the name is {}", credentials->name())},
          check_chain(files, *credentials),
          check_expiry(files.certificate),
          check_expiry(files.authority),
          check_key_permissions(files.private_key)};
}

Findings check_receiver_role(const Credentials& credentials) {
  const Status status = credentials.context()->check_role(EndpointRole::receiver);
  return {{status ? Severity::ok : Severity::failure, "role",
           status ? "the certificate is valid for a receiver" : status.error().message,
           "a receiver needs a certificate from pullwire cert issue --role receiver"}};
}

Findings check_connection(const Credentials& credentials, std::string_view stored_revocations,
                          const Uplink& uplink, const ReceiverAddress& receiver, Duration timeout,
                          bool is_udp_only, std::set<UniqueId>& store_ids) {
  const std::string label =
      fmt::format("{} to {}", format_uplink(uplink), fmt::join(receiver.addresses, ", "));
  // A `Sender` takes stored lists only from a directory outbox, which would need disk space.
  const RuntimePointer sender =
      get_value(SenderRuntime::open({.credentials = credentials,
                                     .uplinks = {{uplink.interface, uplink.local_address}},
                                     .outbox = Outbox::in_memory(),
                                     .udp_only = is_udp_only}));
  const std::unique_ptr<SenderRuntime, void (*)(SenderRuntime*)> shutdown_guard(
      sender.get(), [](SenderRuntime* runtime) { runtime->shut_down(); });
  // `send` also ignores a damaged file.
  static_cast<void>(sender->add_revocations(stored_revocations));
  const Connection connection(
      get_value(sender->connect(
          {.name = receiver.name, .addresses = receiver.addresses, .diagnostic = true})),
      sender);
  Findings findings = {wait_for_connection(sender, label, receiver.name, timeout)};
  if (findings.front().severity == Severity::ok) {
    const std::vector<PathStatistics> paths = wait_for_mtu_search(sender, timeout);
    if (const auto store_id = connection.get_receipt_store_id()) {
      store_ids.insert(*store_id);
    }
    for (const PathStatistics& path : paths) {
      findings.push_back(
          judge_path(uplink, path, std::ranges::any_of(paths, &PathStatistics::tcp)));
    }
    if (findings.size() == 1) {
      findings.push_back({Severity::failure, "data", label + ": the session ended at once"});
    }
  }
  return findings;
}

}  // namespace pullwire::tool
