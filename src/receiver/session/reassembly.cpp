#include "receiver/session/reassembly.hpp"

#include <fmt/core.h>

#include "wire/data_extensions.hpp"

namespace pullwire {
namespace {

/// The sender's cancellation of an expired message has this long to arrive. Without it, an
/// overloaded application would wait for one at the head of its queue all the time.
constexpr Duration kExpiryMargin = 1s;

}  // namespace

Reassembly::Reassembly(ShardContext& context, ConnectionRecord& record, IntervalSet done)
    : context_(context),
      record_(record),
      sender_(record.get_sender()),
      done_(std::move(done)),
      nonblocking_(done_),
      admitted_sequence_(done_.find_absent(0)) {}

Reassembly::SlotMap::iterator Reassembly::find_slot(std::uint64_t sequence) {
  if (recent_slot_ == slots_.end() || recent_slot_->first != sequence) {
    recent_slot_ = slots_.find(sequence);
  }
  return recent_slot_;
}

bool Reassembly::has_unordered_reservations() const {
  return !slots_.empty() && slots_.rbegin()->first >= admitted_sequence_;
}

IntervalSet Reassembly::list_done_sequences(std::uint64_t sequence,
                                            std::size_t max_range_count) const {
  IntervalSet sequences;
  for (auto range = done_.find_first({sequence, kMaxCounter});
       range && sequences.size() < max_range_count;
       range = done_.find_first({range->end, kMaxCounter})) {
    sequences.insert(*range);
  }
  return sequences;
}

bool Reassembly::needs_admission(std::uint64_t sequence) {
  return sequence >= admitted_sequence_ && find_slot(sequence) == slots_.end() &&
         !done_.contains(sequence);
}

void Reassembly::advance_admitted_sequence() {
  admitted_sequence_ = done_.find_absent(admitted_sequence_);
  for (auto slot = slots_.lower_bound(admitted_sequence_);
       slot != slots_.end() && slot->first == admitted_sequence_; ++slot) {
    admitted_sequence_ = done_.find_absent(admitted_sequence_ + 1);
  }
}

void Reassembly::admit_message(std::uint64_t sequence, MessageSize size,
                               TransferClass transfer_class) {
  DeliveryList& spares = context_.spare_deliveries;
  if (spares.empty()) {
    spares.push_back(std::make_unique<Delivery>());
  }
  std::unique_ptr<Delivery> delivery = std::move(spares.back());
  spares.pop_back();
  delivery->payload = context_.buffer_pool.allocate_buffer(size.get_original_size(),
                                                           !context_.budget_state.is_memory_open);
  delivery->saved_size = size.saved_size;
  PartialMessage contents(delivery->get_stored_bytes(), context_.memory);
  recent_slot_ =
      slots_.emplace(sequence, Slot{std::move(delivery), std::move(contents), transfer_class})
          .first;
  const std::uint64_t charge = size.get_charge();
  incomplete_bytes_ += charge - size.saved_size;
  missing_bytes_ += size.wire_size;
  sender_.incomplete_bytes += charge;
  sender_.reserved_bytes += charge;
  sender_.urgent_bytes += get_priority() == Priority::high ? charge : 0;
  recent_slot_->second.delivery->admission_index = sender_.admission_count++;
  if (!sender_.limit_waiters.empty() && sender_.limit_waiters.front().record != &record_) {
    recent_slot_->second.delivery->has_passed_waiter = true;
    sender_.passing_bytes += charge;
  }
  context_.memory.get_pools().add_bytes(transfer_class, charge);
  advance_admitted_sequence();
}

std::uint64_t Reassembly::remove_incomplete(const Slot& slot) {
  const std::uint64_t charge = get_memory_charge(slot.delivery->payload.get_bytes().size());
  incomplete_bytes_ -= charge - slot.delivery->saved_size;
  missing_bytes_ -= slot.contents.get_missing_bytes();
  sender_.incomplete_bytes -= charge;
  context_.memory.get_pools().remove_bytes(slot.transfer_class, charge);
  return charge;
}

std::optional<std::uint64_t> Reassembly::reclassify_messages(double rate,
                                                             std::uint64_t lead_bytes) {
  TransferPools& pools = context_.memory.get_pools();
  const BudgetState& state = context_.budget_state;
  std::uint64_t earlier_bytes = 0;
  std::optional<std::uint64_t> excess_sequence;
  for (auto& [sequence, slot] : slots_) {
    const std::uint64_t charge = get_memory_charge(slot.delivery->payload.get_bytes().size());
    if (slot.transfer_class == TransferClass::slow && state.is_memory_exhausted &&
        context_.memory.is_excess_slow_transfer(charge)) {
      excess_sequence = sequence;
    }
    const std::uint64_t missing_bytes = slot.contents.get_missing_bytes();
    const TransferClass new_class = classify_transfer(
        missing_bytes + earlier_bytes - std::min(earlier_bytes, lead_bytes), rate);
    earlier_bytes += missing_bytes;
    if (new_class <= std::max(slot.transfer_class, TransferClass::fast)) {
      continue;
    }
    if (context_.memory.has_room_to_move(slot.transfer_class, new_class, charge)) {
      pools.add_bytes(new_class, charge);
      pools.remove_bytes(std::exchange(slot.transfer_class, new_class), charge);
    } else if (state.is_memory_exhausted || state.is_pool_full[slot.transfer_class]) {
      return sequence;
    }
  }
  return excess_sequence;
}

void Reassembly::reject_oversized(std::uint64_t sequence, std::uint32_t size, std::uint64_t tag,
                                  MessageFingerprint fingerprint, bool may_repeat) {
  const SequenceRange sequences{sequence, sequence + 1};
  check_history(sequences, fingerprint);
  record_.get_stream_table().find_stream(sequence).add_fingerprint(sequences, fingerprint);
  record_.refuse_message(
      make_size_rejection(sequence, size, context_.budget.get_max_message_size()), tag, size,
      may_repeat);
  skip_messages({sequence, sequence + 1});
}

void Reassembly::skip_messages(SequenceRange sequences) {
  for (auto slot = slots_.lower_bound(sequences.begin);
       slot != slots_.end() && slot->first < sequences.end;) {
    discard_slot(slot++);
  }
  done_.insert(sequences);
  nonblocking_.insert(sequences);
  advance_admitted_sequence();
  deliver_in_order();
}

bool Reassembly::add_frame(Instant now, Instant sender_start_time, const DataFrame& frame) {
  const auto found = find_slot(frame.sequence);
  if (found == slots_.end()) {
    return true;
  }
  Slot& slot = found->second;
  const std::uint64_t previous_bytes = slot.contents.get_received_bytes();
  if (frame.offset == 0) {
    const MessageFingerprint fingerprint = parse_fingerprint(frame.extensions);
    if (!check_history({frame.sequence, frame.sequence + 1}, fingerprint)) {
      return false;
    }
    if (slot.delivery->fingerprint.value == 0) {
      slot.delivery->fingerprint = fingerprint;
    } else if (slot.delivery->fingerprint.value != fingerprint.value) {
      return false;
    }
  }
  if (frame.saved_size != slot.delivery->saved_size || !slot.contents.add_frame(frame)) {
    return false;
  }
  const bool is_complete = slot.contents.is_complete();
  slot.first_frame_time = std::min(slot.first_frame_time, now);
  slot.delivery->transfer_time = now - slot.first_frame_time;
  slot.delivery->is_redelivered |= frame.may_repeat;
  slot.delivery->is_ordered = frame.is_ordered;
  slot.delivery->has_headers = frame.has_headers;
  if (frame.offset == 0) {
    slot.delivery->tag = frame.tag;
    if (const auto deadline = parse_deadline(frame.extensions)) {
      slot.delivery->drop_time = sender_start_time + *deadline + kExpiryMargin;
      slot.delivery->deadline_arrival_time = now;
    }
  }
  const std::uint64_t new_bytes = slot.contents.get_received_bytes() - previous_bytes;
  missing_bytes_ -= new_bytes;
  received_bytes_ += new_bytes + (is_complete ? 1 : 0);

  const Interval unordered = frame.is_ordered
                                 ? Interval{frame.sequence - frame.unordered_run, frame.sequence}
                                 : Interval{frame.sequence, frame.sequence + 1};
  if (nonblocking_.insert(unordered) != 0 || is_complete) {
    if (is_complete && !frame.is_ordered && !record_.is_drain_requested()) {
      deliver_message(found);
    }
    deliver_in_order();
  }
  return true;
}

bool Reassembly::restore_message(std::uint64_t sequence, const FencedMessages::Message& message) {
  const auto found = find_slot(sequence);
  Slot& slot = found->second;
  const std::span<const std::byte> bytes =
      message.payload.get_bytes().first(slot.delivery->get_stored_bytes().size());
  if (!check_history({sequence, sequence + 1}, message.fingerprint) ||
      !slot.contents.add_frame(
          {.message_size = static_cast<std::uint32_t>(bytes.size()), .bytes = bytes})) {
    return false;
  }
  missing_bytes_ -= bytes.size();
  Delivery& delivery = *slot.delivery;
  delivery.tag = message.tag;
  delivery.fingerprint = message.fingerprint;
  delivery.drop_time = message.drop_time;
  delivery.deadline_arrival_time = message.deadline_arrival_time;
  delivery.transfer_time = message.transfer_time;
  delivery.is_ordered = message.is_ordered;
  delivery.has_headers = message.has_headers;
  // Another owner may have handed it over, and a rollback of the store have removed every trace.
  delivery.is_redelivered = true;
  deliver_message(found);
  return true;
}

void Reassembly::deliver_complete_messages() {
  for (auto next = slots_.begin(); next != slots_.end();) {
    if (const auto slot = next++;
        slot->second.contents.is_complete() && !slot->second.delivery->is_ordered) {
      deliver_message(slot);
    }
  }
  deliver_in_order();
}

void Reassembly::deliver_in_order() {
  if (record_.is_drain_requested()) {
    return;
  }
  for (auto slot = find_slot(nonblocking_.find_absent(0));
       slot != slots_.end() && slot->second.contents.is_complete();
       slot = find_slot(nonblocking_.find_absent(0))) {
    deliver_message(slot);
  }
}

void Reassembly::deliver_message(SlotMap::iterator slot) {
  const std::uint64_t sequence = slot->first;
  done_.insert_value(sequence);
  nonblocking_.insert_value(sequence);
  const Delivery& complete = *slot->second.delivery;
  if (auto rejection = context_.queue.get_traits().check_message(
          sequence, complete, context_.budget.get_max_message_size())) {
    record_.get_stream_table().find_stream(sequence).add_fingerprint({sequence, sequence + 1},
                                                                     complete.fingerprint);
    record_.refuse_message(std::move(*rejection), complete.tag, complete.payload.get_bytes().size(),
                           complete.is_redelivered, complete.is_ordered);
    discard_slot(slot);
    return;
  }
  remove_incomplete(slot->second);
  std::unique_ptr<Delivery> delivery = std::move(slot->second.delivery);
  slots_.erase(slot);
  recent_slot_ = slots_.end();
  record_.add_delivery(sequence, std::move(delivery));
}

void Reassembly::forget_messages(const IntervalSet& sequences) {
  for (const Interval& range : sequences) {
    done_.erase(range);
    nonblocking_.erase(range);
  }
}

void Reassembly::discard_slot(SlotMap::iterator slot) {
  if (const MessageFingerprint fingerprint = slot->second.delivery->fingerprint;
      fingerprint.value != 0 && !done_.contains(slot->first)) {
    history_.remove_message(slot->first, fingerprint);
  }
  const std::uint64_t charge = remove_incomplete(slot->second);
  sender_.release_memory(slot->second.delivery->admission_index, charge, get_priority());
  sender_.passing_bytes -= slot->second.delivery->has_passed_waiter ? charge : 0;
  context_.memory.release_incomplete(charge);
  context_.buffer_pool.recycle_buffer(std::move(slot->second.delivery->payload));
  slots_.erase(slot);
  recent_slot_ = slots_.end();
}

void Reassembly::discard_from(std::uint64_t sequence) {
  while (!slots_.empty() && slots_.rbegin()->first >= sequence) {
    discard_slot(std::prev(slots_.end()));
  }
  admitted_sequence_ = std::min(admitted_sequence_, done_.find_absent(sequence));
}

}  // namespace pullwire
