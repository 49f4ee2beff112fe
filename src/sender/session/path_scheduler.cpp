#include "sender/session/path_scheduler.hpp"

#include <algorithm>

namespace pullwire {
namespace {

/// A smaller share gains less time than its own batch, ack and risk of loss cost.
constexpr double kMinShareBytes = 6'000;

}  // namespace

std::span<PathShare> split_backlog(std::span<PathShare> shares, std::uint64_t backlog,
                                   double max_rate) {
  std::ranges::sort(shares, {}, &PathShare::arrival_delay);
  // Water-filling: every path in use finishes at `finish_time`.
  double total_rate = shares[0].rate;
  double finish_time =
      to_seconds(shares[0].arrival_delay) + static_cast<double>(backlog) / total_rate;
  std::size_t used_count = 1;
  for (; used_count < shares.size() && total_rate < max_rate; ++used_count) {
    const PathShare& share = shares[used_count];
    const double start_time = to_seconds(share.arrival_delay);
    const double new_finish_time =
        (finish_time * total_rate + start_time * share.rate) / (total_rate + share.rate);
    if ((new_finish_time - start_time) * share.rate < kMinShareBytes) {
      break;
    }
    finish_time = new_finish_time;
    total_rate += share.rate;
  }
  // The first path takes whatever the others leave.
  shares[0].bytes = UINT64_MAX;
  for (PathShare& share : shares.subspan(1, used_count - 1)) {
    share.bytes =
        static_cast<std::uint64_t>((finish_time - to_seconds(share.arrival_delay)) * share.rate);
  }
  return shares.first(used_count);
}

}  // namespace pullwire
