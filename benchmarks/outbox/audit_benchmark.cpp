// Fills an audit log with the records of 600 senders, and prints the CPU time per record.
// Usage: pullwire-audit-benchmark DIRECTORY RECORD_COUNT
#include <fmt/core.h>

#include <ctime>

#include "base/check.hpp"
#include "runtime/audit_log.hpp"

int main(int argument_count, char** arguments) {
  using namespace pullwire;
  if (argument_count != 3) {
    fmt::print(stderr, "usage: {} DIRECTORY RECORD_COUNT\n", arguments[0]);
    return 2;
  }
  const std::uint64_t record_count = std::stoull(arguments[2]);
  std::vector<std::string> names;
  for (int index = 0; index < 600; ++index) {
    names.push_back(fmt::format("gw{}.example", index));
  }
  const auto log = AuditLog::open({arguments[1], 65'536_MiB}, {});
  PW_CHECK(log);
  const Instant start_time = (*log)->read_time();
  for (std::uint64_t index = 0; index < record_count; ++index) {
    const std::uint64_t tag = index / names.size();
    (*log)->add_record(
        {names[index % names.size()], "agg1.example", {{}, tag}, tag, 17'500, Outcome::delivered},
        (*log)->read_time());
    if (index % 10'000 == 0) {
      // The buffer holds less than one write interval of the unpaced rate.
      std::this_thread::sleep_until(start_time + index * 1500ns);
    }
  }
  (*log)->close(kNever);
  fmt::print("{:.0f} ns of CPU per record\n", 1e9 * std::clock() / CLOCKS_PER_SEC / record_count);
}
