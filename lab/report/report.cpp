#include "lab/report/report.hpp"

#include <fmt/format.h>

#include <fstream>
#include <future>

#include "lab/check/checker.hpp"
#include "lab/report/csv.hpp"
#include "lab/report/floor.hpp"
#include "lab/report/html.hpp"
#include "lab/report/summary.hpp"
#include "lab/report/text.hpp"

namespace pullwire::lab {
namespace {

Error make_write_error(const std::filesystem::path& path, std::error_code error) {
  return {ErrorCode::storage, fmt::format("cannot write {}: {}", path.string(), error.message())};
}

template <typename Writer>
Status write_file(const std::filesystem::path& path, Writer write_content) {
  std::ofstream file(path, std::ios::binary);
  if (file) {
    write_content(file);
    file.close();
  }
  return file ? Status() : make_write_error(path, {errno, std::system_category()});
}

}  // namespace

Result<Verdict> write_report(const Scenario& scenario, const RunMetadata& metadata, Records records,
                             const std::filesystem::path& output_directory) {
  const auto run = check_records(scenario, metadata, std::move(records));
  if (!run) {
    return run.error();
  }
  std::error_code error;
  std::filesystem::create_directories(output_directory, error);
  if (error) {
    return make_write_error(output_directory, error);
  }
  auto messages_status = std::async(std::launch::async, [&] {
    return write_file(output_directory / "messages.csv", [&](std::ostream& file) {
      write_messages_csv(file, scenario, run->messages);
    });
  });
  const auto floor_latencies = metadata.direct ? std::vector<std::int64_t>()
                                               : compute_floor_latencies(scenario, run->messages);
  const SummaryInput input{scenario, metadata, *run, floor_latencies};
  const Json summary = make_summary(input);
  const std::array statuses = {
      write_file(output_directory / "timeline.csv",
                 [&](std::ostream& file) { write_timeline_csv(file, run->timeline); }),
      write_file(output_directory / "summary.json",
                 [&](std::ostream& file) {
                   file << summary.dump(2, ' ', false, Json::error_handler_t::replace) << '\n';
                 }),
      write_file(output_directory / "report.html",
                 [&](std::ostream& file) { file << render_html_report(input, summary); }),
      messages_status.get()};
  for (const Status& status : statuses) {
    if (!status) {
      return status.error();
    }
  }
  return Verdict{.valid = run->invalid_reasons.empty(),
                 .violation_count = run->violations.get_total_count(),
                 .text = fmt::format("{}  {:<12} {}\n", format_terminal_summary(summary), "report",
                                     (output_directory / "report.html").string())};
}

}  // namespace pullwire::lab
