#include "sender/messages/payload_swapper.hpp"

namespace pullwire {

bool PayloadSwapper::has_window_room(std::uint64_t size, SendBudget::Scope scope) const {
  std::uint64_t reserved_size = queue_.has_unloaded_messages() ? max_unloaded_size_ : 0;
  // The only payload in the window can be unloaded to make that room.
  if (reserved_size != 0 && queue_.find_loaded_message(0) == nullptr) {
    reserved_size -= std::min(reserved_size, get_message_charge(size) - kMinMessageCharge);
  }
  return queue_.get_missing_payloads().empty() &&
         budget_.has_window_room(get_message_charge(size) + reserved_size, scope);
}

void PayloadSwapper::unload_payload(const OutgoingMessage& message) {
  max_unloaded_size_ = std::max(queue_.has_unloaded_messages() ? max_unloaded_size_ : 0,
                                message.get_buffered_size());
  budget_.remove_message(message.get_buffered_size());
  budget_.add_message(0);
  queue_.unload_payload(message.sequence);
}

void PayloadSwapper::unload_acked_payloads() {
  for (const OutgoingMessage* message = queue_.find_loaded_message(0);
       message != nullptr && queue_.is_acked(message->sequence);
       message = queue_.find_loaded_message(message->sequence)) {
    unload_payload(*message);
  }
}

bool PayloadSwapper::has_room_to_reload(SendBudget::Scope scope) const {
  const std::uint64_t size = queue_.get_message(queue_.get_missing_payloads().front().begin).size;
  // A recovered message may be larger than `send_buffer`; it is then alone in the window.
  return size <= budget_.get_free_charge(scope) + kMinMessageCharge ||
         budget_.get_used_charge(scope) == kMinMessageCharge;
}

void PayloadSwapper::make_room_to_reload(SendBudget::Scope scope) {
  if (queue_.get_missing_payloads().empty() || has_room_to_reload(scope)) {
    return;
  }
  unload_acked_payloads();
  std::uint64_t sequence = queue_.get_missing_payloads().front().begin;
  while (const OutgoingMessage* message = queue_.find_loaded_message(sequence)) {
    sequence = message->sequence;
    unload_payload(*message);
  }
}

void PayloadSwapper::reload_first_payload(std::optional<SharedPayload> payload) {
  budget_.remove_message(0);
  budget_.add_message(payload ? payload->bytes.size() : 0);
  queue_.reload_payload(queue_.get_missing_payloads().front().begin, std::move(payload));
}

}  // namespace pullwire
