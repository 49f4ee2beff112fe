#include "runtime/sender/pending_flush.hpp"

#include "runtime/inherited_endpoint.hpp"
#include "runtime/sender/sender_runtime.hpp"

namespace pullwire {

PendingFlush::PendingFlush(const Sender& sender) : PendingFlush(sender.runtime_, std::nullopt) {}

PendingFlush::PendingFlush(const Connection& connection)
    : PendingFlush(connection.runtime_, connection.queue_index_) {}

PendingFlush::PendingFlush(std::shared_ptr<SenderRuntime> runtime,
                           std::optional<std::uint32_t> connection_index)
    : runtime_(std::move(runtime)), targets_(call_unless_inherited(*runtime_, [&] {
        return runtime_->begin_flush(connection_index);
      })) {}

Status PendingFlush::poll_status() const {
  return call_unless_inherited(*runtime_,
                               [&] { return runtime_->finish_flush(targets_, read_clock()); });
}

Status PendingFlush::withdraw_unstored_message(const MessageId& id) const {
  return call_unless_inherited(*runtime_, [&] { return runtime_->withdraw_unstored_message(id); });
}

}  // namespace pullwire
