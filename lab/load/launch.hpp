// How an orchestrator starts gateway and aggregator processes.
//
// 1. Call write_credentials() and RunControl::open() for an empty run directory.
// 2. Execute `pullwire-lab` with make_arguments() for each aggregator; wait until they are ready.
// 3. Do the same for the gateways. A gateway is ready once it is connected, or at once with
//    `cold_start`.
// 4. Call RunControl::set_start_time(), then wait until every gateway has finished.
// 5. Send SIGTERM. A process then completes its records and exits with status 0.
// 6. With a SQL store, call record_all_ledger_rows().
//
// A killed process is restarted with the same arguments. The processes apply the events `burst`,
// `set_load`, `set_consumer` and `stall_consumer` by themselves. An aggregator samples its own
// `cpu_ns`, `rss_bytes`, `unconsumed_bytes`, `socket_drops` and `handshakes`.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

enum class Transport : std::uint8_t { pullwire, tcp_cubic, tcp_bbr, mptcp, tcp_striped };

/// Indexed by Transport.
inline constexpr std::array<std::string_view, 5> kTransportNames = {
    "pullwire", "tcp-cubic", "tcp-bbr", "mptcp", "tcp-striped"};

std::string_view to_string(Transport transport);
Result<Transport> parse_transport(std::string_view name);

/// What every process of a run is told.
struct CommonLaunch {
  std::filesystem::path scenario_path;
  std::vector<std::string> overrides;
  double time_dilation = 1;
  /// The factor for scale_load().
  double load_scale = 1;
  Transport transport = Transport::pullwire;
  /// Holds `credentials/`, `records/` and the RunControl file. Prefer a tmpfs.
  std::filesystem::path run_directory;
  /// The parent of the transport's state, used only with `durable` or SQLite.
  /// See get_gateway_state_directory() and get_aggregator_state_directory().
  std::filesystem::path state_directory;
  /// The libpq connection string for `store = "postgres"`.
  std::string database;
  /// t=0 in seconds of the Unix clock, for runs across machines. With it, a process needs no
  /// orchestrator: it exits by itself once it has finished or the drain timeout has passed.
  std::optional<double> start_time;
  /// Whether pullwire's log goes to standard error at the level `info` and not only `warning`.
  bool verbose = false;
};

struct GatewayLaunch {
  CommonLaunch common;
  std::uint32_t first_gateway = 0;
  std::uint32_t gateway_count = 1;
  /// The local IP address of each path; a gateway uses as many as it has paths.
  /// With more than kMaxPathCount, each gateway has that many of its own. Empty means one path,
  /// chosen by the routing table.
  std::vector<std::string> uplinks;
  /// The "address:port" of each aggregator: one list for all gateways of the process, or one list
  /// per gateway, concatenated.
  std::vector<std::string> aggregators;
  /// The same for the standbys; empty without `standby`.
  std::vector<std::string> standbys;
  /// Whether the scenario's paths are emulated. Otherwise the TCP peers ignore their rate and MTU.
  bool emulated = true;
};

struct AggregatorLaunch {
  CommonLaunch common;
  std::uint32_t aggregator = 0;
  bool is_standby = false;
  /// "address:port"
  std::string listen;
  /// 0 is the transport's default.
  std::uint32_t io_threads = 0;
  /// ReceiverOptions::standing_credit, in bytes.
  std::optional<std::uint64_t> standing_credit;
};

/// Returns the arguments of `pullwire-lab`, without the program name.
std::vector<std::string> make_arguments(const GatewayLaunch& launch);
std::vector<std::string> make_arguments(const AggregatorLaunch& launch);

/// Loads the scenario with its overrides, load scale and time dilation applied.
Result<Scenario> load_launch_scenario(const CommonLaunch& launch);

/// Returns an error if `transport` cannot run `scenario`: the TCP peers keep no durable state.
Status check_transport_support(const Scenario& scenario, Transport transport);

/// Creates `path` and its missing parents.
Status create_directory_tree(const std::filesystem::path& path);

/// The directory to pass to read_records().
std::filesystem::path get_record_directory(const std::filesystem::path& run_directory);
/// The directories that a kill event keeps, restores or deletes. Their process creates them.
/// An aggregator shares its directory with its standby.
std::filesystem::path get_gateway_state_directory(const std::filesystem::path& state_directory,
                                                  std::uint32_t gateway);
std::filesystem::path get_aggregator_state_directory(const std::filesystem::path& state_directory,
                                                     std::uint32_t aggregator);

}  // namespace pullwire::lab
