/*
 * The ownership, receipt and outcome protocol for one connection: a sender with a durable outbox,
 * MESSAGE_COUNT ordered messages, and two receivers that share a store. Any FAULT_COUNT faults of
 * the kinds in FAULTS happen at any points. docs/contributors/model.md lists what is left out.
 *
 * -DTRANSACTIONAL: the application writes receipts in its own transaction.
 * -DSYNCHRONOUS: a rollback loses only commits that were not acknowledged.
 * -DWITHOUT_INCARNATION: a rollback does not end ownerships, so only the watermark reveals it.
 * -DNAMED_OUTBOX: every stream that the outbox lacks counts, not only the latest.
 * -DMUTANT=<name> of check_model.sh: removes one safeguard, and must make an assertion fail.
 */
#ifndef MESSAGE_COUNT
#define MESSAGE_COUNT 2
#endif

/* The kinds of faults. */
#define RECONNECT 1     /* The sender's session times out, and it attaches to the same receiver. */
#define MOVE 2          /* The same, to the other receiver. */
#define RESTART 4       /* The sender is killed. */
#define COPY 8          /* A copy of the outbox wins the connection, transmits and stops. */
#define RESTORE 16      /* The outbox is backed up, and restored later. */
#define CRASH 32        /* A receiver is killed. */
#define DRAIN 64
#define RELEASE 128
#define SLOW_CHECK 256  /* A receive call times out before its ownership check. */
#define EXPIRY 512      /* A receiver discards its state of the connection. */
#define DOUBT 1024      /* A commit succeeds, and its client gets an error. */
#define ROLLBACK 2048
#ifndef FAULTS
#define FAULTS 4095
#endif
#define CAN_INJECT(kind) (((FAULTS) & kind) != 0 && faults_left > 0)

/* Whether the safeguard `name` is removed. check_model.sh defines each name as 0 or 1. */
#define IS(name) (name)

#define NO_RECEIVER 2
#define BIT(position) (1 << (position))
#define HAS(set, position) (((set) & BIT(position)) != 0)
#define SETTLED(receipts) (receipts.consumed | receipts.rejected | receipts.forgotten)
#define DECIDED(receipts) (receipts.consumed | receipts.rejected)

mtype = { idle, requested, issued, contesting, refuted, executed, replied };

/* Every byte without a comment is a set of messages. */
typedef Receipts { byte consumed; byte rejected; byte forgotten };

typedef Store {
  byte token;          /* Stands for the epoch too. 0 until the first attach. */
  byte incarnation;    /* The one in which the ownership began. */
  byte instance;       /* Of the sender. */
  byte attach_number;  /* Of that instance. */
  bool has_contest_mark;
  bool is_drained;
  byte drain_token;    /* 0 if there is no drain record. */
  byte drained;
  Receipts receipts;
  byte effects;
  byte latest;         /* The message in the stream row with the highest index. */
  byte lost_for_sender;
  byte lost_for_receiver;
  bool has_behind_report
};

typedef Outbox {
  byte stored;
  byte finished;
  byte token;  /* Of the last reply. */
  byte reported;  /* The missing messages that a report has covered. */
  bool is_behind_for_application;
  bool is_behind_for_store
};

typedef Attach {
  mtype stage = idle;
  /* AttachRequest. */
  byte instance;
  byte number;
  byte presented_token;
  byte listed;
  byte confirmed;
  byte acknowledged_loss;
  bool has_behind_report;
  bool is_copy;
  /* AttachOperation. */
  byte own_token;
  bool keeps_ownership;
  /* AttachResult and AttachReply. */
  byte token;
  byte incarnation;
  bool was_kept;
  bool has_drain_record;
  byte suspect;        /* The drain record, or all that the exclusive time does not cover. */
  byte evidence;       /* The positions and the unlisted tag. */
  byte lost;
  Receipts receipts
};

typedef Receiver {
  byte token;             /* 0 without an ownership. */
  byte incarnation;
  byte session_instance;  /* 0 without a session. */
  byte session_number;
  byte earlier;           /* Submitted before this receiver first saw the store's incarnation. */
  byte in_flight;
  byte in_flight_flagged;
  byte queued;
  byte flagged;
  byte held;
  byte dequeued;          /* Handed over under this ownership, without a stored verdict. */
  Receipts unstored;
  Receipts stored
};

Store store;
Store replica;
bool has_replica;
byte incarnation;
Outbox outbox;
Outbox backup;
bool has_backup;

/* The sender's memory. */
byte instance = 1;
byte attach_number;
byte target;
bool is_requesting;
bool is_attached;
bool has_had_reply;
bool has_unsynced_report;
byte unsynced_reported;
byte sent;  /* In this session. */
byte transmitted;
byte flagged;
byte reported_loss;
Receipts unsynced;

Attach attaches[2];
Receiver receivers[2];
byte submitted_count;
bool has_two_streams;
byte token_count;
byte faults_left = FAULT_COUNT;

/* History, which only assertions read. */
byte injected_faults[2];  /* A set of kinds. */
#define WAS_INJECTED(kinds) (((injected_faults[0] | injected_faults[1] << 8) & (kinds)) != 0)
byte ever_handed;
Receipts ever_decided;
Receipts reported;
byte loss_at_sender;
byte loss_at_receiver;
bool is_behind_at_sender;
bool is_behind_at_receiver;
bool was_report_rolled_back;
bool was_stored_report_lost;
bool must_report_loss;
bool was_drain_unplanned;

inline inject_fault(kind) {
  faults_left--;
  injected_faults[0] = injected_faults[0] | (kind & 255);
  injected_faults[1] = injected_faults[1] | (kind >> 8)
}

#define add_all(set, members) set = (set | (members))
#define remove_all(set, members) set = (set & ~(members))
#define clear_receipts(receipts) \
  receipts.consumed = 0; receipts.rejected = 0; receipts.forgotten = 0
/* Copies the verdicts of the messages in `selection`. */
#define merge_receipts(output, input, selection) \
  add_all(output.consumed, input.consumed & (selection)); \
  add_all(output.rejected, input.rejected & (selection)); \
  add_all(output.forgotten, input.forgotten & (selection))

#define ALL 3
#define PENDING (outbox.stored & ~outbox.finished & ~SETTLED(unsynced))
#define SUBMITTED (BIT(submitted_count) - 1)
#define HAS_SESSION(r) \
  (receivers[r].session_instance == instance && receivers[r].session_number == attach_number)
#define IS_ROW_OWNER(r) (receivers[r].token == store.token && !store.is_drained)
#define IS_OWNER(r) (receivers[r].token != 0 && IS_ROW_OWNER(r) && \
                     (receivers[r].incarnation == incarnation || IS(INCARNATION_IS_IGNORED)))
#define HAS_LIVE_OWNER (is_attached && HAS_SESSION(target) && IS_OWNER(target))

#ifdef WITHOUT_INCARNATION
#define HAS_INCARNATION false
#else
#define HAS_INCARNATION true
#endif
#ifdef NAMED_OUTBOX
#define IS_NAMED true
#else
#define IS_NAMED false
#endif
#define IS_ROLLBACK_HIDDEN (!HAS_INCARNATION && WAS_INJECTED(ROLLBACK))

#include "store.pml"
#include "sender.pml"
#include "receiver.pml"

/* Each step is atomic, and any order is possible. */
#define STEP(step) :: d_step { step; printf(#step); printf("\n") }
#define MESSAGE_STEPS(r, m) \
  STEP(transmit_message(r, m)) \
  STEP(reassemble_message(r, m)) \
  STEP(hand_over_checked(r, m)) \
  STEP(hand_over_unchecked(r, m)) \
  STEP(settle_message(r, m)) \
  STEP(lose_claim_reply(r, m)) \
  STEP(release_message(r, m, false)) \
  STEP(release_message(r, m, true)) \
  STEP(receive_outcome(r, m))

#define RECEIVER_STEPS(r) \
  MESSAGE_STEPS(r, 0) \
  MESSAGE_STEPS(r, 1) \
  STEP(request_attach(r)) \
  STEP(start_copy(r)) \
  STEP(issue_attach(r)) \
  STEP(execute_attach(r)) \
  STEP(lose_attach_commit_reply(r)) \
  STEP(refute_contest_mark(r)) \
  STEP(finish_contest(r)) \
  STEP(open_session(r)) \
  STEP(apply_attach_reply(r)) \
  STEP(notice_missing_session(r)) \
  STEP(watch_ownership(r)) \
  STEP(write_receipts(r)) \
  STEP(lose_write_reply(r)) \
  STEP(drain_receiver(r)) \
  STEP(crash_receiver(r)) \
  STEP(expire_connection(r))

active proctype system() {
  do
  RECEIVER_STEPS(0)
  RECEIVER_STEPS(1)
  STEP(submit_message())
  STEP(sync_outbox())
  STEP(acknowledge_behind_at_sender())
  STEP(attach_with_behind_report())
  STEP(acknowledge_reports_at_receiver())
  STEP(time_out_session(RECONNECT))
  STEP(time_out_session(MOVE))
  STEP(kill_sender())
  STEP(back_up_outbox())
  STEP(restore_outbox())
  STEP(stop_replication())
  STEP(promote_replica())
  :: d_step { faults_left > 0; faults_left = 0 }
  :: timeout -> break
  od;

  /* Nothing more can happen. P8: every stored message has its outcome. */
  assert(outbox.finished == outbox.stored);
  /* P5: both applications know of each confirmed effect that the store has lost. */
  assert(!must_report_loss || 
         (DECIDED(reported) & outbox.finished & ~store.effects & ~(loss_at_sender & loss_at_receiver)) == 0);
  /* P5: both know if the outbox lacks a settled message. */
  assert((store.effects & ~outbox.stored) == 0 || (was_report_rolled_back && !IS_NAMED) ||
         (is_behind_at_sender && (is_behind_at_receiver || was_stored_report_lost)))
}
