#include "lab/load/run_control.hpp"

#include <algorithm>
#include <atomic>

#include "lab/load/launch.hpp"

namespace pullwire::lab {
namespace {

// The file holds these slots, then two per aggregator, then one per gateway.
constexpr std::size_t kStartTimeSlot = 0;
constexpr std::size_t kUnixStartTimeSlot = 1;
constexpr std::size_t kRunSlotCount = 2;

std::uint32_t count_flags(std::span<ControlSlot> slots, bool ControlSlot::*flag) {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      slots, [flag](ControlSlot& slot) { return std::atomic_ref(slot.*flag).load(); }));
}

}  // namespace

Result<RunControl> RunControl::open(const std::filesystem::path& run_directory,
                                    const Scenario& scenario) {
  if (const Status created = create_directory_tree(get_record_directory(run_directory)); !created) {
    return created.error();
  }
  const std::size_t aggregator_slot_count = std::size_t{2} * scenario.aggregators.count;
  auto file = RecordFile<ControlSlot>::open(
      run_directory / "control", kRunSlotCount + aggregator_slot_count + scenario.gateways.size());
  if (!file) {
    return file.error();
  }
  RunControl control;
  control.file_ = *file;
  control.aggregators_ = file->get_records().subspan(kRunSlotCount, aggregator_slot_count);
  control.gateways_ = file->get_records().last(scenario.gateways.size());
  return control;
}

void RunControl::set_start_time(Instant start_time) const {
  std::atomic_ref(file_[kStartTimeSlot].value).store(start_time.time_since_epoch().count());
}

std::optional<Instant> RunControl::get_start_time() const {
  const std::int64_t value = std::atomic_ref(file_[kStartTimeSlot].value).load();
  return value == 0 ? std::nullopt : std::optional(Instant(Duration(value)));
}

bool RunControl::claim_unix_start_time(Duration start_time) const {
  std::int64_t previous = 0;
  return std::atomic_ref(file_[kUnixStartTimeSlot].value)
             .compare_exchange_strong(previous, start_time.count()) ||
         previous == start_time.count();
}

void RunControl::mark_aggregator_ready(std::uint32_t aggregator, bool is_standby) const {
  std::atomic_ref(aggregators_[2 * aggregator + (is_standby ? 1 : 0)].is_ready).store(true);
}

void RunControl::mark_gateway_ready(std::uint32_t gateway) const {
  std::atomic_ref(gateways_[gateway].is_ready).store(true);
}

void RunControl::mark_gateway_finished(std::uint32_t gateway) const {
  std::atomic_ref(gateways_[gateway].is_finished).store(true);
}

void RunControl::set_confirmed_count(std::uint32_t gateway, std::uint64_t count) const {
  std::atomic_ref(gateways_[gateway].value)
      .store(static_cast<std::int64_t>(count), std::memory_order_relaxed);
}

std::uint32_t RunControl::count_ready_aggregators() const {
  return count_flags(aggregators_, &ControlSlot::is_ready);
}

std::uint32_t RunControl::count_ready_gateways() const {
  return count_flags(gateways_, &ControlSlot::is_ready);
}

std::uint32_t RunControl::count_finished_gateways() const {
  return count_flags(gateways_, &ControlSlot::is_finished);
}

std::uint64_t RunControl::count_confirmed_messages() const {
  std::int64_t count = 0;
  for (ControlSlot& slot : gateways_) {
    count += std::atomic_ref(slot.value).load(std::memory_order_relaxed);
  }
  return static_cast<std::uint64_t>(count);
}

}  // namespace pullwire::lab
