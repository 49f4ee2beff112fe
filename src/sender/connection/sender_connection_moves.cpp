// The voluntary moves of a SenderConnection: the target admits, and then the source drains.
#include "sender/connection/sender_connection.hpp"

namespace pullwire {
namespace {

/// A connection whose latest outcome is older does not leave a slow receiver before its next
/// message.
constexpr Duration kActiveTime = 5s;
/// Even a receiver without progress gets this long for a drain, which repeats no message.
constexpr Duration kMinDrainTime = 150ms;

}  // namespace

PendingMessages SenderConnection::get_pending_messages(Instant now) {
  move_policy_.update_rate(now, offered_size_);
  const SendQueue& queue = ledger_.get_queue();
  const WaitMeter& meter = attachment_->wait_meter;
  const std::uint64_t first_sequence = queue.get_first_sequence();
  PendingMessages messages{
      .is_active = (queue.has_stored_messages() || meter.get_outcome_time() > now - kActiveTime) &&
                   !queue.is_throttled(),
      .is_in_transfer = attachment_->connection->get_limiter(Limiter::uplink) == Limiter::uplink,
      .size = queue.get_position(queue.get_stored_sequence()) - queue.get_position(first_sequence),
      .first_size = queue.get_message(first_sequence).size,
      .first_sequence = first_sequence,
      .wait = meter.get_wait(now)};
  // At a receiver that has outcomes for others, the wait before a drain was one in its queue.
  const Duration idle_time = get_current_endpoint().get_session()->get_delays().idle_time;
  const Instant stall_start_time =
      state_ == State::draining
          ? std::min(drain_->start_time, now - std::min(messages.wait, idle_time))
      : messages.is_in_transfer ? now
                                : now - messages.wait;
  messages.stall_time = now - std::max(stall_start_time, meter.get_outcome_time());
  return messages;
}

bool SenderConnection::sample_wait(Instant now) {
  if (!is_transmitting()) {
    return false;
  }
  move_policy_.update_rate(now, offered_size_);
  const SenderSession& session = *get_current_endpoint().get_session();
  attachment_->wait_meter.add_sample(
      now, *attachment_->connection,
      session.is_congested() || MovePolicy::is_contended(session.get_delays()));
  return ledger_.get_queue().has_stored_messages() ||
         (session.get_delays().lasting_wait >= kSlowWait && is_receiver_slow(now));
}

bool SenderConnection::is_receiver_slow(Instant now) {
  return move_policy_.is_receiver_slow(now, get_pending_messages(now),
                                       get_current_endpoint().get_state(now));
}

std::optional<MoveRequest> SenderConnection::plan_move(Instant now, std::size_t index) {
  const PendingMessages messages = get_pending_messages(now);
  const ReceiverState source = get_current_endpoint().get_state(now);
  // A draining member is idle, and must stay so while the source has outcomes for any sender.
  if (is_ranked() && index >= active_count_ &&
      (!MovePolicy::is_stalled(messages, source) ||
       source.delays.idle_time < messages.stall_time / 2)) {
    return std::nullopt;
  }
  return move_policy_.plan_move(now, messages, source, endpoints_[index]->get_state(now));
}

bool SenderConnection::check_wait(Instant now) {
  if (!is_transmitting() || !is_receiver_slow(now)) {
    return false;
  }
  move_policy_.record_wait(now, get_pending_messages(now), get_current_endpoint().get_state(now));
  // All lanes would otherwise move to the few members that the sender has a session to.
  if (move_probe_.attachment || now < drain_retry_time_ ||
      (move_policy_.is_placement_pending() && count_return_targets() != 0 &&
       !endpoints_[return_probe_.index]->has_refused_move(now) && !return_probe_.attachment)) {
    return true;
  }
  for (std::size_t index = 0; index < endpoints_.size(); ++index) {
    if (index == receiver_index_ || endpoints_[index]->has_refused_move(now)) {
      continue;
    }
    if (const std::optional<MoveRequest> request = plan_move(now, index)) {
      start_move_probe(now, move_probe_, index, *request);
      break;
    }
  }
  return true;
}

void SenderConnection::start_move_probe(Instant now, MoveProbe& probe, std::size_t index,
                                        const MoveRequest& request) {
  probe.index = index;
  probe.request = request;
  start_attachment(now, probe.attachment, *endpoints_[index], true, request);
}

void SenderConnection::stop_move_probe(Instant now, MoveProbe& probe) {
  if (probe.attachment) {
    endpoints_[probe.index]->remove_attachment(now, *probe.attachment, {ErrorCode::closed});
    probe.attachment.reset();
  }
  if (std::exchange(probe.flush_deadline, std::nullopt) && find_attachment() != nullptr) {
    attachment_->connection->resume_new_messages();
  }
}

void SenderConnection::stop_move_probes(Instant now) {
  stop_move_probe(now, move_probe_);
  stop_move_probe(now, return_probe_);
  return_probe_.index = 0;
}

bool SenderConnection::is_move_admitted(Instant now, const MoveProbe& probe) const {
  return !probe.attachment->reply->move_retry_delay &&
         MovePolicy::is_possible_target(now, probe.request,
                                        endpoints_[probe.index]->get_state(now));
}

std::optional<Instant> SenderConnection::finish_move_probe(Instant now, MoveProbe& probe) {
  if (is_move_admitted(now, probe)) {
    drain_ = {.target_index = probe.index,
              .start_time = now,
              .is_source_slow = &probe == &move_probe_ || is_receiver_slow(now)};
    drain_->deadline = now + 4 * last_round_trip_time_ +
                       MovePolicy::get_drain_timeout(get_current_endpoint().get_state(now),
                                                     drain_->is_source_slow);
    state_ = State::draining;
    history_.get_transfer().begin_transfer(now, probe.attachment->reply->transfer_nonce);
    attachment_->connection->set_transfer_nonce(probe.attachment->reply->transfer_nonce);
    attachment_->connection->set_mode(AttachedConnection::Mode::draining);
    // `probe` keeps the target's session open until the drain ends.
    stop_move_probe(now, &probe == &move_probe_ ? return_probe_ : move_probe_);
    return std::nullopt;
  }
  const Duration half_delay =
      probe.attachment->reply->move_retry_delay.value_or(kMaxMoveRetryDelay) / 2;
  stop_move_probe(now, probe);
  return now + half_delay + draw_jitter(half_delay);
}

Instant SenderConnection::check_move(Instant now) {
  if (!move_probe_.attachment || !is_transmitting()) {
    return kNever;
  }
  ReceiverEndpoint& target = *endpoints_[move_probe_.index];
  if (move_probe_.attachment->error) {
    move_probe_.attachment.reset();
    target.postpone_moves(now + kMaxMoveRetryDelay);
  } else if (move_policy_.has_recovered(now, get_pending_messages(now),
                                        get_current_endpoint().get_state(now)) ||
             (!move_probe_.attachment->reply &&
              !MovePolicy::is_possible_target(now, move_probe_.request, target.get_state(now)))) {
    stop_move_probe(now, move_probe_);
  } else if (!move_probe_.attachment->reply) {
    return kNever;
  } else if (const std::optional<Instant> retry_time = finish_move_probe(now, move_probe_)) {
    target.postpone_moves(*retry_time);
  }
  return now;
}

Instant SenderConnection::check_return(Instant now) {
  if (count_return_targets() == 0 || !is_transmitting()) {
    return kNever;
  }
  std::optional<Attachment>& probe = return_probe_.attachment;
  if (!probe) {
    const std::optional<MoveRequest> request = move_policy_.plan_return(
        now, get_pending_messages(now), get_current_endpoint().get_state(now),
        endpoints_[return_probe_.index]->get_state(now),
        is_ranked() && receiver_index_ >= active_count_);
    if (!request) {
      // The backoff starts once the messages of a takeover have outcomes.
      move_policy_.postpone_return(now);
      return kNever;
    }
    if (const Instant return_time = std::max(
            move_policy_.update_return_time(now, is_receiver_slow(now)), drain_retry_time_);
        now < return_time) {
      return return_time;
    }
    start_move_probe(now, return_probe_, return_probe_.index, *request);
  } else if (probe->error) {
    report_refused_return(*probe->error);
    // Probes of a silent receiver are small, and it may be back at any time.
    if (probe->was_unanswered) {
      move_policy_.set_new_primary(false);
    } else {
      move_policy_.raise_return_backoff();
    }
    stop_move_probe(now, return_probe_);
    postpone_return(now);
    return now;
  } else if (probe->reply) {
    if (const Instant deadline = check_flush(now); now < deadline) {
      return deadline;
    }
    if (const std::optional<Instant> retry_time = finish_move_probe(now, return_probe_)) {
      move_policy_.record_refused_return(now, *retry_time, return_probe_.request,
                                         endpoints_[return_probe_.index]->get_state(now));
    }
    return now;
  }
  return kNever;
}

Instant SenderConnection::check_flush(Instant now) {
  // A drain discards the messages that have arrived, and their next hand-over may be flagged.
  const PendingMessages messages = get_pending_messages(now);
  const ReceiverState source = get_current_endpoint().get_state(now);
  if (!return_probe_.flush_deadline) {
    if (!is_move_admitted(now, return_probe_) || !messages.is_active) {
      return now;
    }
    return_probe_.flush_deadline = now + MovePolicy::get_drain_timeout(source, false);
    attachment_->connection->stop_new_messages();
  }
  return attachment_->connection->has_begun_messages() && !MovePolicy::is_stalled(messages, source)
             ? *return_probe_.flush_deadline
             : now;
}

void SenderConnection::postpone_return(Instant now) {
  return_probe_.index = (return_probe_.index + 1) % count_return_targets();
  if (return_probe_.index == 0) {
    move_policy_.postpone_return(now);
  }
}

void SenderConnection::report_refused_return(const Error& error) {
  // These mean that the primary is still absent, which the failover has reported.
  const bool is_absent = error.code == ErrorCode::timeout || error.code == ErrorCode::network ||
                         error.code == ErrorCode::closed;
  if (!is_absent && error.code != primary_error_code_) {
    report_event(EventKind::connect_failed, return_probe_.index, error);
  }
}

Instant SenderConnection::check_drain(Instant now) {
  const ReceiverState source = get_current_endpoint().get_state(now);
  const ReceiverState target = endpoints_[drain_->target_index]->get_state(now);
  const PendingMessages messages = get_pending_messages(now);
  if (drain_->is_source_slow && target.is_answering && target.has_working_store &&
      now >= drain_->start_time + kMinDrainTime + 4 * last_round_trip_time_ &&
      move_policy_.may_take_over(now, messages, source, target)) {
    move_policy_.record_takeover(now, messages, ledger_.get_queue().get_announced_sequence(),
                                 source, target);
    detach_from_receiver(
        now,
        {ErrorCode::timeout, "the receiver makes no progress, and is much slower than the others"});
    return kNever;
  }
  if (now < drain_->deadline) {
    return std::min(drain_->deadline, now + PollSchedule::kFullPollInterval);
  }
  // The application holds a message. `drain_` stays, since the drain may have begun already.
  state_ = State::connected;
  update_mode();
  stop_move_probes(now);
  move_policy_.record_withdrawal(now);
  drain_retry_time_ = now + kMaxMoveRetryDelay;
  return now;
}

}  // namespace pullwire
