// The input rewrites what an authenticated sender sends. Besides CoreNetwork's checks, another
// sender can still deliver a largest message, and all memory and credit come back.
#include "fuzz/core_network.hpp"

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace pullwire;
  FuzzInput input(data, size);
  CoreNetwork network(input, CoreNetwork::HostileEnd::sender);
  network.run_input();
  network.heal();
  const std::size_t honest_index = network.add_sender("honest");
  network.submit_message(honest_index, CoreNetwork::kMaxMessageSize);
  for (Duration elapsed{}; network.get_delivered_count(honest_index) == 0; elapsed += 50ms) {
    PW_CHECK(elapsed < 20s);
    network.run_for(50ms);
  }
  const ReceiverStatistics statistics = network.close_receiver();
  PW_CHECK(statistics.unconsumed_bytes == 0 && statistics.credit.outstanding == 0);
  return 0;
}
