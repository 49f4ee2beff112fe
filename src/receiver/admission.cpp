#include "receiver/admission.hpp"

namespace pullwire {
namespace {

/// What one turn of the round robin admits per unit of weight; always at least one message.
constexpr std::uint64_t kTurnBytes = 64_KiB;
/// A sender keeps its reservations while it sends this many bytes per second.
constexpr double kMinRate = 128_mbit / 1000.0;
/// Each revocation of a sender that made some progress halves its kMinRate, this often at most.
constexpr std::uint32_t kMaxStallCount = 3;
/// A sender that needs longer than this for what it has reserved belongs to the slow pool.
constexpr Duration kSlowTransferTime = 2s;

}  // namespace

Admission::Admission(Instant now, ShardContext& context, SenderRecord& sender,
                     Reassembly& reassembly)
    : context_(context),
      sender_(sender),
      reassembly_(reassembly),
      closed_time_(now - 2 * kMaxRoundTripTime),
      progress_time_(now) {}

bool Admission::is_suspended() const {
  return context_.is_draining || sender_.is_held || sender_.is_taking_over || sender_.policy.paused;
}

bool Admission::should_open() const {
  const std::uint64_t quota = sender_.policy.memory_quota;
  return context_.budget_state.is_memory_open && !is_suspended() && !sender_.has_excess_entries &&
         echoed_epoch_ == epoch_ && (quota == 0 || sender_.reserved_bytes <= quota / 2) &&
         sender_.incomplete_bytes <= context_.memory.get_incomplete_limit() / 2 &&
         waiting_sizes_.empty();
}

bool Admission::fits_sender_limits(std::uint64_t charge) const {
  const std::uint64_t quota = sender_.policy.memory_quota;
  return (quota == 0 || sender_.reserved_bytes == 0 || sender_.reserved_bytes + charge <= quota) &&
         sender_.incomplete_bytes + charge <= context_.memory.get_incomplete_limit();
}

void Admission::fill_window(Instant now, WindowFrame& window) {
  window.is_open = should_open();
  window.admitted_sequence = reassembly_.get_admitted_sequence();
  window.window_epoch = told_epoch_ = epoch_;
  window.revoked_sequence = revoked_sequence_;
  if (std::exchange(was_told_open_, window.is_open) && !window.is_open) {
    closed_time_ = now;
  }
}

bool Admission::is_window_outdated() const {
  return told_epoch_ != epoch_ || (should_open() && !was_told_open_);
}

void Admission::handle_status(const StatusFrame& status) {
  round_trip_time_ = status.round_trip_time;
  echoed_epoch_ = std::clamp(status.window_epoch, echoed_epoch_, epoch_);
}

void Admission::drop_admitted_entries() {
  for (; !waiting_sizes_.empty() && !reassembly_.needs_admission(waiting_sequence_);
       ++waiting_sequence_) {
    waiting_sizes_.pop_front();
  }
  if (waiting_sizes_.empty()) {
    waiting_sequence_ = reassembly_.get_admitted_sequence();
  }
}

void Admission::handle_waiting_list(const WaitingFrame& frame, std::uint64_t end_sequence) {
  if (echoed_epoch_ != epoch_) {
    return;
  }
  drop_admitted_entries();
  // A list that leaves a gap is ignored; the sender's next poll repeats it from the start.
  for (std::uint64_t sequence = waiting_sequence_ + waiting_sizes_.size();
       sequence >= frame.first_sequence && sequence - frame.first_sequence < frame.sizes.size() &&
       sequence < end_sequence && waiting_sizes_.size() < kMaxWaitingMessages;
       ++sequence) {
    const std::uint32_t size = frame.sizes[sequence - frame.first_sequence];
    if (size > context_.budget.get_max_message_size() && reassembly_.needs_admission(sequence)) {
      reassembly_.reject_oversized(sequence, size);
    }
    waiting_sizes_.push_back(size);
  }
  drop_admitted_entries();
}

bool Admission::admit_on_arrival(Instant now, const DataFrame& frame) {
  // The sender will send this again when it hears of the revocation.
  if (echoed_epoch_ != epoch_) {
    return false;
  }
  if (sender_.has_excess_entries) {
    revoke_from(reassembly_.get_admitted_sequence());
    return false;
  }
  if (frame.message_size > context_.budget.get_max_message_size()) {
    reassembly_.reject_oversized(frame.sequence, frame.message_size);
    return true;
  }
  const std::uint64_t charge = get_memory_charge(frame.message_size);
  const bool may_believe_open = was_told_open_ || now < closed_time_ + 2 * round_trip_time_ + 100ms;
  if (may_believe_open && !is_suspended() && fits_sender_limits(charge) &&
      context_.memory.try_reserve_unscheduled(charge)) {
    reassembly_.admit_message(frame.sequence, frame.message_size);
    return true;
  }
  revoke_from(reassembly_.get_admitted_sequence());
  return false;
}

void Admission::revoke_from(std::uint64_t sequence) {
  reassembly_.discard_from(sequence);
  const std::uint64_t admitted_sequence = reassembly_.get_admitted_sequence();
  revoked_sequence_ =
      echoed_epoch_ == epoch_ ? admitted_sequence : std::min(revoked_sequence_, admitted_sequence);
  ++epoch_;
  waiting_sizes_.clear();
  ++context_.statistics.revocations;
  if (reassembly_.get_incomplete_bytes() == 0) {
    release_slow_charge();
  }
}

std::uint64_t Admission::take_request(Instant now, Instant receive_time) {
  if (slow_charge_ != 0 && !has_request_ && reassembly_.get_incomplete_bytes() == 0) {
    // Short transfers end between two checks of progress, which would never clear the flag.
    is_slow_ = now > slow_charge_time_ + kSlowTransferTime;
    release_slow_charge();
  }
  if (!needs_request() || is_suspended() ||
      now > receive_time + 3 * (kMaxPollInterval + 2 * context_.budget_state.reply_interval) +
                round_trip_time_) {
    return 0;
  }
  drop_admitted_entries();
  const std::uint64_t turn_bytes = context_.budget_state.is_memory_open
                                       ? context_.memory.get_budget() / 16
                                       : kTurnBytes * sender_.policy.weight;
  std::uint64_t bytes = 0;
  for (std::size_t index = 0; index < waiting_sizes_.size(); ++index) {
    const std::uint64_t total = bytes + get_memory_charge(waiting_sizes_[index]);
    if ((index != 0 && total > turn_bytes) || !fits_sender_limits(total)) {
      break;
    }
    bytes = total;
  }
  if (bytes != 0 && is_slow_ && !context_.budget_state.is_memory_open &&
      !try_charge_slow_pool(now, bytes)) {
    return 0;
  }
  has_request_ = bytes != 0;
  return bytes;
}

std::uint64_t Admission::apply_grant(std::uint64_t bytes) {
  has_request_ = false;
  std::uint64_t admitted_bytes = 0;
  for (drop_admitted_entries(); !waiting_sizes_.empty() && !is_suspended();
       drop_admitted_entries()) {
    const std::uint64_t charge = get_memory_charge(waiting_sizes_.front());
    if (charge > bytes || !fits_sender_limits(charge)) {
      break;
    }
    bytes -= charge;
    admitted_bytes += waiting_sizes_.front() + 32;
    reassembly_.admit_message(waiting_sequence_, waiting_sizes_.front());
  }
  context_.memory.release_incomplete(bytes);
  return admitted_bytes;
}

bool Admission::try_charge_slow_pool(Instant now, std::uint64_t bytes) {
  if (slow_charge_ != 0) {
    return false;
  }
  slow_wait_start_ = std::min(slow_wait_start_, now);
  if (!context_.memory.try_reserve_slow(now, slow_wait_start_, bytes)) {
    return false;
  }
  slow_charge_ = bytes;
  slow_charge_time_ = now;
  slow_wait_start_ = kNever;
  return true;
}

void Admission::release_slow_charge() {
  if (slow_charge_ != 0) {
    context_.memory.release_slow(std::exchange(slow_charge_, 0));
  }
}

void Admission::check_progress(Instant now, std::uint64_t credit_limit) {
  const std::uint64_t incomplete_bytes = reassembly_.get_incomplete_bytes();
  const Duration elapsed = now - progress_time_;
  if (incomplete_bytes != 0 &&
      elapsed < 500ms + std::min(8 * round_trip_time_ + 4 * context_.budget_state.reply_interval,
                                 3 * kMaxRoundTripTime)) {
    return;
  }
  const auto progress = static_cast<double>(reassembly_.get_received_bytes() - progress_bytes_);
  const auto new_credit = static_cast<double>(credit_limit - progress_credit_limit_);
  const bool has_admitted = reassembly_.get_admitted_sequence() != progress_admitted_sequence_;
  progress_time_ = now;
  progress_bytes_ = reassembly_.get_received_bytes();
  progress_credit_limit_ = credit_limit;
  progress_admitted_sequence_ = reassembly_.get_admitted_sequence();
  if (incomplete_bytes == 0) {
    return;
  }
  const double rate = progress / to_seconds(elapsed);
  is_slow_ = static_cast<double>(incomplete_bytes) > rate * to_seconds(kSlowTransferTime);
  // A sender that uses the little credit it gets is held back by this receiver, not by itself.
  const bool is_stalled = rate < kMinRate / (1U << stall_count_) &&
                          (new_credit == 0 ? progress == 0 || is_slow_ : progress < new_credit / 4);
  if (rate >= kMinRate) {
    stall_count_ = 0;
  }
  if (!is_slow_) {
    release_slow_charge();
  } else {
    try_charge_slow_pool(now, incomplete_bytes);
  }
  // The budget sees no request from a session that waits for its name's limits or the slow pool.
  const bool is_exhausted = context_.budget_state.is_memory_exhausted;
  if ((is_stalled && (is_exhausted || sender_.sessions.size() > 1 ||
                      (slow_charge_ != 0 && context_.memory.has_slow_waiter(now)))) ||
      (is_exhausted && is_slow_ && slow_charge_ == 0)) {
    // Otherwise a sender just below kMinRate would start the same message again for ever.
    stall_count_ = std::min(kMaxStallCount, stall_count_ + (is_stalled && progress != 0 ? 1 : 0));
    revoke_from(0);
  } else if (!has_admitted && !waiting_sizes_.empty() && reassembly_.has_unordered_reservations()) {
    // Later messages may hold the quota, or the lowered budget, that the next one needs.
    revoke_from(reassembly_.get_admitted_sequence());
  }
}

}  // namespace pullwire
