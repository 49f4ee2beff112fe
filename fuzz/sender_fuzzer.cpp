// The input rewrites what an authenticated receiver sends. Besides CoreNetwork's checks, each
// message of a sender without a durable outbox has an outcome once that sender is closed.
#include "fuzz/core_network.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire;
  FuzzInput input(data, size);
  CoreNetwork network(input, CoreNetwork::HostileEnd::receiver);
  network.run_input();
  network.heal();
  network.run_for(250ms);
  network.close_sender(0);
  PW_CHECK(network.is_durable() || network.get_pending_count(0) == 0);
  return 0;
}
