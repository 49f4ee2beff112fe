// Calls the application's `authorize` callback.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "runtime/os/task_pool.hpp"

namespace pullwire {

/// One call at a time runs for a sender name, and one that blocks delays no other name.
/// Thread-safe.
class Authorizer {
 public:
  using Callback = std::function<bool(std::string_view)>;
  using ResultHandler = std::function<void(const Status&)>;

  /// An empty `callback` allows every name.
  explicit Authorizer(Callback callback);

  void start() {
    if (has_callback()) {
      pool_.start();
    }
  }
  bool has_callback() const { return callback_ != nullptr; }
  /// Calls `handler` on any thread, after the handlers of the name's earlier calls.
  void authorize_sender(const std::string& sender_name, ResultHandler handler);
  /// Call it periodically, and soon again if it returns true: calls wait for a thread.
  bool replace_blocked_threads() { return pool_.replace_blocked_threads(); }
  /// No handler runs after it has returned. It does not wait for the callback.
  void close() { pool_.cancel(); }

 private:
  /// Requires `mutex_`.
  void start_call(const std::string& sender_name);
  void finish_call(const std::string& sender_name, std::size_t handler_count, bool is_allowed);

  const std::shared_ptr<const Callback> callback_;
  std::mutex mutex_;
  /// Has an entry for each name with a running call.
  std::map<std::string, std::vector<ResultHandler>> handlers_;
  TaskPool pool_;
};

}  // namespace pullwire
