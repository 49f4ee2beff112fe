#include "lab/load/store_promotion.hpp"

#include <thread>

#include "lab/load/replay_progress.hpp"
#include "lab/load/run_context.hpp"
#include "pullwire/postgres.hpp"

namespace pullwire::lab {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

Status promote_with_replay(const std::string& connection_string) {
  const Result<UniqueId> store_id =
      postgres::promote_store({connection_string}, PromotionMode::replay);
  return store_id ? Status() : store_id.error();
}

Status wait_for_replays(const CommonLaunch& launch) {
  const auto context = RunContext::open(launch);
  if (!context) {
    return context.error();
  }
  const auto store = postgres::open_receipt_store({launch.database});
  if (!store) {
    return store.error();
  }
  const Scenario& scenario = (*context)->get_scenario();
  while (!are_replays_complete(**store, scenario.gateways.size()) &&
         (*context)->get_time() < scenario.duration + scenario.drain_timeout) {
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace pullwire::lab
