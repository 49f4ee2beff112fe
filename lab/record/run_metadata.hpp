// What the orchestrator or the simulator knows about a run, beyond the applications' records.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "lab/record/histogram.hpp"

namespace pullwire::lab {

/// A kill that destroyed a gateway's copies of the messages that its transport had accepted in
/// `[accepted_from_ns, killed_ns]`: from 0 without `durable` or with an empty disk, and from the
/// start of the snapshot with a stale one. These messages need no outcome.
struct CopyLoss {
  std::uint32_t gateway = 0;
  std::int64_t accepted_from_ns = 0;
  /// Read after the process has ended.
  std::int64_t killed_ns = 0;
};

/// A time during which a database event left no writable server.
struct DatabaseOutage {
  /// An index of `Scenario::events`.
  std::size_t event_index = 0;
  std::int64_t length_ns = 0;
};

/// Times are on the clock of the run, like those of the records.
struct RunMetadata {
  std::string transport = "pullwire";
  bool simulated = false;
  /// No links were emulated, so there is no floor.
  bool direct = false;
  double time_dilation = 1;
  /// The largest difference between the clocks of two processes; 0 on one machine.
  std::int64_t clock_uncertainty_ns = 0;
  std::vector<CopyLoss> copy_losses;
  std::vector<DatabaseOutage> database_outages;

  /// How long after its emulated time a packet was forwarded.
  Histogram emulator_lateness_up;
  Histogram emulator_lateness_down;
  /// Packets that the emulator dropped although the link model did not.
  std::uint64_t accidental_drops = 0;
  /// Other reasons why the run is invalid, such as an interrupt or a process that failed.
  std::vector<std::string> invalid_reasons;

  /// Packets dropped by cause, such as "access_up" or "random_loss". The report adds
  /// "ingress_buffer" and "receiver_socket" from the timeline samples.
  std::map<std::string, std::uint64_t> drops_by_queue;
  /// IP traffic sent by the aggregators. The other direction comes from the timeline samples.
  std::uint64_t return_bytes = 0;
  std::uint64_t return_packets = 0;
  /// The machine's softirq time from t=0 to the end of the run.
  std::uint64_t softirq_ns = 0;

  /// Copied into summary.json under "counters", for example a transport's own statistics.
  std::map<std::string, double> counters;
  /// Printed with the results, for example the overrides or a load scaled to the machine.
  std::vector<std::string> notes;
};

}  // namespace pullwire::lab
