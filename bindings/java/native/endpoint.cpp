#include "endpoint.hpp"

#include <fcntl.h>
#include <poll.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>

namespace pullwire::java {
namespace {

/// Passes log lines to a Java thread, because the log callback must not block.
class LogQueue {
 public:
  void push_line(pullwire_log_level level, const char* text) {
    const std::lock_guard lock(mutex_);
    if (lines_.size() < kMaxLineCount) {
      lines_.push_back(static_cast<char>(level) + std::string(text));
      condition_.notify_one();
    }
  }

  void wait_for_line() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return !lines_.empty(); });
  }

  /// The first byte of a line is its level. The result is empty if there is none.
  std::string take_line() {
    const std::lock_guard lock(mutex_);
    if (lines_.empty()) {
      return {};
    }
    std::string line = std::move(lines_.front());
    lines_.pop_front();
    return line;
  }

 private:
  static constexpr std::size_t kMaxLineCount = 65536;

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<std::string> lines_;
};

/// It is never destroyed, because threads use it while the process exits.
LogQueue& get_log_queue() {
  static auto* const queue = new LogQueue;
  return *queue;
}

void wait_for_log_line() {
  get_log_queue().wait_for_line();
}

std::string take_log_line() {
  return get_log_queue().take_line();
}

Context* create_context(jobject callbacks, const char* key_log_path, std::size_t max_metric_peers) {
  return new Context(callbacks, key_log_path, max_metric_peers);
}

void free_context(Context* context) {
  delete context;
}

void forget_events(Context* context) {
  context->get_polled_events().clear();
}

std::string_view copy_bytes(const void* data, std::size_t size) {
  return {static_cast<const char*>(data), size};
}

void wait_until_readable(int descriptor, int timeout_ms) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  ::poll(&request, 1, timeout_ms);
}

template <auto kLoad>
pullwire_credentials* load_credentials(const char* certificate, const char* private_key,
                                       const char* authority, const char* revocation_list,
                                       const char* passphrase) {
  return create_handle<pullwire_credentials>(kLoad, certificate, private_key, authority,
                                             revocation_list, passphrase);
}

}  // namespace

Context::Context(jobject callbacks, const char* key_log_path, std::size_t max_metric_peers)
    : metrics_(create_handle<pullwire_metrics>(pullwire_metrics_open, max_metric_peers),
               pullwire_metrics_free),
      key_log_(nullptr, std::fclose) {
  if (key_log_path != nullptr) {
    const int descriptor = ::open(key_log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    key_log_.reset(descriptor < 0 ? nullptr : ::fdopen(descriptor, "a"));
    if (!key_log_) {
      const std::string cause = std::generic_category().message(errno);
      throw Failure{PULLWIRE_STORAGE, "cannot open " + std::string(key_log_path) + ": " + cause};
    }
  }
  callbacks_ = find_environment()->NewGlobalRef(callbacks);
}

void Context::queue_log_line(void* /*context*/, pullwire_log_level level, const char* text) {
  // The debug lines repeat the events `writable` and `stored`, of which each send can cause one.
  if (level != PULLWIRE_LOG_DEBUG) {
    get_log_queue().push_line(level, text);
  }
}

void Context::write_key_log_line(void* context, const char* line) {
  std::FILE* file = static_cast<Context*>(context)->key_log_.get();
  std::fprintf(file, "%s\n", line);
  std::fflush(file);
}

std::vector<NativeMethod> list_endpoint_methods() {
  return {bind_method<wait_for_log_line>("waitForLogLine"),
          bind_method<take_log_line>("takeLogLine"),
          bind_method<create_context>("createContext"),
          bind_method<free_context>("freeContext"),
          bind_method<forget_events>("forgetEvents"),
          bind_method<copy_bytes>("copyBytes"),
          bind_method<wait_until_readable>("waitUntilReadable"),
          bind_method<load_credentials<pullwire_credentials_load_files_with_passphrase>>(
              "loadCredentials"),
          bind_method<load_credentials<pullwire_credentials_parse_pem_with_passphrase>>(
              "parseCredentials"),
          bind_method<pullwire_credentials_get_name>("getCredentialsName"),
          bind_method<pullwire_credentials_free>("freeCredentials")};
}

}  // namespace pullwire::java
