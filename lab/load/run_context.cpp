#include "lab/load/run_context.hpp"

#include <fmt/format.h>

#include <iostream>

#include "lab/load/identities.hpp"

namespace pullwire::lab {

Result<std::unique_ptr<RunContext>> RunContext::open(const CommonLaunch& launch) {
  auto scenario = load_launch_scenario(launch);
  if (!scenario) {
    return scenario.error();
  }
  if ((scenario->durable || scenario->aggregators.standby) && launch.state_directory.empty()) {
    return Error{ErrorCode::invalid_argument,
                 "--state-directory is required with durable or standby"};
  }
  auto control = RunControl::open(launch.run_directory, *scenario);
  if (!control) {
    return control.error();
  }
  if (launch.start_time && !control->claim_unix_start_time(from_seconds(*launch.start_time))) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("run directory {} holds the records of another --start-time",
                             launch.run_directory.string())};
  }
  return std::make_unique<RunContext>(launch, *std::move(scenario), *std::move(control));
}

RunContext::RunContext(CommonLaunch launch, Scenario scenario, RunControl control)
    : launch_(std::move(launch)),
      scenario_(std::move(scenario)),
      workload_(scenario_),
      control_(std::move(control)) {
  if (launch_.start_time) {
    const Duration unix_time = std::chrono::system_clock::now().time_since_epoch();
    fixed_start_time_ =
        std::chrono::steady_clock::now() + (from_seconds(*launch_.start_time) - unix_time);
  }
}

Duration RunContext::get_time() const {
  const auto start_time = fixed_start_time_ ? fixed_start_time_ : control_.get_start_time();
  return start_time ? std::chrono::steady_clock::now() - *start_time : kBeforeStart;
}

bool RunContext::has_expired() const {
  return fixed_start_time_ && get_time() > scenario_.duration + scenario_.drain_timeout;
}

std::filesystem::path RunContext::get_record_path(const std::string& name) const {
  return get_record_directory(launch_.run_directory) /
         fmt::format("{}{}", name, kRecordFileExtension);
}

Result<Credentials> RunContext::load_credentials(const std::string& name) const {
  return Credentials::load_files(get_credential_files(launch_.run_directory, name));
}

LogCallback RunContext::make_logger(std::string name) const {
  const LogLevel min_level = launch_.verbose ? LogLevel::info : LogLevel::warning;
  return [this, min_level, name = std::move(name)](LogLevel level, std::string_view text) {
    if (level >= min_level) {
      const double seconds = to_seconds(std::max(get_time(), Duration::zero()));
      std::cerr << fmt::format("{:.3f} {}: {}\n", seconds, name, text);
    }
  };
}

}  // namespace pullwire::lab
