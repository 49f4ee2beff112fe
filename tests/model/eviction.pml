/*
 * src/receiver/stream_eviction.cpp, for one stream with any start time: the sender that fills it,
 * two copies of its outbox, and a receiver that may evict it whenever it is not attached. Other
 * streams raise the horizon at any time. Receipts are written in the application's transaction, in
 * any order of messages. No message may take effect twice.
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
/* The messages up to the last of a set, and those before its first. */
#define THROUGH_LAST(set) (set | (set >> 1) | (set >> 2))
#define BEFORE_FIRST(set) ((set == 0 -> BIT(MESSAGE_COUNT) : set & -set) - 1)

/* Each byte but `attached_outbox` is a set of messages. */
typedef Outbox { byte messages; byte pending };
Outbox outboxes[3];
byte applied;

/* The store. */
byte consumed;
byte forgotten;
bool is_renewed;
byte below_horizon;
bool is_start_time_below_horizon;

/* The receiver's memory. */
byte attached_outbox = NO_OUTBOX;
byte unrestored;
byte unstored;
bool is_renewal_unstored;
bool may_lack_receipts;

#define STORED (consumed | forgotten)
#define DECIDED (STORED | unstored | unrestored)

inline submit_message() {
  outboxes[ORIGINAL].messages < BIT(MESSAGE_COUNT) - 1;
  outboxes[ORIGINAL].pending = outboxes[ORIGINAL].pending | (outboxes[ORIGINAL].messages + 1);
  outboxes[ORIGINAL].messages = 2 * outboxes[ORIGINAL].messages + 1
}

/* A backup, a clone, or a restart of the original. */
inline copy_outbox(target, source) {
  attached_outbox != target;
  outboxes[target].messages = outboxes[source].messages;
  outboxes[target].pending = outboxes[source].pending
}

#ifdef MUTANT_ANY_VERDICT_PROVES_A_STREAM
#define UNPROVEN ((consumed & below_horizon) == 0 -> below_horizon : 0)
#else
#define UNPROVEN (BEFORE_FIRST(consumed) & below_horizon)
#endif
#define SUSPECT \
  (is_start_time_below_horizon && !is_renewed && !is_renewal_unstored -> UNPROVEN & ~DECIDED : 0)

/* compare_positions and forget_evicted_messages. */
inline attach_sender(outbox) {
  attached_outbox = outbox;
  unrestored = unrestored | (outboxes[outbox].messages & ~outboxes[outbox].pending & ~STORED);
#ifndef MUTANT_PARTIAL_STREAM_IS_RENEWED
  may_lack_receipts = SUSPECT != 0 && outbox != ORIGINAL;
#endif
  unstored = unstored | (SUSPECT & outboxes[outbox].messages)
}

inline commit_message(m) {
  attached_outbox != NO_OUTBOX && (outboxes[attached_outbox].pending & ~DECIDED & BIT(m)) != 0;
  assert((applied & BIT(m)) == 0);
  applied = applied | BIT(m);
  consumed = consumed | BIT(m)
}

inline receive_outcome(m) {
  attached_outbox != NO_OUTBOX && (STORED & BIT(m)) != 0;
  outboxes[attached_outbox].pending = outboxes[attached_outbox].pending & ~BIT(m)
}

inline restore_lost_ranges() {
  unstored = unstored | unrestored;
  unrestored = 0
}

#ifdef MUTANT_RENEWAL_BEFORE_RESTORE
#define IS_RESTORED true
#else
#define IS_RESTORED (unrestored == 0)
#endif

inline renew_stream() {
  attached_outbox != NO_OUTBOX && !may_lack_receipts && IS_RESTORED;
  is_renewal_unstored = true
}

inline commit_receipts() {
  forgotten = forgotten | unstored;
  is_renewed = is_renewed || is_renewal_unstored;
  unstored = 0;
  is_renewal_unstored = false
}

inline evict_stream() {
  attached_outbox == NO_OUTBOX && unstored == 0 && unrestored == 0;
  below_horizon = below_horizon | THROUGH_LAST(STORED);
#ifndef MUTANT_HORIZON_WITHOUT_TIME
  is_start_time_below_horizon = is_start_time_below_horizon || STORED != 0;
#endif
  consumed = 0;
  forgotten = 0;
  is_renewed = false;
  is_renewal_unstored = false
}

inline crash_receiver() {
  attached_outbox = NO_OUTBOX;
  unrestored = 0;
  unstored = 0;
  is_renewal_unstored = false
}

#define MESSAGE_STEPS(m) \
  :: d_step { commit_message(m) } \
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
  :: attached_outbox = NO_OUTBOX
  :: d_step { restore_lost_ranges() }
  :: d_step { renew_stream() }
  :: d_step { commit_receipts() }
  :: d_step { evict_stream() }
  :: d_step { crash_receiver() }
  :: below_horizon = (2 * below_horizon + 1) % BIT(MESSAGE_COUNT)
  :: is_start_time_below_horizon = true
  od
}
