/*
 * The attach, receipt and outcome protocol of src/sender and src/receiver: one sender with a
 * durable outbox, two ordered messages, and a primary and a standby that share a receipt store.
 * Any FAULT_COUNT faults happen at any points. docs/storage.md lists what is left out.
 *
 * -DTRANSACTIONAL: the application writes receipts in its own transaction.
 * -DWITHOUT_COPIES: no copy of the outbox runs, and the sender flags nothing for one.
 * -DMUTANT_<name>: removes one safeguard, and must make an assertion fail.
 */
#define MESSAGE_COUNT 2
#define NO_RECEIVER 2
#define FOR_MESSAGES for (loop_index : 0 .. MESSAGE_COUNT - 1)
#define BIT(position) (1 << (position))
#define HAS(set, position) ((set & BIT(position)) != 0)

mtype = { absent, pending, delivered, rejected, unknown,  /* A message in the outbox. */
          queued, held,                                   /* A message at a receiver. */
          idle, requested, store_read, replied };         /* An attach. */

/* Sets of message identities. */
typedef Receipts { byte consumed_ids; byte rejected_ids; byte forgotten_ids };
#define SETTLED(receipts) (receipts.consumed_ids | receipts.rejected_ids | receipts.forgotten_ids)

typedef Outbox { mtype state[MESSAGE_COUNT] = absent; byte next_sequence };

typedef Delivery {
  mtype state = absent;
  byte epoch;
  bool is_redelivered;
  bool was_handed_over;
  bool is_stale_generation
};

typedef Receiver {
  mtype attach_state = idle;
  byte attach_confirmed_ids;
  byte attach_epoch;
  Receipts attach_receipts;

  bool has_session;
  byte in_flight;           /* The messages transmitted in this session. */
  byte in_flight_flagged;
  bool has_lease;
  bool is_taking_over;
  bool has_dropped_handover;
  byte earlier_messages;    /* Those stored before SenderRecord::ownership_time. */
  byte epoch;
  Receipts stored;
  Receipts unstored;
  byte unrestored_ids;      /* Not empty until the application acknowledges receipts_lost. */
  Delivery deliveries[MESSAGE_COUNT]
};
#define DECIDED(r) (SETTLED(receivers[r].stored) | SETTLED(receivers[r].unstored) | \
                    receivers[r].unrestored_ids)
#define DELIVERY(r, m) receivers[r].deliveries[m]
#define IS_DONE(r, m) (HAS(DECIDED(r), ids[m]) || DELIVERY(r, m).state != absent)

/* Disks. */
Outbox outbox;
Outbox outbox_backup;
bool has_backup;
Receipts store;
byte store_epoch;
byte store_owner = NO_RECEIVER;
byte message_in_doubt = MESSAGE_COUNT;  /* Its COMMIT failed at the client, and still runs. */

/* The sender's memory. */
byte stream_index;
byte target = NO_RECEIVER;
byte last_target;
bool may_change_receiver;  /* Only a timeout, a crash or a restart makes the sender move. */
bool is_attached;
byte transmitted;
byte may_repeat;
mtype unsynced_outcomes[MESSAGE_COUNT] = absent;

Receiver receivers[2];
byte ids[MESSAGE_COUNT];
byte submitted_count;
byte faults_left = FAULT_COUNT;

/* History, which only assertions read. */
byte ever_handed;
byte ever_consumed;
byte ever_rejected;
byte ever_applied;
mtype reported[MESSAGE_COUNT] = absent;
bool has_repeat_cause;
bool was_store_wiped;
bool was_outbox_restored;
byte reported_lost_ids;

hidden byte loop_index;

inline clear_receipts(receipts) {
  receipts.consumed_ids = 0; receipts.rejected_ids = 0; receipts.forgotten_ids = 0
}

inline merge_receipts(output, input) {
  output.consumed_ids = output.consumed_ids | input.consumed_ids;
  output.rejected_ids = output.rejected_ids | input.rejected_ids;
  output.forgotten_ids = output.forgotten_ids | input.forgotten_ids
}

inline copy_outbox(output, input) {
  FOR_MESSAGES { output.state[loop_index] = input.state[loop_index] };
  output.next_sequence = input.next_sequence
}

inline add_member(set, position) { set = set | BIT(position) }

inline add_receipt(receipts, m, consumes) {
  receipts.consumed_ids = receipts.consumed_ids | (consumes -> BIT(ids[m]) : 0);
  receipts.rejected_ids = receipts.rejected_ids | (consumes -> 0 : BIT(ids[m]))
}

inline record_verdict(m, consumes) {
  ever_consumed = ever_consumed | (consumes -> BIT(m) : 0);
  ever_rejected = ever_rejected | (consumes -> 0 : BIT(m))
}

#define PENDING_MESSAGES \
  ((outbox.state[0] == pending -> 1 : 0) | (outbox.state[1] == pending -> 2 : 0))

#include "sender.pml"
#include "receiver.pml"

/* The steps that involve message m and receiver r. Each is atomic, and any order is possible.
 * A loop cannot end a d_step, hence the skips. */
#define MESSAGE_STEPS(r, m) \
  :: d_step { transmit_message(r, m) } \
  :: d_step { reassemble_message(r, m) } \
  :: d_step { pop_delivery(r, m); skip } \
  :: d_step { settle_message(r, m, true) } \
  :: d_step { receive_outcome(r, m) } \
  :: d_step { faults_left > 0 && DELIVERY(r, m).state == held; \
              faults_left--; release_message(r, m) } \
  :: d_step { lose_commit_reply(r, m) }

#define RECEIVER_STEPS(r) \
  MESSAGE_STEPS(r, 0) \
  MESSAGE_STEPS(r, 1) \
  :: d_step { settle_message(r, 0, false) } \
  :: d_step { request_attach(r); skip } \
  :: d_step { attach_in_store(r) } \
  :: d_step { open_session(r) } \
  :: d_step { finish_attach(r) } \
  :: d_step { finish_takeover(r) } \
  :: d_step { attach_copy(r); skip } \
  :: d_step { notice_missing_session(r) } \
  :: d_step { commit_receipts(r) } \
  :: d_step { acknowledge_lost_receipts(r) } \
  :: d_step { faults_left > 0; faults_left--; crash_receiver(r) } \
  :: d_step { drain_receiver(r) }

active proctype system() {
  do
  RECEIVER_STEPS(0)
  RECEIVER_STEPS(1)
  :: d_step { submit_message() }
  :: d_step { sync_outcome(0) }
  :: d_step { sync_outcome(1) }
  :: d_step { finish_commit_in_doubt(true) }
  :: d_step { finish_commit_in_doubt(false) }
  :: d_step { faults_left > 0 && target != NO_RECEIVER; faults_left--; time_out_session() }
  :: d_step { faults_left > 0; faults_left--; restart_sender(); skip }
  :: d_step { faults_left > 0 && !has_backup; faults_left--; back_up_outbox() }
  :: d_step { has_backup; restore_outbox(); skip }
  :: d_step { faults_left > 0; faults_left--; wipe_store() }
  :: timeout -> break
  od;
  /* P8: when nothing more can happen, every stored message has its outcome. */
  assert(outbox.state[0] != pending && outbox.state[1] != pending)
}
