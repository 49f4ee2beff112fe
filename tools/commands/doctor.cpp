// `pullwire doctor`
#include <fmt/format.h>

#include <map>

#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"
#include "doctor/checks.hpp"
#include "files/file_io.hpp"
#include "runtime/net/socket_address.hpp"
#include "runtime/sender/revocation_file.hpp"

namespace pullwire::tool {
namespace {

class DoctorCommand final : public Command {
 public:
  DoctorCommand() {
    sender_.add_options(options);
    options.add_path("outbox", sender_.outbox, "The outbox of `send`, for its revocation lists");
    options.add_list("listen", "ADDRESS:PORT", receiver_.listen, parse_address,
                     "An address that a receiver will use; repeatable");
    options.add_value("link_buffer", "SIZE", link_buffer_, parse_size,
                      "That receiver's link buffer (assumed to be 4 MiB if not given)");
    options.add_value("handshake_timeout", "DURATION", timeout_, parse_duration, "Default 3s");
    endpoint_.add_options(options);
  }

  int run(const Output& output) override {
    output_ = &output;
    if (has_sender()) {
      // `send` does not use the keys of [receive].
      endpoint_ = dynamic_cast<DoctorCommand&>(*parse_without_table("receive")).endpoint_;
    }
    const bool is_sender = !sender_.connection.addresses.empty();
    std::vector<ReceiverAddress> receivers = sender_.connection.standbys;
    if (is_sender) {
      const ConnectOptions primary = sender_.make_connect_options(endpoint_);
      receivers.insert(receivers.begin(), {primary.name, primary.addresses});
    }
    const bool may_receive = !is_sender || !receiver_.listen.empty();
    run_check("receive_buffer",
              [&] { return check_socket_buffers(may_receive ? link_buffer_ : 0); });
    run_check("udp_gso", check_offloads);
    for (const std::string& address : receiver_.listen) {
      run_check("listen", [&] { return check_listen_address(address); });
    }
    check_credentials();
    if (is_sender && !sender_.outbox.empty()) {
      read_stored_revocations();
    }
    std::set<UniqueId> primary_store_ids;
    for (const ReceiverAddress& receiver : receivers) {
      std::set<UniqueId> store_ids;
      for (const std::string& address : receiver.addresses) {
        check_address(receiver.name, address, store_ids);
      }
      if (is_sender && &receiver == &receivers.front()) {
        primary_store_ids = store_ids;
      } else if (!primary_store_ids.empty() && !store_ids.empty()) {
        const bool is_shared = std::ranges::includes(primary_store_ids, store_ids);
        print_finding({is_shared ? Severity::ok : Severity::failure, "store",
                       fmt::format("the standby {} has {} receipt store", receiver.name,
                                   is_shared ? "the primary's" : "another"),
                       "it refuses a failover with store_mismatch; give it the primary's store"});
      }
    }
    return has_failure_ ? kExitFailure : 0;
  }

 private:
  bool has_sender() const {
    return configured_keys.contains("send") || !sender_.connection.addresses.empty();
  }

  void check_credentials() {
    const bool is_receiver = !receiver_.listen.empty() || configured_keys.contains("receive");
    if (!is_receiver || !has_sender()) {
      check_endpoint(endpoint_, is_receiver);
      return;
    }
    const auto sender_command = parse_without_table("receive");
    const auto command = parse_without_table("send");
    const EndpointSettings& receiver_endpoint = dynamic_cast<DoctorCommand&>(*command).endpoint_;
    const bool has_same_files = std::ranges::all_of(kCredentialKeys, [&](std::string_view key) {
      return sender_command->options.find_option(key)->values ==
             command->options.find_option(key)->values;
    });
    if (!has_same_files) {
      check_endpoint(endpoint_, false);
    }
    check_endpoint(receiver_endpoint, true);
  }

  void check_endpoint(const EndpointSettings& endpoint, bool is_receiver) {
    if (!endpoint.has_credentials()) {
      print_finding(
          {Severity::warning, "credentials",
           is_receiver ? "none given for the receiver" : "none given, so no handshake is tried",
           fmt::format("pass --credentials, or --config with credentials in [{}]",
                       is_receiver ? "receive" : "send")});
      return;
    }
    const bool is_usable = run_check("credentials", [&] {
      return check_certificates(endpoint.resolve_files(), get_passphrase(endpoint));
    });
    if (is_usable && is_receiver) {
      run_check("role", [&] { return check_receiver_role(load_credentials(endpoint)); });
    }
  }

  /// Reads each file only once, because it may be a pipe.
  const std::string& get_passphrase(const EndpointSettings& endpoint) {
    const std::filesystem::path& path = endpoint.get_passphrase_file();
    if (!passphrases_.contains(path)) {
      passphrases_.emplace(path, endpoint.read_passphrase());
    }
    return passphrases_.at(path);
  }

  Credentials load_credentials(const EndpointSettings& endpoint) {
    return get_value(Credentials::load_files(endpoint.resolve_files(), get_passphrase(endpoint)));
  }

  void read_stored_revocations() {
    const std::filesystem::path path = sender_.outbox / kRevocationFileName;
    try {
      stored_revocations_ = read_text_file(path);
      print_finding({Severity::ok, "revocations",
                     fmt::format("the handshakes also apply the lists in {}", path.native())});
    } catch (const std::system_error& error) {
      if (error.code().value() != ENOENT) {
        // `send` may run as another user; after any other error it does not start.
        print_finding({error.code().value() == EACCES ? Severity::warning : Severity::failure,
                       "revocations", error.what(), "the user of `send` must be able to read it"});
      }
    }
  }

  /// A name with several addresses needs a route to only one of them.
  void check_address(const std::string& name, const std::string& address,
                     std::set<UniqueId>& store_ids) {
    std::vector<Address> destinations;
    std::vector<Uplink> uplinks;
    run_check("route", [&] {
      destinations = get_value(resolve_addresses(get_value(parse_host_and_port(address))));
      uplinks = sender_.uplinks.empty() ? discover_uplinks(destinations) : sender_.uplinks;
      return Findings();
    });
    for (const Uplink& uplink : uplinks) {
      const bool is_routed = run_check("route", [&] {
        Findings findings;
        for (const Address& destination : destinations) {
          if (Findings next = check_route(uplink, destination); !next.empty()) {
            findings = std::move(next);
          }
          if (!findings.empty() && findings.front().severity != Severity::failure) {
            break;
          }
        }
        return findings;
      });
      if (is_routed && endpoint_.has_credentials()) {
        run_check("handshake", [&] {
          return check_connection(load_credentials(endpoint_), stored_revocations_, uplink,
                                  {name, {address}}, timeout_, endpoint_.is_udp_only, store_ids);
        });
      }
    }
  }

  /// Prints the findings, or the exception as a failure of `name`. Returns whether none failed.
  bool run_check(const std::string& name, const std::function<Findings()>& check) {
    Findings findings;
    try {
      findings = check();
    } catch (const std::runtime_error& error) {
      findings = {{Severity::failure, name, error.what()}};
    }
    for (const Finding& finding : findings) {
      print_finding(finding);
    }
    return std::ranges::count(findings, Severity::failure, &Finding::severity) == 0;
  }

  void print_finding(const Finding& finding) {
    static constexpr std::array kNames = {"ok", "warning", "failure"};
    const char* severity = kNames.at(static_cast<std::size_t>(finding.severity));
    const std::string advice = finding.severity == Severity::ok ? "" : finding.advice;
    output_->print_result({{"status", severity},
                           {"check", finding.check},
                           {"detail", finding.detail},
                           {"advice", advice}},
                          fmt::format("{:<8}{:<16}{}", severity, finding.check, finding.detail));
    output_->print_text(advice.empty() ? "" : fmt::format("{:<24}{}", "", advice));
    has_failure_ = has_failure_ || finding.severity == Severity::failure;
  }

  SenderSettings sender_;
  ReceiverOptions receiver_;
  std::uint64_t link_buffer_ = 4_MiB;
  EndpointSettings endpoint_;
  std::map<std::filesystem::path, std::string> passphrases_;
  std::string stored_revocations_;
  Duration timeout_ = 3s;
  const Output* output_ = nullptr;
  bool has_failure_ = false;
};

}  // namespace

std::unique_ptr<Command> create_doctor_command() {
  return std::make_unique<DoctorCommand>();
}

}  // namespace pullwire::tool
