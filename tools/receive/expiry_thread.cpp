#include "receive/expiry_thread.hpp"

#include <condition_variable>

namespace pullwire::tool {
namespace {

/// Also the time that senders get to resume their files after a long stop of the receiver.
constexpr Duration kMaxInterval = 10min;
/// The time that other runs of `send` get to continue a file that one has aborted, while the
/// disk is full.
constexpr Duration kAbortedFileTimeout = 30s;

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
    Instant last_expiry = read_clock();
    while (stopped.wait_for(lock, stop, 1s, [] { return false; }), !stop.stop_requested()) {
      if (is_spool_full(context.root)) {
        context.writers.remove_aborted_files(kAbortedFileTimeout,
                                             std::bind_front(remove_partial_file, context.root));
      }
      if (read_clock() - last_expiry >= std::min<Duration>(partial_timeout, kMaxInterval)) {
        remove_expired(context, partial_timeout, stop);
        last_expiry = read_clock();
      }
    }
  });
}

}  // namespace pullwire::tool
