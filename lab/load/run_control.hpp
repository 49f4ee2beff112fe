// The start barrier and the progress of a run, in a file that all its processes map.
#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "lab/record/record_file.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

/// Every method is thread-safe and returns at once; callers poll. Copies share the mapping.
class RunControl {
 public:
  /// The processes poll for the start time; set it at least this far in the future.
  static constexpr Duration kMinStartNotice = 200ms;

  /// Opens or creates the file in `run_directory`, and creates the record directory.
  static Result<RunControl> open(const std::filesystem::path& run_directory,
                                 const Scenario& scenario);

  /// Publishes t=0 on std::chrono::steady_clock.
  void set_start_time(Instant start_time) const;
  std::optional<Instant> get_start_time() const;

  /// Returns false if the directory was used with another `start_time` on the Unix clock.
  bool claim_unix_start_time(Duration start_time) const;

  void mark_aggregator_ready(std::uint32_t aggregator, bool is_standby) const;
  void mark_gateway_ready(std::uint32_t gateway) const;
  /// Each of the gateway's messages has an outcome, or a kill destroyed its only copy.
  void mark_gateway_finished(std::uint32_t gateway) const;
  /// Publishes how many of the gateway's messages have an outcome.
  void set_confirmed_count(std::uint32_t gateway, std::uint64_t count) const;

  /// Standbys are counted too.
  std::uint32_t count_ready_aggregators() const;
  std::uint32_t count_ready_gateways() const;
  std::uint32_t count_finished_gateways() const;
  std::uint64_t count_confirmed_messages() const;

 private:
  RecordFile<ControlSlot> file_;
  std::span<ControlSlot> aggregators_;
  std::span<ControlSlot> gateways_;
};

}  // namespace pullwire::lab
