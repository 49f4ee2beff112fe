// The records of a correct run, which tests then damage.
#pragma once

#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "tests/scenario/scenario_builder.hpp"

namespace pullwire::lab {

inline constexpr std::int64_t kMs = 1'000'000;

struct RunBuilder {
  Scenario scenario = build_scenario({"gateways.0.count=2"});
  RunMetadata metadata;
  Records records;

  /// Adds a message that is handed over after 10 ms, taken after 12 ms, and delivered.
  void add_message(MessageKey key, std::int64_t due_ns, std::int64_t latency_ns = 22 * kMs,
                   std::uint32_t size = 2048) {
    SendRecord& send = records.sends.emplace_back(SendRecord::create(key, size, due_ns));
    send.record_acceptance(due_ns);
    send.record_outcome(due_ns + latency_ns, RecordedOutcome::delivered);
    ReceiveRecord& receive = records.receives.emplace_back();
    receive.record_hand_over(key, due_ns + 10 * kMs, 0, false, true);
    receive.record_decision(due_ns + 12 * kMs, RecordedOutcome::delivered);
    receive.record_application();
  }
};

}  // namespace pullwire::lab
