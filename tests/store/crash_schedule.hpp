// Random disk faults, kills and power losses, for any store.
#pragma once

#include <functional>

#include "lab/fake_disk/fake_disk.hpp"
#include "lab/scenario/seeded_random.hpp"
#include "store/log/log_types.hpp"
#include "tests/store/store_helpers.hpp"

namespace pullwire {

inline constexpr LogOptions kSmallLog{.min_checkpoint_offset = 16_KiB,
                                      .retained_file_size = 24_KiB};

/// Applies the same faults to any store.
class CrashSchedule {
 public:
  explicit CrashSchedule(std::uint64_t seed) : disk(seed), random(seed, {}) {}

  void draw_faults() {
    lab::DiskFaults faults{.short_write_probability = random.draw_chance(0.2) ? 0.4 : 0,
                           .sync_failure_probability = random.draw_chance(0.3) ? 0.7 : 0};
    if (random.draw_chance(0.1)) {
      faults.capacity = disk.get_used_bytes() + random.draw_below(8000);
    }
    if (random.draw_chance(0.2)) {
      faults.operations_until_crash = random.draw_below(8);
    }
    disk.set_faults(faults);
  }

  bool draw_crash() { return disk.has_crashed() || random.draw_chance(0.2); }

  void crash_store() { random.draw_chance(0.5) ? disk.lose_power() : disk.kill_process(); }

  /// Crashes, and repeats `open_store` under faults until it succeeds.
  template <typename Function>
  auto reopen_store(const Function& open_store) {
    while (true) {
      crash_store();
      draw_faults();
      auto store = open_store();
      if (store ? !disk.has_crashed() : store.error().code != ErrorCode::storage) {
        return require_value(std::move(store));
      }
    }
  }

  lab::FakeDisk disk;
  lab::SeededRandom random;
  SystemRandom id_source;
};

/// Runs other seeds in each repetition of `--gtest_shuffle --gtest_repeat`.
inline void run_seeds(const std::function<void(std::uint64_t)>& run_crashes) {
  constexpr std::uint64_t kSeedCount = 300;
  const std::uint64_t first_seed =
      GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() * kSeedCount : 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_NO_FATAL_FAILURE(run_crashes(seed));
  }
}

}  // namespace pullwire
