/* The sender's steps. The first statement of each is its guard. */

/* MessageLedger::submit_message, and the sync that precedes transmission. */
inline submit_message() {
  submitted_count < MESSAGE_COUNT;
  ids[submitted_count] = stream_index * MESSAGE_COUNT + outbox.next_sequence;
  outbox.state[submitted_count] = pending;
  outbox.next_sequence++;
  submitted_count++
}

#define IS_UNANSWERED(m) (outbox.state[m] == pending && unsynced_outcomes[m] == absent)

/* SenderConnection::start_handshake. */
inline request_attach(r) {
  target == NO_RECEIVER && receivers[r].attach_state == idle &&
      (r == last_target || may_change_receiver);
  target = r;
  last_target = r;
  may_change_receiver = false;
  has_repeat_cause = has_repeat_cause || r != 0;
  receivers[r].attach_state = requested;
  FOR_MESSAGES {
    if
    :: outbox.state[loop_index] != absent && !IS_UNANSWERED(loop_index) ->
       add_member(receivers[r].attach_confirmed_ids, ids[loop_index])
    :: else
    fi
  }
}

#if defined(WITHOUT_COPIES) || defined(MUTANT_NO_FLAG_FOR_COPIES)
#define COPYABLE_MESSAGES(r) 0
#else
/* MessageLedger::apply_attach_reply. */
#define COPYABLE_MESSAGES(r) \
  (receivers[r].has_dropped_handover -> PENDING_MESSAGES : \
   receivers[r].earlier_messages & PENDING_MESSAGES)
#endif

/* SenderConnection::finish_handshake. The reply to an abandoned handshake is ignored. */
inline finish_attach(r) {
  receivers[r].attach_state == replied;
  receivers[r].attach_state = idle;
  if
  :: target == r && !is_attached ->
     is_attached = true;
     may_repeat = may_repeat | COPYABLE_MESSAGES(r)
  :: else
  fi
}

/* SendQueue::end_session. */
inline end_sender_session(was_drained) {
#ifndef MUTANT_NO_FLAG_AFTER_RECONNECT
  may_repeat = (was_drained -> may_repeat : may_repeat | transmitted);
#endif
  transmitted = 0;
  target = NO_RECEIVER;
  is_attached = false
}

inline time_out_session() {
  end_sender_session(false);
  may_change_receiver = true
}

/* A reset hint or a close frame. */
inline notice_missing_session(r) {
  target == r && receivers[r].attach_state == idle && !receivers[r].has_session;
  end_sender_session(false)
}

inline transmit_message(r, m) {
  is_attached && target == r && IS_UNANSWERED(m) && !HAS(transmitted, m) &&
      (m == 0 || !IS_UNANSWERED(0) || HAS(transmitted, 0));
  add_member(transmitted, m);
  if
  :: receivers[r].has_session ->
     add_member(receivers[r].in_flight, m);
     receivers[r].in_flight_flagged = receivers[r].in_flight_flagged | (may_repeat & BIT(m))
  :: else
  fi
}

inline report_outcome(m, outcome) {
  /* P1 and P2. */
  assert(outcome != delivered || HAS(ever_consumed, m));
  assert(outcome != rejected || HAS(ever_rejected, m));
  assert(outcome != unknown || was_store_wiped);
  assert(reported[m] == absent || reported[m] == outcome || was_outbox_restored);
  reported[m] = outcome
}

#if defined(MUTANT_OUTCOME_ON_ARRIVAL)
#define HAS_OUTCOME(r, m) IS_DONE(r, m)
#elif defined(MUTANT_OUTCOME_BEFORE_RECEIPT_SYNC)
#define HAS_OUTCOME(r, m) \
  HAS((SETTLED(receivers[r].stored) | receivers[r].unstored.consumed_ids), ids[m])
#else
#define HAS_OUTCOME(r, m) HAS(SETTLED(receivers[r].stored), ids[m])
#endif

/* StreamReceipts::list_outcomes and MessageLedger::apply_outcomes. */
inline receive_outcome(r, m) {
  is_attached && target == r && receivers[r].has_session && IS_UNANSWERED(m) && HAS_OUTCOME(r, m);
  unsynced_outcomes[m] = (HAS(receivers[r].stored.rejected_ids, ids[m]) -> rejected :
                          (HAS(receivers[r].stored.forgotten_ids, ids[m]) -> unknown : delivered));
#ifdef MUTANT_REPORT_BEFORE_OUTCOME_SYNC
  report_outcome(m, unsynced_outcomes[m])
#endif
}

/* MessageLedger::handle_committed_record. */
inline sync_outcome(m) {
  unsynced_outcomes[m] != absent;
  outbox.state[m] = unsynced_outcomes[m];
  unsynced_outcomes[m] = absent;
  transmitted = transmitted & ~BIT(m);
  may_repeat = may_repeat & ~BIT(m);
  receivers[0].earlier_messages = receivers[0].earlier_messages & ~BIT(m);
  receivers[1].earlier_messages = receivers[1].earlier_messages & ~BIT(m);
  report_outcome(m, outbox.state[m])
}

/* The constructor of MessageLedger. */
inline restart_sender() {
  time_out_session();
  may_repeat = 0;
#ifndef MUTANT_REUSED_STREAM_ID
  stream_index++;
#endif
  FOR_MESSAGES {
    unsynced_outcomes[loop_index] = absent;
#ifndef MUTANT_NO_FLAG_AFTER_RECOVERY
    may_repeat = (outbox.state[loop_index] == pending -> may_repeat | BIT(loop_index) : may_repeat)
#endif
  }
}

/* A backup from before the first message stands for an empty disk. */
inline back_up_outbox() {
  copy_outbox(outbox_backup, outbox);
  has_backup = true
}

inline restore_outbox() {
  copy_outbox(outbox, outbox_backup);
  FOR_MESSAGES { outbox_backup.state[loop_index] = absent };
  outbox_backup.next_sequence = 0;
  has_backup = false;
  was_outbox_restored = true;
  restart_sender()
}
