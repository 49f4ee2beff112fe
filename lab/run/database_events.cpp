#include "lab/run/database_events.hpp"

namespace pullwire::lab {
namespace {

/// The resolution of an outage's length.
constexpr Duration kProbeInterval = 10ms;

}  // namespace

DatabaseEvents::DatabaseEvents(const Scenario& scenario, Instant origin, PostgresCluster* database,
                               std::vector<DatabaseOutage>& outages)
    : scenario_(scenario), origin_(origin), database_(database), outages_(outages) {
  select_event(0);
}

void DatabaseEvents::select_event(std::size_t first_index) {
  const std::vector<Event>& events = scenario_.events;
  event_index_ = first_index;
  while (event_index_ < events.size() && !events[event_index_].is_database_fault()) {
    ++event_index_;
  }
  phase_ = Phase::writable;
  next_time_ = event_index_ < events.size() ? origin_ + events[event_index_].at : kNever;
}

bool DatabaseEvents::is_finished() const {
  return event_index_ == scenario_.events.size() ||
         scenario_.events[event_index_].at >= scenario_.duration;
}

Status DatabaseEvents::apply_due_actions() {
  const Instant now = read_clock();
  if (now < next_time_) {
    return {};
  }
  const Event& event = scenario_.events[event_index_];
  if (phase_ == Phase::writable) {
    phase_ = Phase::faulty;
    begin_time_ = now;
    next_time_ = now + (event.get_end() - event.at);
    return database_->begin_fault(event.kind);
  }
  if (phase_ == Phase::faulty) {
    phase_ = Phase::recovering;
    return database_->end_fault(event.kind);
  }
  const Result<bool> is_writable = database_->check_writable();
  if (!is_writable) {
    return is_writable.error();
  }
  next_time_ = read_clock() + kProbeInterval;
  if (*is_writable) {
    // The probe's own duration, which is long on a busy machine, is not part of the outage.
    record_recovery(now);
  }
  return {};
}

Status DatabaseEvents::finish_current_event() {
  if (phase_ == Phase::writable) {
    return {};
  }
  Status status = phase_ == Phase::faulty
                      ? database_->end_fault(scenario_.events[event_index_].kind)
                      : Status();
  status = status ? database_->wait_until_writable() : status;
  if (status) {
    record_recovery(read_clock());
  }
  return status;
}

void DatabaseEvents::record_recovery(Instant time) {
  outages_.push_back({event_index_, (time - begin_time_).count()});
  select_event(event_index_ + 1);
}

}  // namespace pullwire::lab
