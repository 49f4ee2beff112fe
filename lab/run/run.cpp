#include "lab/run/run.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>

#include "lab/load/identities.hpp"
#include "lab/record/record_file.hpp"
#include "lab/run/orchestrator.hpp"
#include "lab/run/process_events.hpp"
#include "lab/run/scratch_directory.hpp"

namespace pullwire::lab {
namespace {

/// The records are written through shared mappings, so they go where no write-back stalls them.
constexpr std::string_view kMemoryDirectory = "/dev/shm";
constexpr int kMaxLogLines = 10;

/// The emulator's address plan has a port for each.
constexpr std::size_t kMaxRunGatewayCount = 16'000;

Status check_options(const Scenario& scenario, const RunOptions& options) {
  if (scenario.gateways.size() > kMaxRunGatewayCount) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the scenario has {} gateways; only the simulator runs more than {}",
                             scenario.gateways.size(), kMaxRunGatewayCount)};
  }
  for (const std::uint32_t gateway : options.competing_gateways) {
    if (gateway >= scenario.gateways.size() || scenario.warmup >= scenario.duration) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("--competing-flow {}: needs a gateway index below {}, and warmup_s "
                               "below duration_s",
                               gateway, scenario.gateways.size())};
    }
  }
  if (Status status = check_process_events(scenario, options); !status) {
    return status;
  }
  return check_transport_support(scenario, options.launch.transport);
}

RunMetadata make_metadata(const RunOptions& options) {
  RunMetadata metadata{.transport = std::string(to_string(options.launch.transport)),
                       .direct = options.is_direct,
                       .time_dilation = options.launch.time_dilation};
  if (!options.launch.overrides.empty()) {
    metadata.notes.push_back(
        fmt::format("Overrides: {}", fmt::join(options.launch.overrides, " ")));
  }
  if (options.gateways_per_process > 1) {
    metadata.notes.push_back(fmt::format("{} gateways per process.", options.gateways_per_process));
  }
  return metadata;
}

/// Returns `scenario` with the load that this machine holds, and says so.
Scenario scale_to_cores(Scenario scenario, RunOptions& options, RunMetadata& metadata) {
  const std::size_t cpu_count = list_usable_cpus().size();
  const double scale =
      compute_load_scale(dilate_time(scenario, options.launch.time_dilation), cpu_count);
  options.launch.load_scale = scale;
  const double rate = scenario.load.messages_per_second;
  metadata.notes.push_back(fmt::format("Load scaled to {} CPUs: {:.0f} of {:.0f} messages/s.",
                                       cpu_count, rate * scale, rate));
  fmt::print(stderr, "{}\n", metadata.notes.back());
  return scale_load(std::move(scenario), scale);
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void print_log_start(const std::filesystem::path& log_path) {
  std::ifstream log(log_path);
  std::string line;
  for (int count = 0; count < kMaxLogLines && std::getline(log, line); ++count) {
    fmt::print(stderr, "{}: {}\n", log_path.native(), line);
  }
}

/// No process is left when this returns. `scenario` is dilated.
Status run_processes(const Scenario& scenario, const RunOptions& options, RunMetadata& metadata) {
  const std::filesystem::path log_path = options.output_directory / "processes.log";
  const UniqueDescriptor log(
      ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0644));
  if (log.get() < 0) {
    return make_errno_error(log_path.native());
  }
  Result<RunControl> control = RunControl::open(options.launch.run_directory, scenario);
  if (!control) {
    return control.error();
  }
  // Key generation may use threads, which a process that creates a user namespace must not have.
  Result<ChildProcess> issuer = ChildProcess::start_function(
      {}, [&] { return write_credentials(options.launch.run_directory, scenario); });
  if (const Status status = issuer ? issuer->wait_for_exit(kNever) : issuer.error(); !status) {
    return Error{ErrorCode::storage, "writing the credentials: " + status.error().message};
  }
  raise_descriptor_limit();
  Orchestrator orchestrator(scenario, options, *std::move(control), log.get(), metadata);
  Status status = orchestrator.start_processes();
  if (status) {
    orchestrator.run_load();
  }
  if (!status || !metadata.invalid_reasons.empty()) {
    print_log_start(log_path);
  }
  return status;
}

}  // namespace

Result<Verdict> run_scenario(const RunOptions& options) {
  Result<Scenario> scenario = load_scenario(options.launch.scenario_path, options.launch.overrides);
  if (!scenario) {
    return scenario.error();
  }
  if (const Status status = check_options(*scenario, options); !status) {
    return status.error();
  }
  RunOptions completed = options;
  RunMetadata metadata = make_metadata(options);
  if (options.scale_to_cores) {
    *scenario = scale_to_cores(*scenario, completed, metadata);
  }

  block_termination_signals();
  std::error_code error;
  std::filesystem::create_directories(options.output_directory, error);
  if (error) {
    return Error{
        ErrorCode::storage,
        fmt::format("--output {}: {}", options.output_directory.native(), error.message())};
  }
  ScratchDirectory run_directory;
  ScratchDirectory state_directory;
  const std::filesystem::path& state_parent = options.launch.state_directory.empty()
                                                  ? options.output_directory
                                                  : options.launch.state_directory;
  for (const Status& status :
       {run_directory.create_in(kMemoryDirectory), state_directory.create_in(state_parent)}) {
    if (!status) {
      return status.error();
    }
  }
  completed.launch.run_directory = run_directory.get_path();
  completed.launch.state_directory = state_directory.get_path();

  if (const Status status =
          run_processes(dilate_time(*scenario, options.launch.time_dilation), completed, metadata);
      !status) {
    return status.error();
  }
  Result<Records> records = read_records(get_record_directory(run_directory.get_path()));
  if (!records) {
    return records.error();
  }
  return write_report(*scenario, metadata, *std::move(records), options.output_directory);
}

}  // namespace pullwire::lab
