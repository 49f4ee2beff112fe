// `pullwire cluster`: PostgreSQL, certificates and a group of aggregators on one host.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <thread>

#include "cluster/local_database.hpp"
#include "cluster/member_process.hpp"
#include "commands/commands.hpp"
#include "common/errors.hpp"
#include "common/signals.hpp"
#include "common/values.hpp"
#include "files/file_io.hpp"
#include "runtime/net/socket_address.hpp"

namespace pullwire::tool {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kMaxMemberCount = 32;
constexpr std::uint32_t kMaxGatewayCount = 10'000;
constexpr std::size_t kSeedCount = 3;
/// A consumer's store has at most 6 connections, and each of its 2 workers has one.
constexpr std::uint32_t kConnectionsPerMember = 8;
constexpr std::uint32_t kSpareConnectionCount = 100;
constexpr Duration kMemberExitTimeout = 30s;
/// Marks a directory whose files this command may replace.
constexpr const char* kLockFileName = "cluster.lock";

using OptionValues = std::vector<std::pair<std::string_view, std::string>>;

/// Runs another subcommand, and discards its results.
void run_subcommand(Command& command, const OptionValues& values) {
  for (const auto& [key, value] : values) {
    command.options.find_option(key)->apply_value(value);
  }
  command.run(Output{{.is_quiet = true}});
}

void replace_file(const fs::path& path, std::string_view text) {
  fs::remove(path);
  write_new_file(path, text, 0600);
}

std::string make_gateway_name(std::uint32_t number) {
  return fmt::format("gw{}.example", number);
}

/// Stops its processes together when it is destroyed.
class MemberSet {
 public:
  MemberSet() = default;
  MemberSet(const MemberSet&) = delete;
  MemberSet& operator=(const MemberSet&) = delete;
  ~MemberSet() {
    for (const auto& [settings, process] : members) {
      process.send_signal(SIGTERM);
      // The user may have paused it to watch a failover.
      process.send_signal(SIGCONT);
    }
    const Instant deadline = make_deadline(kMemberExitTimeout);
    for (auto& [settings, process] : members) {
      std::ignore = process.wait_for_exit(deadline);
    }
  }

  void report_ended_members(const Output& output) {
    for (auto& [settings, process] : members) {
      if (process.get_pid() != 0 && !process.is_running()) {
        const Status status = process.wait_for_exit(kNever);
        output.print_diagnostic(
            LogLevel::warning,
            fmt::format("{} {}, and stays down until the next start", settings.name,
                        status ? "has stopped" : status.error().message));
      }
    }
  }

  std::vector<std::pair<MemberSettings, ChildProcess>> members;
};

class ClusterCommand final : public Command {
 public:
  ClusterCommand() {
    options.add_path("directory", directory_, "Keeps all state between runs (default: cluster)");
    options.add_value("members", "COUNT", member_count_, parse_count,
                      "The number of aggregators (default 3)");
    options.add_value("gateways", "COUNT", gateway_count_, parse_count,
                      "The number of gateways to issue credentials for (default 1)");
    options.add_value("listen", "ADDRESS:PORT", listen_, parse_address,
                      "The first member's address (default 127.0.0.1:7400). The others take the "
                      "next ports, and PostgreSQL the previous one");
    options.add_path("postgres_programs", postgres_programs_,
                     "The directory of initdb (default: the latest /usr/lib/postgresql/*/bin)");
  }

  int run(const Output& output) override {
    check_range("--members", member_count_, kMaxMemberCount);
    check_range("--gateways", gateway_count_, kMaxGatewayCount);
    const Address database_address = make_address(-1);
    install_signal_handlers();
    const UniqueDescriptor lock = lock_directory();
    const std::vector<MemberSettings> members = list_members();
    issue_missing_credentials(members);
    LocalDatabase database(directory_, postgres_programs_, database_address,
                           kSpareConnectionCount + kConnectionsPerMember * member_count_);
    MemberSet member_set;
    for (const MemberSettings& member : members) {
      if (is_stop_requested()) {
        return 0;
      }
      member_set.members.emplace_back(member, start_member(member, database.get_uri(), output));
    }
    write_client_files(std::span(members).first(std::min(members.size(), kSeedCount)),
                       database.get_uri());
    print_summary(member_set, database.get_uri(), output);
    while (!is_stop_requested() && !take_hangup()) {
      database.check_running();
      member_set.report_ended_members(output);
      std::this_thread::sleep_for(kPollInterval);
    }
    return 0;
  }

 private:
  static void check_range(std::string_view option, std::uint32_t count, std::uint32_t max_count) {
    if (count == 0 || count > max_count) {
      throw UsageError(fmt::format("{} is {}; expected 1 to {}", option, count, max_count));
    }
  }

  Address make_address(int port_offset) const {
    std::optional<Address> address = parse_numeric_address(get_value(parse_host_and_port(listen_)));
    const std::uint32_t max_port = UINT16_MAX + 1 - member_count_;
    if (!address || is_wildcard(*address) || address->port < 2 || address->port > max_port) {
      throw UsageError(fmt::format(
          "--listen is {}; expected one numeric address of this host, and a port from 2 to {}",
          listen_, max_port));
    }
    address->port = static_cast<std::uint16_t>(address->port + port_offset);
    return *address;
  }

  UniqueDescriptor lock_directory() const {
    open_or_create_directory(directory_);
    if (!exists(directory_ / kLockFileName) && !fs::is_empty(directory_)) {
      throw UsageError(fmt::format("{} has files and is no cluster's; pass another --directory",
                                   directory_.native()));
    }
    UniqueDescriptor lock = open_file(AT_FDCWD, directory_ / kLockFileName, O_RDWR | O_CREAT, 0600);
    if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
      throw std::runtime_error(
          fmt::format("another `pullwire cluster` is using {}", directory_.native()));
    }
    return lock;
  }

  fs::path get_pki_directory() const { return directory_ / "pki"; }

  std::vector<MemberSettings> list_members() const {
    std::vector<MemberSettings> members;
    for (std::uint32_t index = 0; index < member_count_; ++index) {
      const std::string name = fmt::format("agg{}.example", index + 1);
      members.push_back(
          {name, to_string(make_address(static_cast<int>(index))), get_pki_directory() / name});
    }
    return members;
  }

  void issue_missing_credentials(const std::vector<MemberSettings>& members) const {
    if (!exists(get_pki_directory())) {
      // The directory appears complete or not at all.
      const fs::path staged = get_pki_directory().native() + ".new";
      remove_all(staged);
      run_subcommand(*create_cert_ca_command(), {{"directory", staged}});
      rename(staged, get_pki_directory());
    }
    const auto issue_unless_present = [this](const std::string& name, const char* role) {
      if (!exists(get_pki_directory() / name)) {
        run_subcommand(*create_cert_issue_command(),
                       {{"directory", get_pki_directory()}, {"role", role}, {"names", name}});
      }
    };
    for (const MemberSettings& member : members) {
      issue_unless_present(member.name, "receiver");
    }
    for (std::uint32_t number = 1; number <= gateway_count_; ++number) {
      issue_unless_present(make_gateway_name(number), "sender");
    }
  }

  void write_client_files(std::span<const MemberSettings> seeds,
                          const std::string& database_uri) const {
    replace_file(directory_ / "database.uri", database_uri + "\n");
    std::vector<std::string> standbys;
    for (const MemberSettings& seed : seeds.subspan(1)) {
      standbys.push_back(fmt::format(R"("{}={}")", seed.name, seed.address));
    }
    for (std::uint32_t number = 1; number <= gateway_count_; ++number) {
      replace_file(
          directory_ / fmt::format("gw{}.toml", number),
          fmt::format(
              R"(# For `pullwire send --config`. Each start of the cluster replaces this file.
credentials = "pki/{0}"

[send]
group = "{1}"
receiver_name = "{2}"
to = ["{3}"]
standby = [{4}]
outbox = "outboxes/{0}"
raw = true
)",
              make_gateway_name(number), kClusterGroupName, seeds.front().name,
              seeds.front().address, fmt::join(standbys, ", ")));
    }
  }

  void print_summary(const MemberSet& member_set, const std::string& database_uri,
                     const Output& output) const {
    Json record = {{"event", "ready"}, {"group", kClusterGroupName}, {"database", database_uri}};
    output.print_text(fmt::format("group:       {}", kClusterGroupName));
    for (const auto& [settings, process] : member_set.members) {
      record["members"].push_back(
          {{"name", settings.name}, {"address", settings.address}, {"pid", process.get_pid()}});
      output.print_text(fmt::format("seed:        {} at {} (process {})", settings.name,
                                    settings.address, process.get_pid()));
    }
    for (std::uint32_t number = 1; number <= gateway_count_; ++number) {
      const fs::path credentials = get_pki_directory() / make_gateway_name(number);
      record["gateways"].push_back(
          {{"name", make_gateway_name(number)}, {"credentials", credentials.native()}});
      output.print_text(fmt::format("credentials: {}/{{certificate,private_key,authority}}.pem",
                                    credentials.native()));
    }
    output.print_text(fmt::format("database:    {} (table messages)", database_uri));
    output.print_text(fmt::format("try:         pullwire send --config {} FILE",
                                  (directory_ / "gw1.toml").native()));
    output.print_result(record, "The cluster is ready. Press Ctrl-C to stop it.");
  }

  fs::path directory_ = "cluster";
  std::uint32_t member_count_ = 3;
  std::uint32_t gateway_count_ = 1;
  std::string listen_ = "127.0.0.1:7400";
  fs::path postgres_programs_;
};

}  // namespace

std::unique_ptr<Command> create_cluster_command() {
  return std::make_unique<ClusterCommand>();
}

}  // namespace pullwire::tool
