// What a receiver tells its senders about its receipt store.
#pragma once

#include "base/time.hpp"

namespace pullwire {

/// A receiver reports a longer state as one of this age, which has two bytes on the wire.
inline constexpr std::chrono::milliseconds kMaxStoreReportAge{16'383};

/// The store was in the state `is_failing` from `begin_age` until `end_age` before the report. A
/// working store proves nothing about the time after the start of its latest check. A store that is
/// not shared has no checks, and its report is empty.
struct StoreReport {
  /// Whether the store's requests fail or hang.
  bool is_failing = false;
  Duration begin_age{};
  Duration end_age{};
};

}  // namespace pullwire
