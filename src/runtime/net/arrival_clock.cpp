#include "runtime/net/arrival_clock.hpp"

#include <algorithm>
#include <cstring>

#include "runtime/os/system.hpp"

namespace pullwire {
namespace {

/// Exceeds the usual error of a sample, and is far below the margin of a message's expiry.
constexpr Duration kMinStep = 100ms;
/// How long data may take from its timestamp to the socket, as behind a lost TCP segment.
constexpr Duration kMaxEnqueueDelay = 10s;

}  // namespace

Duration read_receive_timestamp(msghdr& header) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
    }
  }
  return {};
}

void ArrivalClock::sample_clocks() {
  const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
  add_clock_sample(wall_time, read_clock());
}

void ArrivalClock::add_clock_sample(Duration wall_time, Instant now) {
  const Duration offset = wall_time - now.time_since_epoch();
  if (sample_time_ != Instant() && offset > offset_ + kMinStep) {
    step_time_ = now;
    previous_offset_ = offset_;
  }
  offset_ = offset;
  sample_time_ = now;
}

Instant ArrivalClock::convert_timestamp(Duration timestamp) const {
  Instant arrival_time(timestamp - offset_);
  // Data that arrived by the detection of a step may have been stamped before that step.
  if (const Instant time(timestamp - previous_offset_); time <= step_time_) {
    arrival_time = std::max(arrival_time, time);
  }
  const bool is_plausible = arrival_time < sample_time_ &&
                            arrival_time > std::min(drain_time_, sample_time_) - kMaxEnqueueDelay;
  return is_plausible ? arrival_time : sample_time_;
}

}  // namespace pullwire
