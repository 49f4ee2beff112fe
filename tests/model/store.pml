/* The store's transactions and faults. The first statement of a step is its guard. */

#ifdef SYNCHRONOUS
#define IS_SYNCHRONOUS true
#else
#define IS_SYNCHRONOUS false
#endif

inline copy_store(output, input) {
  output.token = input.token;
  output.incarnation = input.incarnation;
  output.instance = input.instance;
  output.attach_number = input.attach_number;
  output.has_contest_mark = input.has_contest_mark;
  output.is_drained = input.is_drained;
  output.drain_token = input.drain_token;
  output.drained = input.drained;
  clear_receipts(output.receipts);
  merge_receipts(output.receipts, input.receipts, ALL);
  output.effects = input.effects;
  output.latest = input.latest;
  output.lost_for_sender = input.lost_for_sender;
  output.lost_for_receiver = input.lost_for_receiver;
  output.has_behind_report = input.has_behind_report
}

Store empty_store;

inline discard_replica() {
  copy_store(replica, empty_store);
  has_replica = false
}

/* A synchronous replica has an acknowledged commit and all earlier ones. */
inline acknowledge_commit() {
  if
  :: IS_SYNCHRONOUS -> discard_replica()
  :: else
  fi
}

/* The commit that follows is visible, and may not have been replicated. */
inline begin_commit_in_doubt() {
  inject_fault(DOUBT);
  if
  :: IS_SYNCHRONOUS && !has_replica -> copy_store(replica, store); has_replica = true
  :: else
  fi
}

inline stop_replication() {
  !IS_SYNCHRONOUS && CAN_INJECT(ROLLBACK) && !has_replica;
  faults_left--;
  copy_store(replica, store);
  has_replica = true
}

inline promote_replica() {
  (IS_SYNCHRONOUS -> CAN_INJECT(ROLLBACK) : has_replica);
  faults_left = faults_left + !IS_SYNCHRONOUS;
  inject_fault(ROLLBACK);
  was_stored_report_lost = was_stored_report_lost || store.has_behind_report;
  if
  :: has_replica -> copy_store(store, replica)
  :: else
  fi;
  discard_replica();
  incarnation = incarnation + HAS_INCARNATION;
  must_report_loss = HAS_INCARNATION;
  if
  :: !IS(EXCLUSIVE_TIME_SURVIVES_ROLLBACK) ->
     receivers[0].earlier = SUBMITTED;
     receivers[1].earlier = SUBMITTED
  :: else
  fi;
  /* P1: a synchronous replica has every effect that was reported. */
  assert(!IS_SYNCHRONOUS || (DECIDED(reported) & ~store.effects) == 0)
}

/* Marks are random, so a contender never takes a later one for its own. */
inline clear_contest_mark() {
  store.has_contest_mark = false;
  attaches[0].stage = (attaches[0].stage == contesting -> refuted : attaches[0].stage);
  attaches[1].stage = (attaches[1].stage == contesting -> refuted : attaches[1].stage)
}

#define IS_CURRENT(attach) (attach.instance == instance && attach.number == attach_number)
#define IS_ROW_CURRENT (store.incarnation == incarnation || IS(INCARNATION_IS_IGNORED))
#define HAS_OWN_ROW(attach) \
  (attach.own_token != 0 && attach.own_token == store.token && !store.is_drained && IS_ROW_CURRENT)
#define IS_OUTDATED(attach) (attach.instance == store.instance && \
                             attach.number < store.attach_number && !IS(OLDER_ATTACH_IS_ACCEPTED))
#define NEEDS_CONTEST(attach) \
  (store.token != 0 && attach.instance != store.instance && !store.is_drained && IS_ROW_CURRENT && \
   !HAS_OWN_ROW(attach) && !attach.is_copy && !IS(NO_CONTEST))
#define IS_DRAIN_RECORD_VALID(attach) \
  (store.drain_token != 0 && \
   (store.drain_token == attach.presented_token || IS(DRAIN_RECORD_HAS_NO_TOKEN)) && \
   (store.incarnation == incarnation || IS(DRAIN_RECORD_HAS_NO_INCARNATION)))

hidden byte scratch;

/* attach_connections, for an accepted attach. */
inline commit_attach(r) {
  /* A delayed attach never displaces an instance that answers. */
  assert(IS_CURRENT(attaches[r]) || attaches[r].is_copy || !HAS_LIVE_OWNER || IS_ROLLBACK_HIDDEN);
  attaches[r].has_drain_record = IS_DRAIN_RECORD_VALID(attaches[r]);
  attaches[r].suspect =
      (attaches[r].has_drain_record -> store.drained : (store.token == 0 -> receivers[r].earlier : ALL));
  attaches[r].was_kept = attaches[r].keeps_ownership && HAS_OWN_ROW(attaches[r]);
  if
  :: !attaches[r].was_kept -> token_count++; store.token = token_count; store.incarnation = incarnation
  :: else
  fi;
  if
  :: !attaches[r].was_kept || !IS(RECONNECT_STORES_NO_NUMBER) ->
     store.instance = attaches[r].instance;
     store.attach_number = attaches[r].number
  :: else
  fi;
  store.is_drained = false;
  if
  :: !IS(DRAIN_RECORD_IS_NOT_DELETED) -> store.drain_token = 0; store.drained = 0
  :: else
  fi;
  clear_contest_mark();

  scratch = (IS(NO_POSITION_COMPARISON) -> 0 : attaches[r].confirmed & ~SETTLED(store.receipts));
  /* P5: no false report. */
  assert(scratch == 0 || (WAS_INJECTED(ROLLBACK) && !IS_SYNCHRONOUS));
  add_all(store.receipts.forgotten, scratch);
  store.lost_for_sender = store.lost_for_sender & ~attaches[r].acknowledged_loss | scratch;
  add_all(store.lost_for_receiver, scratch);
  store.has_behind_report = store.has_behind_report || attaches[r].has_behind_report ||
      (IS(STORE_DECIDES_OUTBOX_BEHIND) && (store.effects & ~attaches[r].listed) != 0);

  attaches[r].token = store.token;
  attaches[r].incarnation = incarnation;
  attaches[r].lost = store.lost_for_sender;
  attaches[r].evidence = (IS_NAMED -> store.effects : store.latest);
  store.latest = (IS(ATTACH_CREATES_STREAM_ROW) -> 0 : store.latest);
  clear_receipts(attaches[r].receipts);
  merge_receipts(attaches[r].receipts, store.receipts, (IS(NO_READ_AT_ATTACH) -> 0 : ALL))
}

Receipts new_verdicts;

/* write_receipts or a claim, for new_verdicts. A watermark covers all that its writer knows. */
inline commit_verdicts(r) {
  must_report_loss = must_report_loss || WAS_INJECTED(ROLLBACK) && HAS_LIVE_OWNER &&
                     (SETTLED(receivers[r].stored) & ~SETTLED(store.receipts)) != 0;
  merge_receipts(store.receipts, receivers[r].stored, ALL);
  scratch = DECIDED(new_verdicts) & (IS(LAST_VERDICT_STANDS) -> ALL : ~SETTLED(store.receipts));
  /* P3: the effect happens once. */
  assert((store.effects & scratch) == 0);
  add_all(store.effects, scratch);
  /* A stream's first receipt gives rows to the earlier listed streams too, in their order. */
  if
  :: HAS(scratch, 1) -> store.latest = BIT(1)
  :: scratch == BIT(0) &&
         (store.latest == 0 || IS(INDEX_FOLLOWS_FIRST_RECEIPT) && has_two_streams) ->
     store.latest = BIT(0)
  :: else
  fi;
  merge_receipts(store.receipts, new_verdicts, scratch);
  clear_receipts(new_verdicts)
}

#define CAN_WRITE(r) \
  ((IS_OWNER(r) || IS(UNFENCED_WRITE)) && \
   ((SETTLED(receivers[r].stored) & ~SETTLED(store.receipts)) == 0 || IS(WATERMARK_IS_IGNORED)))

/* exchange_reports. */
inline acknowledge_reports_at_receiver() {
  store.lost_for_receiver != 0 || store.has_behind_report;
  /* P5: no false report. */
  assert(!store.has_behind_report || WAS_INJECTED(RESTORE));
  add_all(loss_at_receiver, store.lost_for_receiver);
  is_behind_at_receiver = is_behind_at_receiver || store.has_behind_report;
  store.lost_for_sender = (IS(ONE_ACKNOWLEDGEMENT_ENDS_REPORT) -> 0 : store.lost_for_sender);
  store.lost_for_receiver = 0;
  store.has_behind_report = false
}
