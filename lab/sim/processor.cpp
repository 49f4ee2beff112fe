#include "lab/sim/processor.hpp"

#include <utility>

namespace pullwire::sim {
namespace {

constexpr Duration kMaxStealTime = 40ms;

}  // namespace

void Processor::run_job(Duration cpu_time, Callback finish) {
  advance_jobs();
  jobs_.emplace(progress_seconds_ + to_seconds(cpu_time), std::move(finish));
  schedule_completion();
}

void Processor::pause() {
  advance_jobs();
  ++pause_count_;
  schedule_completion();
}

void Processor::resume() {
  advance_jobs();
  --pause_count_;
  schedule_completion();
}

void Processor::start_stealing(double fraction, SeededSource random) {
  const Duration max_run_time = from_seconds(to_seconds(kMaxStealTime) * (1 - fraction) / fraction);
  const Duration run_time = random.draw_duration({}, max_run_time);
  const Duration steal_time = random.draw_duration({}, kMaxStealTime);
  loop_.schedule_after(run_time, [this] { pause(); });
  loop_.schedule_after(run_time + steal_time, [this, fraction, random] {
    resume();
    start_stealing(fraction, random);
  });
}

double Processor::get_job_speed() const {
  return jobs_.empty() || pause_count_ > 0
             ? 0
             : std::min(1.0, core_count_ / static_cast<double>(jobs_.size()));
}

void Processor::advance_jobs() {
  const Duration elapsed = loop_.get_time() - std::exchange(update_time_, loop_.get_time());
  const double job_seconds = get_job_speed() * to_seconds(elapsed);
  progress_seconds_ += job_seconds;
  used_seconds_ += job_seconds * static_cast<double>(jobs_.size());
}

void Processor::schedule_completion() {
  ++event_number_;
  if (const double speed = get_job_speed(); speed > 0) {
    loop_.schedule_after(from_seconds((jobs_.begin()->first - progress_seconds_) / speed),
                         [this, number = event_number_] {
                           if (number == event_number_) {
                             finish_first_job();
                           }
                         });
  }
}

void Processor::finish_first_job() {
  advance_jobs();
  const Callback finish = std::move(jobs_.extract(jobs_.begin()).mapped());
  schedule_completion();
  finish();
}

}  // namespace pullwire::sim
