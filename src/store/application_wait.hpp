// Lets a store tell its receivers that a slow application, and no fault, delays a request.
#pragma once

#include <atomic>
#include <memory>

#include "base/time.hpp"

namespace pullwire {

/// A second base class of a ReceiptStore.
struct PULLWIRE_API ApplicationWaitSource {
  /// When a transaction last waited for a lock that this process's application held.
  const std::shared_ptr<std::atomic<Instant>> application_wait_time =
      std::make_shared<std::atomic<Instant>>();
};

}  // namespace pullwire
