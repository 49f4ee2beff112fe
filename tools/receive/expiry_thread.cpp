#include "receive/expiry_thread.hpp"

#include <condition_variable>

namespace pullwire::tool {
namespace {

/// Also the time that senders get to resume their files after a long stop of the receiver.
constexpr Duration kMaxInterval = 10min;

void remove_expired(const BatchContext& context, Duration partial_timeout,
                    const std::stop_token& stop) {
  try {
    context.writers.remove_idle_writers(partial_timeout);
    remove_old_partial_files(context.root, partial_timeout, context.output);
    while (!stop.stop_requested() && context.history.remove_old_records(kHistoryAge)) {
      // Lets the workers take the history's lock.
      std::this_thread::sleep_for(10ms);
    }
  } catch (const std::runtime_error& error) {
    context.output.print_diagnostic(LogLevel::warning, error.what());
  }
}

}  // namespace

std::jthread start_expiry_thread(const BatchContext& context,
                                 const std::atomic<Duration>& partial_timeout) {
  return std::jthread([&](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any stopped;
    std::unique_lock lock(mutex);
    while (stopped.wait_for(lock, stop, std::clamp<Duration>(partial_timeout, 1s, kMaxInterval),
                            [] { return false; }),
           !stop.stop_requested()) {
      remove_expired(context, partial_timeout, stop);
    }
  });
}

}  // namespace pullwire::tool
