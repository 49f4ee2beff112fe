/* The steps of a receiver, its application and the store. The first statement is the guard. */

/* ReceiptStore::attach_sender. A change of owner waits for an open transaction. */
inline attach_in_store(r) {
  receivers[r].attach_state == requested && (store_owner == r || message_in_doubt == MESSAGE_COUNT);
  store_epoch = (store_owner == r -> store_epoch : store_epoch + 1);
  store_owner = r;
  receivers[r].attach_epoch = store_epoch;
#ifndef MUTANT_NO_READ_AT_ATTACH
  merge_receipts(receivers[r].attach_receipts, store);
#endif
  receivers[r].attach_state = store_read
}

inline end_receiver_session(r) {
  receivers[r].has_session = false;
  receivers[r].in_flight = 0;
  receivers[r].in_flight_flagged = 0
}

inline clear_attach(r) {
  receivers[r].attach_confirmed_ids = 0;
  receivers[r].attach_epoch = 0;
  clear_receipts(receivers[r].attach_receipts)
}

/* ReceiverShard::take_ownership. */
inline update_ownership(r, new_epoch) {
  if
  :: new_epoch != receivers[r].epoch && new_epoch > 1 ->
     receivers[r].is_taking_over = true;
     receivers[r].earlier_messages = PENDING_MESSAGES
  :: else
  fi;
  receivers[r].epoch = new_epoch
}

/* ReceiverShard::finish_takeovers. The delay is longer than the other receiver's lease. */
inline finish_takeover(r) {
  receivers[r].is_taking_over;
#ifndef MUTANT_NO_LEASE
  receivers[1 - r].has_lease = false;
#endif
  receivers[r].is_taking_over = false
}

#ifdef WITHOUT_COPIES
#define CAN_COPY false
#else
#define CAN_COPY true
#endif

/* A copy of the outbox starts, takes the streams over, sends its messages flagged, and stops. */
inline attach_copy(r) {
  CAN_COPY && faults_left > 0 && PENDING_MESSAGES != 0 && receivers[r].attach_state == idle &&
      (store_owner == r || message_in_doubt == MESSAGE_COUNT);
  faults_left--;
  has_repeat_cause = true;
  store_epoch = (store_owner == r -> store_epoch : store_epoch + 1);
  store_owner = r;
  update_ownership(r, store_epoch);
  merge_receipts(receivers[r].stored, store);
  receivers[r].has_session = false;
  receivers[r].in_flight = PENDING_MESSAGES;
  receivers[r].in_flight_flagged = PENDING_MESSAGES
}

#define LOST_IDS(r) (receivers[r].attach_confirmed_ids & ~SETTLED(receivers[r].attach_receipts))

/* ReceiverShard::open_session and compare_positions. */
inline open_session(r) {
  receivers[r].attach_state == store_read;
  end_receiver_session(r);
  receivers[r].has_session = true;
  update_ownership(r, receivers[r].attach_epoch);
  merge_receipts(receivers[r].stored, receivers[r].attach_receipts);
#ifndef MUTANT_NO_POSITION_COMPARISON
  receivers[r].unrestored_ids = receivers[r].unrestored_ids | LOST_IDS(r);
#endif
  /* P5: a loss is reported if there is one, and only then. */
  reported_lost_ids = reported_lost_ids | receivers[r].unrestored_ids;
  assert(reported_lost_ids == 0 || was_store_wiped);
  assert((receivers[r].attach_confirmed_ids & ~SETTLED(store) & ~reported_lost_ids) == 0);
  clear_attach(r);
  receivers[r].attach_state = replied
}

/* restore_lost_ranges. */
inline acknowledge_lost_receipts(r) {
  receivers[r].unrestored_ids != 0;
  receivers[r].unstored.forgotten_ids =
      receivers[r].unstored.forgotten_ids | receivers[r].unrestored_ids;
  receivers[r].unrestored_ids = 0
}

#ifdef MUTANT_NO_ORDER
#define IS_NEXT(r, m) true
#else
#define IS_NEXT(r, m) (m == 0 || !HAS(receivers[r].in_flight, 0) || IS_DONE(r, 0))
#endif

/* Reassembly::deliver_message. The data may arrive long after the sender has left. */
inline reassemble_message(r, m) {
  HAS(receivers[r].in_flight, m) && !IS_DONE(r, m) && IS_NEXT(r, m) &&
      receivers[r].unrestored_ids == 0 && !receivers[r].is_taking_over;
  DELIVERY(r, m).state = queued;
  DELIVERY(r, m).epoch = receivers[r].epoch;
  DELIVERY(r, m).is_redelivered = HAS(receivers[r].in_flight_flagged, m);
  receivers[r].in_flight = receivers[r].in_flight & ~BIT(m);
  receivers[r].in_flight_flagged = receivers[r].in_flight_flagged & ~BIT(m)
}

inline clear_delivery(r, m) {
  DELIVERY(r, m).state = absent;
  DELIVERY(r, m).epoch = 0;
  DELIVERY(r, m).is_redelivered = false;
  DELIVERY(r, m).was_handed_over = false;
  DELIVERY(r, m).is_stale_generation = false
}

inline hand_over(r, m) {
  /* P3: a repeat is flagged, and network faults alone cause none. */
  assert(!HAS(ever_handed, m) || (DELIVERY(r, m).is_redelivered && has_repeat_cause));
  /* P4. */
  assert(m == 0 || HAS(ever_handed, 0) || was_outbox_restored);
  add_member(ever_handed, m);
  DELIVERY(r, m).state = held;
  DELIVERY(r, m).was_handed_over = true
}

/* ReceiverShard::settle_delivery, for a discarded delivery. */
inline fence_receiver(r) {
#ifndef MUTANT_SESSION_SURVIVES_FENCING
  end_receiver_session(r);
#else
  receivers[r].in_flight = 0;
#endif
  FOR_MESSAGES {
    if
    :: DELIVERY(r, loop_index).state == held -> DELIVERY(r, loop_index).is_stale_generation = true
    :: else ->
       receivers[r].has_dropped_handover =
           receivers[r].has_dropped_handover || DELIVERY(r, loop_index).was_handed_over;
       clear_delivery(r, loop_index)
    fi
  }
}

#define NEEDS_LOOKUP(r, m) \
  (DELIVERY(r, m).was_handed_over || DELIVERY(r, m).epoch != receivers[r].epoch || \
   !receivers[r].has_lease)

/* DeliveryQueue::pop_deliveries. */
inline pop_delivery(r, m) {
  DELIVERY(r, m).state == queued && (m == 0 || DELIVERY(r, 0).state != queued);
  if
  :: !NEEDS_LOOKUP(r, m) -> hand_over(r, m)
  :: NEEDS_LOOKUP(r, m) && HAS(SETTLED(store), ids[m]) ->
     receivers[r].stored.consumed_ids =
         receivers[r].stored.consumed_ids | (store.consumed_ids & BIT(ids[m]));
     receivers[r].stored.rejected_ids =
         receivers[r].stored.rejected_ids | (store.rejected_ids & BIT(ids[m]));
     receivers[r].stored.forgotten_ids =
         receivers[r].stored.forgotten_ids | (store.forgotten_ids & BIT(ids[m]));
     clear_delivery(r, m)
  :: else ->
     if
     :: store_epoch != DELIVERY(r, m).epoch || DELIVERY(r, m).is_stale_generation ->
        fence_receiver(r)
     :: else ->
        receivers[r].has_lease = true;
        DELIVERY(r, m).is_redelivered =
            DELIVERY(r, m).is_redelivered || DELIVERY(r, m).was_handed_over;
        hand_over(r, m)
     fi
  fi
}

inline release_message(r, m) {
  has_repeat_cause = true;
  DELIVERY(r, m).state = queued
}

inline apply_message(m) {
  /* P3: with receipts in the transaction, the effect happens once. */
  assert(!HAS(ever_applied, m));
  add_member(ever_applied, m)
}

#ifdef MUTANT_CLAIM_CHECKS_ONLY_EPOCH
#define IS_GRANTED(r, m) (DELIVERY(r, m).epoch == store_epoch)
#else
#define IS_GRANTED(r, m) (DELIVERY(r, m).epoch == store_epoch && !HAS(SETTLED(store), ids[m]))
#endif

#ifdef TRANSACTIONAL
/* claim_receipts, COMMIT and Message::settle_committed. A claim waits for a commit in doubt. */
inline settle_message(r, m, consumes) {
  DELIVERY(r, m).state == held && message_in_doubt != m;
  if
  :: IS_GRANTED(r, m) ->
     apply_message(m);
     record_verdict(m, consumes);
     add_receipt(store, m, consumes);
     add_receipt(receivers[r].stored, m, consumes);
     clear_delivery(r, m)
  :: else -> release_message(r, m)
  fi
}
#define CAN_LOSE_COMMIT_REPLY true
#else
/* Message::consume and Message::reject. */
inline settle_message(r, m, consumes) {
  DELIVERY(r, m).state == held;
  record_verdict(m, consumes);
  if
  :: !HAS(DECIDED(r), ids[m]) -> add_receipt(receivers[r].unstored, m, consumes)
  :: else
  fi;
  clear_delivery(r, m)
}
#define CAN_LOSE_COMMIT_REPLY false
#endif

inline lose_commit_reply(r, m) {
  CAN_LOSE_COMMIT_REPLY && faults_left > 0 && DELIVERY(r, m).state == held && IS_GRANTED(r, m) &&
      message_in_doubt == MESSAGE_COUNT;
  faults_left--;
  message_in_doubt = m;
  release_message(r, m)
}

inline finish_commit_in_doubt(commits) {
  message_in_doubt != MESSAGE_COUNT;
  if
  :: commits ->
     apply_message(message_in_doubt);
     add_member(ever_consumed, message_in_doubt);
     add_member(store.consumed_ids, ids[message_in_doubt])
  :: else
  fi;
  message_in_doubt = MESSAGE_COUNT
}

/* ReceiptStore::commit_receipts and ReceiptWriter::finish_batch. */
inline commit_receipts(r) {
  SETTLED(receivers[r].unstored) != 0;
  merge_receipts(store, receivers[r].unstored);
  merge_receipts(receivers[r].stored, receivers[r].unstored);
  clear_receipts(receivers[r].unstored)
}

/* The next incarnation has a new receiver_id. */
inline restart_receiver(r) {
  may_change_receiver = true;
  end_receiver_session(r);
  clear_attach(r);
  receivers[r].attach_state = idle;
  receivers[r].has_lease = false;
  receivers[r].is_taking_over = false;
  receivers[r].has_dropped_handover = false;
  receivers[r].earlier_messages = PENDING_MESSAGES;
  receivers[r].epoch = 0;
  receivers[r].unrestored_ids = 0;
  clear_receipts(receivers[r].stored);
  clear_receipts(receivers[r].unstored);
  FOR_MESSAGES { clear_delivery(r, loop_index) };
  store_owner = (store_owner == r -> NO_RECEIVER : store_owner)
}

inline crash_receiver(r) {
  has_repeat_cause = true;
  restart_receiver(r)
}

#ifdef MUTANT_DRAIN_IGNORES_HELD_MESSAGES
#define IS_DRAINED(r, m) true
#else
#define IS_DRAINED(r, m) (!DELIVERY(r, m).was_handed_over && \
                          !(IS_UNANSWERED(m) && HAS(DECIDED(r), ids[m])))
#endif

/* ReceiverShard::close, with nothing unsettled and every outcome received. No repeat follows. */
inline drain_receiver(r) {
  faults_left > 0 && is_attached && target == r && receivers[r].has_session &&
      SETTLED(receivers[r].unstored) == 0 && IS_DRAINED(r, 0) && IS_DRAINED(r, 1) &&
      !receivers[r].has_dropped_handover;
  faults_left--;
  restart_receiver(r);
  end_sender_session(true)
}

/* Both receivers restart on an empty database, which also lacks the applied effects. */
inline wipe_store() {
  crash_receiver(0);
  crash_receiver(1);
  clear_receipts(store);
  store_epoch = 0;
  message_in_doubt = MESSAGE_COUNT;
  ever_applied = 0;
  was_store_wiped = true
}
