/* The cancellation of one message, at two receivers with one store. It takes fencing and the flags
 * as given, which delivery.pml checks. */
#define IS(mutant) mutant
#ifdef TRANSACTIONAL
#define IS_TRANSACTIONAL 1
#else
#define IS_TRANSACTIONAL 0
#endif

mtype = { none, absent, queued, held, consumed, cancelled, forgotten };

mtype verdict = none;
bool has_effect;
byte fault_count;

/* The sender. `frame` is a cancel frame in the network, with the flag that it had when it left. */
bool was_transmitted, is_flagged, is_stopped, is_synced;
bool has_frame, is_frame_flagged;

/* The receivers. A message that a former ownership holds has an earlier epoch. */
bit owner;
byte epoch = 1;
mtype stage[2] = absent;
mtype unstored[2] = none;
byte arrival_epoch[2];
bool was_dequeued[2], is_marked[2], is_mark_flagged[2];

#define IS_CURRENT(r) (arrival_epoch[r] == epoch)
#define IS_DECIDED(r) (verdict != none || unstored[r] != none)

inline judge(r, may_be_handed_over) {
  unstored[r] = (IS_TRANSACTIONAL || !(may_be_handed_over) -> cancelled : forgotten)
}

active [2] proctype receiver() {
  bit r = _pid;
end:
  do
  :: d_step { r == owner && !is_stopped && stage[r] == absent && !IS_DECIDED(r) ->
       printf("arrive(%d)\n", r); was_transmitted = true; stage[r] = queued;
       arrival_epoch[r] = epoch }
  :: d_step { stage[r] == queued && IS_CURRENT(r) ->
       printf("hand_over(%d)\n", r); stage[r] = held; was_dequeued[r] = true;
       has_effect = has_effect || !IS_TRANSACTIONAL }
  :: d_step { stage[r] == held ->
       printf("apply(%d)\n", r); stage[r] = absent;
       if
       :: !IS_TRANSACTIONAL -> unstored[r] = consumed
       :: IS_TRANSACTIONAL && (IS_CURRENT(r) && verdict == none || IS(CLAIM_IS_UNCONDITIONAL)) ->
          verdict = (verdict == none -> consumed : verdict); has_effect = true
       :: else
       fi }
  :: d_step { stage[r] == held && fault_count < FAULT_COUNT ->
       printf("release(%d)\n", r); fault_count++; stage[r] = (IS_CURRENT(r) -> queued : absent) }
  :: d_step { r == owner && has_frame && !IS_DECIDED(r) && !is_marked[r] &&
              (stage[r] == absent || IS_CURRENT(r)) ->
       printf("read_frame(%d)\n", r); has_frame = false;
       is_mark_flagged[r] = is_frame_flagged && !IS(CANCELLATION_IGNORES_FLAG);
       if
       :: stage[r] == absent || IS(CANCELLED_STAYS_QUEUED) ->
          arrival_epoch[r] = epoch; judge(r, is_mark_flagged[r] || was_dequeued[r])
       :: else -> is_marked[r] = true
       fi }
  :: d_step { is_marked[r] && stage[r] == queued ->
       printf("remove(%d)\n", r); stage[r] = absent;
       judge(r, is_mark_flagged[r] || (was_dequeued[r] && !IS(CANCELLATION_IGNORES_DEQUEUE))) }
  :: d_step { unstored[r] != none ->
       printf("commit(%d)\n", r);
       verdict = (IS_CURRENT(r) && verdict == none -> unstored[r] : verdict); unstored[r] = none }
  od
}

active proctype sender() {
  do
  :: d_step { !is_stopped -> printf("cancel()\n"); is_stopped = true }
  :: d_step { is_stopped && !is_synced -> printf("sync()\n"); is_synced = true }
  :: d_step { is_synced && !has_frame ->
       printf("send_frame()\n"); has_frame = true; is_frame_flagged = is_flagged }
  /* A restart, on the same outbox or on a backup from before the cancellation. */
  :: atomic { fault_count < FAULT_COUNT ->
       printf("restart()\n"); fault_count++; is_flagged = true; has_frame = false;
       if
       :: is_synced = false
       :: skip
       fi;
       is_stopped = is_synced }
  :: d_step { fault_count < FAULT_COUNT ->
       printf("take_over()\n"); fault_count++; has_frame = false;
       is_flagged = is_flagged || (was_transmitted && !(is_stopped && IS(CANCELLED_IS_NOT_FLAGGED)));
       stage[owner] = (stage[owner] == held -> held : absent);
       is_marked[owner] = false; was_dequeued[owner] = false; owner = 1 - owner; epoch++ }
  :: verdict == cancelled && has_effect -> assert(false)
  :: timeout -> assert(verdict != none); break
  od
}
