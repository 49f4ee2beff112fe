#include "runtime/receiver/authorizer.hpp"

#include <fmt/core.h>

namespace pullwire {
namespace {

/// Does not count the threads whose call is blocked.
constexpr std::size_t kMaxThreadCount = 128;
/// A further attach of the name is refused, and its sender tries again.
constexpr std::size_t kMaxWaitingHandlerCount = 128;

}  // namespace

Authorizer::Authorizer(Callback callback)
    : callback_(callback ? std::make_shared<const Callback>(std::move(callback)) : nullptr),
      pool_("pullwire-auth", kMaxThreadCount) {}

void Authorizer::authorize_sender(const std::string& sender_name, ResultHandler handler) {
  if (!callback_) {
    handler(Status());
    return;
  }
  std::unique_lock lock(mutex_);
  const auto [entry, is_new] = handlers_.try_emplace(sender_name);
  if (entry->second.size() == kMaxWaitingHandlerCount) {
    lock.unlock();
    handler(Error{ErrorCode::limit_exceeded,
                  fmt::format("{} attaches of sender '{}' wait for authorize",
                              kMaxWaitingHandlerCount, sender_name)});
    return;
  }
  entry->second.push_back(std::move(handler));
  if (is_new) {
    start_call(sender_name);
  }
}

void Authorizer::start_call(const std::string& sender_name) {
  const auto is_allowed = std::make_shared<bool>();
  pool_.post_task(
      {[callback = callback_, sender_name, is_allowed] { *is_allowed = (*callback)(sender_name); },
       [this, sender_name, is_allowed, count = handlers_[sender_name].size()] {
         finish_call(sender_name, count, *is_allowed);
       }});
}

void Authorizer::finish_call(const std::string& sender_name, std::size_t handler_count,
                             bool is_allowed) {
  std::unique_lock lock(mutex_);
  std::vector<ResultHandler>& waiting = handlers_[sender_name];
  const auto end = waiting.begin() + static_cast<std::ptrdiff_t>(handler_count);
  const std::vector answered(std::move_iterator(waiting.begin()), std::move_iterator(end));
  waiting.erase(waiting.begin(), end);
  lock.unlock();

  const Status status = is_allowed
                            ? Status()
                            : Error{ErrorCode::unauthorized,
                                    fmt::format("sender '{}' is not authorized", sender_name)};
  for (const ResultHandler& handler : answered) {
    handler(status);
  }

  lock.lock();
  if (waiting.empty()) {
    handlers_.erase(sender_name);
  } else {
    start_call(sender_name);
  }
}

}  // namespace pullwire
