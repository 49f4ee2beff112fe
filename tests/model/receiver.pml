/* The steps of a receiver and its application. The first statement of a step is its guard. */

#ifdef TRANSACTIONAL
#define IS_TRANSACTIONAL true
#else
#define IS_TRANSACTIONAL false
#endif

inline end_receiver_session(r) {
  receivers[r].session_instance = 0;
  receivers[r].session_number = 0;
  receivers[r].in_flight = 0;
  receivers[r].in_flight_flagged = 0
}

/* Messages that the application still holds are left out: their writes are fenced. */
inline drop_ownership(r) {
  end_receiver_session(r);
  receivers[r].token = 0;
  receivers[r].incarnation = 0;
  if
  :: !IS(NEW_EPOCH_KEEPS_QUEUE) -> receivers[r].queued = 0; receivers[r].flagged = 0
  :: else
  fi;
  receivers[r].held = 0;
  receivers[r].dequeued = 0;
  clear_receipts(receivers[r].unstored);
  if
  :: !IS(NEW_EPOCH_KEEPS_VERDICTS) -> clear_receipts(receivers[r].stored)
  :: else
  fi
}

/* A receiver has one attach at a time, so a session of another instance is never a live one,
 * unless a copy has outlasted its timeout. */
inline issue_attach(r) {
  attaches[r].stage == requested;
  attaches[r].stage = issued;
  attaches[r].own_token = receivers[r].token;
  attaches[r].keeps_ownership =
      attaches[r].presented_token == receivers[r].token && !IS(RECONNECT_RAISES_EPOCH)
}

inline execute_attach(r) {
  attaches[r].stage == issued;
  if
  :: IS_OUTDATED(attaches[r]) -> clear_attach(attaches[r])
  :: !IS_OUTDATED(attaches[r]) && NEEDS_CONTEST(attaches[r]) ->
     store.has_contest_mark = true;
     attaches[r].stage = contesting
  :: else ->
     commit_attach(r);
     attaches[r].stage = executed;
     if
     :: !IS(ATTACH_ONLY_READS) -> acknowledge_commit()
     :: else
     fi
  fi
}

/* The operation is then repeated. */
inline lose_attach_commit_reply(r) {
  CAN_INJECT(DOUBT) && attaches[r].stage == issued && !IS_OUTDATED(attaches[r]) &&
      !NEEDS_CONTEST(attaches[r]);
  begin_commit_in_doubt();
  commit_attach(r)
}

inline refute_contest_mark(r) {
  store.has_contest_mark && target == r && HAS_LIVE_OWNER && !IS(MARK_IS_NOT_REFUTED);
  clear_contest_mark()
}

/* The timeout is longer than a live owner needs to refute the mark. */
inline finish_contest(r) {
  attaches[r].stage == refuted || attaches[r].stage == contesting && !IS(CONTEST_HAS_NO_TIMEOUT) &&
      (!HAS_LIVE_OWNER || IS(MARK_IS_NOT_REFUTED) || !store.has_contest_mark);
  if
  :: attaches[r].stage == contesting && store.has_contest_mark && !IS_OUTDATED(attaches[r]) ->
     commit_attach(r);
     attaches[r].stage = executed;
     acknowledge_commit()
  :: else -> clear_attach(attaches[r])
  fi
}

inline open_session(r) {
  attaches[r].stage == executed;
  if
  :: attaches[r].was_kept && receivers[r].token != attaches[r].token &&
         !IS(TOKEN_OUTLIVES_ITS_STATE) ->
     attaches[r].stage = requested
  :: else ->
     if
     :: attaches[r].was_kept -> end_receiver_session(r)
     :: else -> drop_ownership(r)
     fi;
     receivers[r].token = attaches[r].token;
     receivers[r].incarnation = attaches[r].incarnation;
     receivers[r].session_instance = attaches[r].instance;
     receivers[r].session_number = attaches[r].number;
     if
     :: IS(ATTACH_REPLACES_VERDICTS) -> clear_receipts(receivers[r].stored)
     :: else
     fi;
     /* A write may have committed since the attach read the store. */
     add_all(attaches[r].evidence, (IS(NO_UNLISTED_TAG) -> 0 : receivers[r].dequeued) |
             DECIDED(receivers[r].stored) & ~SETTLED(attaches[r].receipts));
     merge_receipts(receivers[r].stored, attaches[r].receipts, ALL);
     clear_receipts(attaches[r].receipts);
     remove_all(receivers[r].queued, SETTLED(receivers[r].stored) |
                (IS(UNLISTED_STAY_QUEUED) -> 0 : ALL & ~attaches[r].listed));
     receivers[r].flagged = receivers[r].flagged & receivers[r].queued;
     attaches[r].stage = replied;
     if
     :: attaches[r].is_copy ->
        receivers[r].in_flight = attaches[r].listed & ~attaches[r].confirmed;
        receivers[r].in_flight_flagged = receivers[r].in_flight;
        clear_attach(attaches[r])
     :: else
     fi
  fi
}

#define PRESENT(r) (receivers[r].queued | receivers[r].held | DECIDED(receivers[r].unstored) | \
                    SETTLED(receivers[r].stored))

/* The data may arrive long after the sender has left. */
inline reassemble_message(r, m) {
  HAS(receivers[r].in_flight, m) && (m == 0 || !HAS(receivers[r].in_flight, 0) || IS(NO_ORDER));
  if
  :: !HAS(PRESENT(r), m) ->
     add_all(receivers[r].queued, BIT(m));
     add_all(receivers[r].flagged, receivers[r].in_flight_flagged & BIT(m))
  :: else
  fi;
  remove_all(receivers[r].in_flight, BIT(m));
  remove_all(receivers[r].in_flight_flagged, BIT(m))
}

#define IS_NEXT(r, m) (HAS(receivers[r].queued, m) && receivers[r].token != 0 && \
                       (m == 0 || !HAS(receivers[r].queued, 0)))
#define IS_FLAGGED(r, m) \
  HAS(receivers[r].flagged | (IS(RELEASED_IS_NOT_FLAGGED) -> 0 : receivers[r].dequeued), m)

inline hand_over(r, m, is_flagged) {
  /* P3: a repeat is flagged, and neither a reconnect nor a restart of the sender causes one. */
  assert(!HAS(ever_handed, m) || is_flagged || IS_ROLLBACK_HIDDEN);
  assert(!HAS(ever_handed, m) || WAS_INJECTED(~(RECONNECT | RESTART)));
  /* A planned restart flags nothing. */
  assert(!is_flagged || WAS_INJECTED(~DRAIN) || was_drain_unplanned);
  /* P4. */
  assert(m == 0 || HAS(ever_handed, 0) || !HAS(outbox.stored, 0));
  add_all(ever_handed, BIT(m));
  remove_all(receivers[r].queued, BIT(m));
  remove_all(receivers[r].flagged, BIT(m));
  add_all(receivers[r].held, BIT(m));
  add_all(receivers[r].dequeued, BIT(m))
}

/* The step is at the time of the check, which is after receive began and before it returns. */
inline hand_over_checked(r, m) {
  IS_NEXT(r, m) && (IS_OWNER(r) || IS(NO_OWNERSHIP_CHECK));
  hand_over(r, m, IS_FLAGGED(r, m))
}

inline hand_over_unchecked(r, m) {
  CAN_INJECT(SLOW_CHECK) && IS_NEXT(r, m);
  inject_fault(SLOW_CHECK);
  hand_over(r, m, (IS_FLAGGED(r, m) || !IS(UNCHECKED_IS_NOT_FLAGGED)))
}

/* A dropped payload is pulled again. */
inline release_message(r, m, drops_payload) {
  CAN_INJECT(RELEASE) && HAS(receivers[r].held, m);
  inject_fault(RELEASE);
  remove_all(receivers[r].held, BIT(m));
  if
  :: drops_payload ->
     remove_all(sent, (target == r -> BIT(m) : 0));
     remove_all(receivers[r].dequeued, (IS(DROPPED_IS_FORGOTTEN) -> BIT(m) : 0))
  :: else -> add_all(receivers[r].queued, BIT(m))
  fi
}

/* Receiver 1 rejects message 0, so that the two verdicts of a message can differ. */
#define add_verdict(receipts, r, m) \
  add_all(receipts.consumed, (r == 1 && m == 0 -> 0 : BIT(m))); \
  add_all(receipts.rejected, (r == 1 && m == 0 -> BIT(m) : 0))

inline finish_write(r, messages) {
  merge_receipts(receivers[r].stored, store.receipts, messages);
  remove_all(receivers[r].dequeued, messages)
}

inline commit_claim(r, m) {
  add_verdict(new_verdicts, r, m);
  commit_verdicts(r)
}

/* A claim that finds a verdict applies nothing, and leaves the lookup to write_receipts. */
inline settle_message(r, m) {
  HAS(receivers[r].held, m);
  remove_all(receivers[r].held, BIT(m));
  add_verdict(ever_decided, r, m);
  if
  :: IS_TRANSACTIONAL && CAN_WRITE(r) &&
         (!HAS(SETTLED(store.receipts), m) || IS(LAST_VERDICT_STANDS)) ->
     commit_claim(r, m);
     acknowledge_commit();
     finish_write(r, BIT(m))
  :: IS_TRANSACTIONAL && !CAN_WRITE(r) -> drop_ownership(r)
  :: else -> add_verdict(receivers[r].unstored, r, m)
  fi
}

inline lose_claim_reply(r, m) {
  IS_TRANSACTIONAL && CAN_INJECT(DOUBT) && HAS(receivers[r].held, m) && CAN_WRITE(r);
  begin_commit_in_doubt();
  add_verdict(ever_decided, r, m);
  commit_claim(r, m);
  remove_all(receivers[r].held, BIT(m));
  add_all(receivers[r].queued, BIT(m))
}

inline write_receipts(r) {
  DECIDED(receivers[r].unstored) != 0;
  if
  :: CAN_WRITE(r) ->
     merge_receipts(new_verdicts, receivers[r].unstored, ALL);
     commit_verdicts(r);
     if
     :: scratch != 0 || !IS(LOOKUP_ONLY_READS) -> acknowledge_commit()
     :: else
     fi;
     finish_write(r, DECIDED(receivers[r].unstored));
     clear_receipts(receivers[r].unstored)
  :: else -> drop_ownership(r)
  fi
}

inline lose_write_reply(r) {
  CAN_INJECT(DOUBT) && DECIDED(receivers[r].unstored) != 0 && CAN_WRITE(r);
  begin_commit_in_doubt();
  merge_receipts(new_verdicts, receivers[r].unstored, ALL);
  commit_verdicts(r)
}

/* check_ownerships. */
inline watch_ownership(r) {
  receivers[r].token != 0 && !IS_OWNER(r) &&
      (receivers[r].queued != 0 || !IS(IDLE_OWNER_DOES_NOT_WATCH));
  drop_ownership(r)
}

inline restart_receiver(r) {
  drop_ownership(r);
  receivers[r].queued = 0;
  receivers[r].flagged = 0;
  receivers[r].earlier = SUBMITTED;
  clear_receipts(receivers[r].stored);
  clear_attach(attaches[r])
}

inline crash_receiver(r) {
  CAN_INJECT(CRASH) && (receivers[r].token != 0 || attaches[r].stage != idle);
  inject_fault(CRASH);
  restart_receiver(r);
  if
  :: IS(REPORT_IS_AN_EVENT) -> store.lost_for_receiver = 0; store.has_behind_report = false
  :: else
  fi
}

inline expire_connection(r) {
  CAN_INJECT(EXPIRY) && receivers[r].token != 0;
  inject_fault(EXPIRY);
  drop_ownership(r)
}

/* The sender then tries the other receiver. */
inline drain_receiver(r) {
  CAN_INJECT(DRAIN) && receivers[r].token != 0 && DECIDED(receivers[r].unstored) == 0;
  inject_fault(DRAIN);
  was_drain_unplanned = was_drain_unplanned || receivers[r].dequeued != 0 || !HAS_LIVE_OWNER;
  if
  :: (CAN_WRITE(r) || IS(UNFENCED_DRAIN)) && !IS(NO_DRAIN_RECORD) ->
     store.is_drained = true;
     store.drain_token = receivers[r].token;
     store.drained = (IS(DRAIN_LISTS_ONLY_HELD) -> receivers[r].held : receivers[r].dequeued);
     acknowledge_commit()
  :: else
  fi;
  if
  :: target == r -> end_sender_session(); target = 1 - r
  :: else
  fi;
  if
  :: !IS(HAND_OVER_AFTER_DRAIN) -> restart_receiver(r)
  :: else
  fi
}
