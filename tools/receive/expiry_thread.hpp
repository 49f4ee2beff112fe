// Deletes abandoned partial files and old history records.
#pragma once

#include <atomic>
#include <thread>

#include "receive/file_batch.hpp"

namespace pullwire::tool {

/// The arguments must outlive the thread.
std::jthread start_expiry_thread(const BatchContext& context,
                                 const std::atomic<Duration>& partial_timeout);

}  // namespace pullwire::tool
