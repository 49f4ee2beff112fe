// A consumer on PostgreSQL, through libpq and through each style of driver.
#pragma once

#include "tests/store/consumer_fixture.hpp"

namespace pullwire {

class PostgresConsumerTest : public ConsumerTest<OptionalDriverBackend>,
                             public ::testing::WithParamInterface<std::optional<DriverStyle>> {
 protected:
  PostgresConsumerTest() { backend_.driver_style = GetParam(); }

  void run_script(const std::string& text) {
    ASSERT_TRUE(backend_.execute_sql(text.c_str())) << PQerrorMessage(backend_.connection.get());
  }

  Outcome wait_for_outcome() { return collect_completions(sender_, 1).at(0).outcome(); }
};

inline auto list_driver_styles() {
  return ::testing::Values(std::nullopt, DriverStyle::database_sql, DriverStyle::jdbc);
}

inline std::string name_driver_style(
    const ::testing::TestParamInfo<std::optional<DriverStyle>>& info) {
  if (!info.param) {
    return "Libpq";
  }
  return info.param == DriverStyle::jdbc ? "Jdbc" : "DatabaseSql";
}

}  // namespace pullwire
