/* The steps of the sender and its application. The first statement of a step is its guard. */

/* A message is synced before it is transmitted, and has a new identity after any restore. */
inline submit_message() {
  submitted_count < MESSAGE_COUNT;
  add_all(outbox.stored, BIT(submitted_count));
  submitted_count++
}

inline clear_attach(attach) {
  attach.stage = idle;
  attach.instance = 0; attach.number = 0; attach.presented_token = 0;
  attach.listed = 0; attach.confirmed = 0; attach.acknowledged_loss = 0;
  attach.has_behind_report = false; attach.is_copy = false;
  attach.own_token = 0; attach.keeps_ownership = false;
  attach.token = 0; attach.incarnation = 0; attach.was_kept = false;
  attach.has_drain_record = false; attach.suspect = 0; attach.evidence = 0; attach.lost = 0;
  clear_receipts(attach.receipts)
}

inline fill_attach_request(attach) {
  attach.stage = requested;
  attach.presented_token = outbox.token;
  attach.listed = outbox.stored;
  attach.confirmed = outbox.finished
}

inline request_attach(r) {
  target == r && !is_requesting && !is_attached && attaches[r].stage == idle;
  /* P8: attaches do not repeat without a cause. */
  assert(attach_number < 4 * (FAULT_COUNT + 1));
  attach_number++;
  is_requesting = true;
  fill_attach_request(attaches[r]);
  attaches[r].instance = instance;
  attaches[r].number = attach_number;
  add_all(attaches[r].confirmed, SETTLED(unsynced));
  attaches[r].acknowledged_loss = reported_loss;
  attaches[r].has_behind_report = outbox.is_behind_for_store
}

inline start_copy(r) {
  CAN_INJECT(COPY) && outbox.stored != outbox.finished && attaches[r].stage == idle;
  inject_fault(COPY);
  fill_attach_request(attaches[r]);
  attaches[r].instance = 100 + faults_left;
  attaches[r].is_copy = true
}

inline end_sender_session() {
  is_requesting = false;
  is_attached = false;
  sent = 0
}

inline time_out_session(cause) {
  CAN_INJECT(cause);
  inject_fault(cause);
  end_sender_session();
  target = (cause == MOVE -> 1 - target : target)
}

/* The reply to an abandoned attach is ignored. */
inline apply_attach_reply(r) {
  attaches[r].stage == replied;
  if
  :: is_requesting && IS_CURRENT(attaches[r]) ->
     is_requesting = false;
     is_attached = true;
     if
     :: attaches[r].token == outbox.token || IS(NEW_TOKEN_FLAGS_NOTHING)
     :: else ->
        flagged = (IS(DRAIN_RECORD_CLEARS_FLAGS) && attaches[r].has_drain_record -> 0 : flagged);
        add_all(flagged, attaches[r].suspect &
                         (IS(FLAGS_FROM_REQUEST) -> attaches[r].listed : outbox.stored) &
                         (IS(ONLY_TRANSMITTED_ARE_FLAGGED) -> transmitted : ALL));
        add_all(flagged, (attaches[r].has_drain_record -> 0 : transmitted))
     fi;
     add_all(unsynced_reported, (has_had_reply && attaches[r].token == outbox.token -> 0 :
                                 attaches[r].evidence & ~outbox.stored & ~outbox.reported));
     outbox.token = attaches[r].token;
     outbox.is_behind_for_store = outbox.is_behind_for_store && !attaches[r].has_behind_report;
     has_unsynced_report = unsynced_reported != 0;
     /* P5: no false report. */
     assert(!has_unsynced_report || WAS_INJECTED(RESTORE));
     has_had_reply = true;
     reported_loss = attaches[r].lost;
     add_all(loss_at_sender, reported_loss)
  :: else
  fi;
  clear_attach(attaches[r])
}

/* A refusal, a detach frame, a reset or a timeout. */
inline notice_missing_session(r) {
  target == r && (is_attached && !HAS_SESSION(r) || is_requesting && !IS_CURRENT(attaches[r]));
  end_sender_session()
}

inline transmit_message(r, m) {
  is_attached && target == r && HAS_SESSION(r) && HAS(PENDING & ~sent, m) &&
      (m == 0 || !HAS(PENDING & ~sent, 0)) &&
      (!has_unsynced_report || IS(TRANSMIT_BEFORE_REPORT_SYNC));
  add_all(sent, BIT(m));
  add_all(transmitted, BIT(m));
  add_all(receivers[r].in_flight, BIT(m));
  add_all(receivers[r].in_flight_flagged, flagged & BIT(m))
}

#define KNOWN_VERDICTS(r) (SETTLED(receivers[r].stored) | \
                           (IS(OUTCOME_BEFORE_COMMIT) -> DECIDED(receivers[r].unstored) : 0))

inline receive_outcome(r, m) {
  HAS(PENDING & KNOWN_VERDICTS(r), m) &&
      (is_attached && target == r && HAS_SESSION(r) ||
       IS(EARLIER_ATTACH_GIVES_OUTCOMES) && receivers[r].session_instance == instance);
  merge_receipts(unsynced, receivers[r].stored, BIT(m));
  merge_receipts(unsynced, receivers[r].unstored, BIT(m) & ~SETTLED(receivers[r].stored));
  /* P1: the store has had that verdict. */
  assert(WAS_INJECTED(ROLLBACK) || ((unsynced.consumed & ~store.receipts.consumed) == 0 &&
                                    (unsynced.rejected & ~store.receipts.rejected) == 0))
}

/* The outbox commits, and the application gets what it then has. */
inline sync_outbox() {
  SETTLED(unsynced) != 0 || has_unsynced_report;
  /* P1 and P2. */
  assert((unsynced.consumed & ~ever_decided.consumed) == 0);
  assert((unsynced.rejected & ~ever_decided.rejected) == 0);
  assert(unsynced.forgotten == 0 || WAS_INJECTED(ROLLBACK));
  merge_receipts(reported, unsynced, ALL);
  assert((reported.consumed & reported.rejected) == 0 || WAS_INJECTED(ROLLBACK) && WAS_INJECTED(RESTORE));
  add_all(outbox.finished, SETTLED(unsynced));
  remove_all(sent, outbox.finished);
  remove_all(transmitted, outbox.finished);
  remove_all(flagged, outbox.finished);
  clear_receipts(unsynced);
  outbox.is_behind_for_application = outbox.is_behind_for_application || has_unsynced_report;
  outbox.is_behind_for_store = outbox.is_behind_for_store || has_unsynced_report;
  add_all(outbox.reported, unsynced_reported);
  unsynced_reported = 0;
  has_unsynced_report = false
}

inline acknowledge_behind_at_sender() {
  outbox.is_behind_for_application;
  is_behind_at_sender = true;
  outbox.is_behind_for_application = false;
  outbox.is_behind_for_store = outbox.is_behind_for_store && !IS(OUTBOX_DROPS_REPORT_EARLY)
}

inline attach_with_behind_report() {
  is_attached && outbox.is_behind_for_store;
  end_sender_session()
}

inline restart_sender() {
  end_sender_session();
  instance++;
  has_two_streams = has_two_streams || submitted_count == 1;
  attach_number = 0;
  has_had_reply = false;
  has_unsynced_report = false;
  unsynced_reported = 0;
  transmitted = 0;
  reported_loss = 0;
  clear_receipts(unsynced);
  flagged = (IS(RECOVERED_ARE_NOT_FLAGGED) -> 0 : PENDING);
  outbox.token = (IS(RESTART_PRESENTS_NO_TOKEN) -> 0 : outbox.token)
}

inline kill_sender() {
  CAN_INJECT(RESTART);
  inject_fault(RESTART);
  restart_sender()
}

inline copy_outbox(output, input) {
  output.stored = input.stored;
  output.finished = input.finished;
  output.token = input.token;
  output.reported = input.reported;
  output.is_behind_for_application = input.is_behind_for_application;
  output.is_behind_for_store = input.is_behind_for_store
}

Outbox empty_outbox;

/* A backup from before the first message stands for an empty disk. */
inline back_up_outbox() {
  CAN_INJECT(RESTORE) && !has_backup;
  faults_left--;
  copy_outbox(backup, outbox);
  has_backup = true
}

inline restore_outbox() {
  has_backup;
  faults_left++;
  inject_fault(RESTORE);
  was_report_rolled_back =
      was_report_rolled_back || outbox.is_behind_for_application || outbox.is_behind_for_store;
  copy_outbox(outbox, backup);
  copy_outbox(backup, empty_outbox);
  has_backup = false;
  restart_sender()
}
