#include "sender/poll_schedule.hpp"

#include <algorithm>
#include <utility>

namespace pullwire {

void PollSchedule::add_connection() {
  connections_.emplace_back();
  request_full_poll();
}

void PollSchedule::set_endpoint_count(std::size_t count) {
  std::ranges::fill(connections_, Connection());
  endpoints_.assign(count, {});
  request_full_poll();
}

bool PollSchedule::begin_poll(Instant now) {
  had_unsteady_connection_ = std::exchange(has_unsteady_connection_, false);
  if (now < full_poll_time_) {
    return false;
  }
  full_poll_time_ = now + kFullPollInterval;
  for (Entry& connection : connections_) {
    connection.is_marked = true;
  }
  for (Entry& endpoint : endpoints_) {
    endpoint.is_marked = true;
  }
  return true;
}

void PollSchedule::finish_connection(std::size_t index, Instant deadline,
                                     std::size_t endpoint_index, Activity activity) {
  connections_[index] = {{deadline, activity == Activity::unsteady},
                         static_cast<std::uint32_t>(endpoint_index),
                         activity};
  has_unsteady_connection_ |= activity == Activity::unsteady;
  mark_endpoint(endpoint_index);
}

bool PollSchedule::has_busy_connection() const {
  return std::ranges::any_of(connections_, [](const Connection& connection) {
    return connection.is_marked || connection.activity >= Activity::has_messages;
  });
}

void PollSchedule::finish_endpoint(Instant now, std::size_t index, Instant deadline,
                                   bool is_backlogged) {
  // A poll visits the connections first, so only the next one shows them a timeout.
  const bool has_run_timer = endpoints_[index].deadline <= now;
  endpoints_[index] = {deadline, is_backlogged || has_run_timer};
}

Instant PollSchedule::get_deadline() const {
  Instant deadline = kNever;
  for (const Connection& connection : connections_) {
    deadline = std::min(deadline, connection.deadline);
  }
  for (const Entry& endpoint : endpoints_) {
    deadline = std::min(deadline, endpoint.deadline);
  }
  return deadline;
}

}  // namespace pullwire
