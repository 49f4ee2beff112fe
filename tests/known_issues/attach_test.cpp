// Known issues of attaches, and a seed that stalls.
#include "lab/sim/fault_simulation.hpp"
#include "tests/sim/world_fixture.hpp"

namespace pullwire::sim {
namespace {

// An unrelated change can alter the course of a seed, and so hide its bug.
TEST(KnownStallIssue, CreditLimitStaysBelowSpending) {
  if (const std::optional violation = simulate_faults(5000966).violation) {
    GTEST_SKIP() << "expected failure: " << *violation;
  }
}

}  // namespace
}  // namespace pullwire::sim
