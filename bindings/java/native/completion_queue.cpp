// The outcomes that a sender has yet to acknowledge. Java only reads copies of them, so an
// exhausted heap loses none.
#include <algorithm>
#include <deque>
#include <mutex>

#include "jni_calls.hpp"
#include "structs.hpp"

namespace pullwire::java {
namespace {

struct CompletionQueue {
  ~CompletionQueue() {
    std::ranges::for_each(waiting, pullwire_completion_free);
    std::ranges::for_each(failed, pullwire_completion_free);
  }

  /// Guards the members below.
  std::mutex mutex;
  std::deque<pullwire_completion*> waiting;
  /// Those for which the handler has thrown.
  std::vector<pullwire_completion*> failed;
  /// Counts each addition to `waiting`.
  std::uint64_t queued_count = 0;
};

CompletionQueue* create_queue() {
  return new CompletionQueue;
}

/// Returns the number of outcomes that it had.
std::uint64_t free_queue(CompletionQueue* queue) {
  const std::unique_ptr<CompletionQueue> owner(queue);
  return queue->waiting.size() + queue->failed.size();
}

/// Returns `queued_count`.
std::uint64_t poll_completions(CompletionQueue* queue, pullwire_sender* sender) {
  const auto append_completion = [](void* context, pullwire_completion* completion) {
    auto* output = static_cast<CompletionQueue*>(context);
    output->waiting.push_back(completion);
    ++output->queued_count;
  };
  const std::scoped_lock lock(queue->mutex);
  check_status(pullwire_sender_poll_completions(sender, 0, append_completion, queue));
  return queue->queued_count;
}

/// Returns `queued_count`.
std::uint64_t requeue_failed_completions(CompletionQueue* queue) {
  const std::scoped_lock lock(queue->mutex);
  queue->waiting.insert(queue->waiting.end(), queue->failed.begin(), queue->failed.end());
  queue->queued_count += std::exchange(queue->failed, {}).size();
  return queue->queued_count;
}

/// Encodes the first `count` of `waiting`, and leaves them there.
std::string peek_completions(CompletionQueue* queue, std::uint32_t count) {
  RecordEncoder encoder;
  const std::scoped_lock lock(queue->mutex);
  for (std::uint32_t index = 0; index < count; ++index) {
    encoder.write_value(*queue->waiting.at(index));
  }
  return encoder.take_bytes();
}

/// Acknowledges the first `count` of `waiting`, or moves them to `failed`.
void finish_completions(CompletionQueue* queue, std::uint32_t count, bool are_handled) {
  std::vector<pullwire_completion*> handled;
  {
    const std::scoped_lock lock(queue->mutex);
    auto& output = are_handled ? handled : queue->failed;
    const auto end = queue->waiting.begin() + count;
    output.insert(output.end(), queue->waiting.begin(), end);
    queue->waiting.erase(queue->waiting.begin(), end);
  }
  // After an error, a directory outbox reports the outcomes again.
  pullwire_completion_acknowledge_all(handled.data(), handled.size());
}

}  // namespace

std::vector<NativeMethod> list_completion_methods() {
  return {bind_method<create_queue>("createCompletionQueue"),
          bind_method<free_queue>("freeCompletionQueue"),
          bind_method<poll_completions>("pollCompletions"),
          bind_method<requeue_failed_completions>("requeueFailedCompletions"),
          bind_method<peek_completions>("peekCompletions"),
          bind_method<finish_completions>("finishCompletions")};
}

}  // namespace pullwire::java
