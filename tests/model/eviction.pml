/*
 * src/receiver/stream_eviction.cpp, for one stream with any start time: the sender that fills it,
 * two copies of its outbox, and a receiver that may evict it whenever it is not attached. Other
 * streams raise the horizon at any time. Receipts are written in the application's transaction, in
 * any order of messages. A deletion, and a former owner's receipt or renewal, may reach the store at
 * any later time. No message may take effect twice.
 *
 * -DMESSAGE_COUNT=3: the most that the model takes.
 * -DMUTANT_<name>: removes one safeguard, and must make the assertion fail.
 */
#ifndef MESSAGE_COUNT
#define MESSAGE_COUNT 2
#endif
#define ORIGINAL 0
#define NO_OUTBOX 3
#define BIT(position) (1 << (position))
#define ALL (BIT(MESSAGE_COUNT) - 1)
/* The messages up to the last of a set, and those before its first. */
#define THROUGH_LAST(set) (set | (set >> 1) | (set >> 2))
#define BEFORE_FIRST(set) ((set == 0 -> BIT(MESSAGE_COUNT) : set & -set) - 1)

/* Each byte but `attached_outbox` is a set of messages. */
typedef Outbox { byte messages; byte pending };
Outbox outboxes[3];
byte applied;

/* The store. A renewal is outdated once the horizon has passed its index. */
mtype = { absent, valid, outdated };
byte consumed;
byte forgotten;
mtype renewal = absent;
byte renewal_untrusted;
byte below_horizon;
bool is_start_time_below_horizon;
/* What evictions have deleted, or will delete. */
byte evicted;

/* The receiver's memory. */
byte attached_outbox = NO_OUTBOX;
byte unstored;
byte untrusted;  /* Below StreamRecord::trusted_sequence. */

#define STORED (consumed | forgotten)
#define DECIDED (STORED | unstored)

inline submit_message() {
  outboxes[ORIGINAL].messages < ALL;
  outboxes[ORIGINAL].pending = outboxes[ORIGINAL].pending | (outboxes[ORIGINAL].messages + 1);
  outboxes[ORIGINAL].messages = 2 * outboxes[ORIGINAL].messages + 1
}

/* A backup, a clone, or a restart of the original. */
inline copy_outbox(target, source) {
  attached_outbox != target;
  outboxes[target].messages = outboxes[source].messages;
  outboxes[target].pending = outboxes[source].pending
}

#ifdef MUTANT_VERDICT_PROVES_LATER_MESSAGES
#define UNPROVEN_BY_VERDICTS BEFORE_FIRST(consumed)
#else
#define UNPROVEN_BY_VERDICTS ALL
#endif
#ifdef MUTANT_OUTDATED_RENEWAL_COUNTS
#define UNPROVEN_BY_RENEWAL renewal_untrusted
#else
#define UNPROVEN_BY_RENEWAL (renewal == valid -> renewal_untrusted : ALL)
#endif
#define UNPROVEN (renewal == absent -> UNPROVEN_BY_VERDICTS : UNPROVEN_BY_RENEWAL)

/* forget_evicted_messages. */
inline attach_sender(outbox) {
  attached_outbox = outbox;
  untrusted = (is_start_time_below_horizon -> UNPROVEN & below_horizon : 0);
  unstored = unstored | (untrusted & outboxes[outbox].messages & ~DECIDED);
#ifndef MUTANT_COPY_KNOWS_ALL_MESSAGES
  untrusted = (outbox == ORIGINAL -> untrusted & outboxes[outbox].messages : untrusted)
#else
  untrusted = untrusted & outboxes[outbox].messages
#endif
}

/* A session remembers that the untrusted messages were decided, even if the store deletes them. */
inline commit_message(m) {
  attached_outbox != NO_OUTBOX &&
      (outboxes[attached_outbox].pending & ~DECIDED & ~untrusted & BIT(m)) != 0;
  assert((applied & BIT(m)) == 0);
  applied = applied | BIT(m);
  consumed = consumed | BIT(m)
}

inline receive_outcome(m) {
  attached_outbox != NO_OUTBOX && (STORED & BIT(m)) != 0;
  outboxes[attached_outbox].pending = outboxes[attached_outbox].pending & ~BIT(m)
}

inline renew_stream() {
  attached_outbox != NO_OUTBOX;
  renewal = valid;
  renewal_untrusted = untrusted
}

inline commit_receipts() {
  forgotten = forgotten | unstored;
  unstored = 0
}

inline evict_stream() {
  attached_outbox == NO_OUTBOX && unstored == 0 && STORED != 0;
  evicted = evicted | THROUGH_LAST(STORED);
  below_horizon = below_horizon | evicted;
#ifndef MUTANT_HORIZON_WITHOUT_TIME
  is_start_time_below_horizon = true;
#endif
  renewal = (renewal == absent -> absent : outdated)
}

inline delete_receipts() {
  evicted != 0;
  consumed = consumed & ~evicted;
  forgotten = forgotten & ~evicted;
  renewal = absent;
  renewal_untrusted = 0
}

inline write_late_receipt(m) {
  (applied & evicted & BIT(m)) != 0;
  consumed = consumed | BIT(m)
}

inline write_late_renewal() {
  evicted != 0;
  renewal = outdated;
  renewal_untrusted = 0
}

inline crash_receiver() {
  attached_outbox = NO_OUTBOX;
  unstored = 0;
  untrusted = 0
}

#define MESSAGE_STEPS(m) \
  :: d_step { commit_message(m) } \
  :: d_step { write_late_receipt(m) } \
  :: d_step { receive_outcome(m) }

active proctype system() {
  do
  MESSAGE_STEPS(0)
  MESSAGE_STEPS(1)
#if MESSAGE_COUNT > 2
  MESSAGE_STEPS(2)
#endif
  :: d_step { submit_message() }
  :: d_step { copy_outbox(1, ORIGINAL) }
  :: d_step { copy_outbox(2, ORIGINAL) }
  :: d_step { copy_outbox(2, 1) }
  :: d_step { attach_sender(ORIGINAL) }
  :: d_step { attach_sender(1) }
  :: d_step { attach_sender(2) }
  :: d_step { attached_outbox = NO_OUTBOX; untrusted = 0 }
  :: d_step { renew_stream() }
  :: d_step { commit_receipts() }
  :: d_step { evict_stream() }
  :: d_step { delete_receipts() }
  :: d_step { write_late_renewal() }
  :: d_step { crash_receiver() }
  :: below_horizon = (2 * below_horizon + 1) % BIT(MESSAGE_COUNT)
  :: is_start_time_below_horizon = true
  od
}
