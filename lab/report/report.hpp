// The last step of every lab command: check the records and write the output files.
#pragma once

#include <filesystem>
#include <string>

#include "lab/record/records.hpp"
#include "lab/record/run_metadata.hpp"
#include "lab/scenario/scenario.hpp"

namespace pullwire::lab {

struct Verdict {
  bool valid = false;
  std::uint64_t violation_count = 0;
  /// A few lines for the terminal, ending in a newline.
  std::string text;

  int get_exit_status() const { return valid && violation_count == 0 ? 0 : 1; }
};

/// Checks `records` and writes messages.csv, timeline.csv, summary.json and report.html into
/// `output_directory`, which it creates. `scenario` is not dilated.
/// To check without writing files, call check_records() of lab/check/checker.hpp.
Result<Verdict> write_report(const Scenario& scenario, const RunMetadata& metadata, Records records,
                             const std::filesystem::path& output_directory);

}  // namespace pullwire::lab
