/* The receipt log of one stream, with each statement as a step at READ COMMITTED. Worker N has log N.
 * Worker 1 starts at any time: as the next owner, or in place of worker 0, whose transaction may
 * still be on its way. docs/contributors/receipt-log.md has the rules. */
#define IS(mutant) mutant
#define LOG_SIZE 5
#define NO_LOG 2
#define AT(log, index) ((log) * LOG_SIZE + (index))
#define BIT(message) (1 << (message))

mtype = { none, claims, recall, closing };

typedef Store {
  /* The rows. `settled` has a bit for each message with a verdict in the stream's row. */
  bit owner;
  byte settled, cancelled, effects;
  byte checkout_log = NO_LOG, checkout_index;
  /* The committed entries, and the messages that each one claims. */
  mtype kind[2 * LOG_SIZE] = none;
  byte claimed[2 * LOG_SIZE];
}
Store store, backup;
bool is_connection_locked;
/* An open transaction has inserted or deleted this entry, so an insertion waits. */
bool is_open[2 * LOG_SIZE];
byte transaction_count;
/* Each worker's latest committed entry. */
byte last_index[2];
bool has_started[2];

hidden byte position;

inline copy_store(output, input) {
  output.owner = input.owner;
  output.settled = input.settled;
  output.cancelled = input.cancelled;
  output.effects = input.effects;
  output.checkout_log = input.checkout_log;
  output.checkout_index = input.checkout_index;
  for (position : 0 .. 2 * LOG_SIZE - 1) {
    output.kind[position] = input.kind[position];
    output.claimed[position] = input.claimed[position]
  }
}

inline lock_connection() {
  atomic { !is_connection_locked -> is_connection_locked = true }
}

/* Adds to `result` the claims of the entries in [begin, end). */
inline read_claims(log, begin, end, result) {
  for (position : 0 .. LOG_SIZE - 1) {
    result = result | (position >= begin && position < end -> store.claimed[AT(log, position)] : 0)
  }
}

inline delete_entries(log, end) {
  for (position : 0 .. LOG_SIZE - 1) {
    if
    :: position < end -> store.kind[AT(log, position)] = none; store.claimed[AT(log, position)] = 0
    :: else
    fi
  }
}

/* Leaves the transaction with the entry `index` open, or sets `index` to 0 if the log is gone. A
 * full log blocks, which ends that path of the search. */
inline append_at_end(log, index) {
  do
  :: atomic {
       index = 0;
       for (position : 0 .. LOG_SIZE - 1) {
         index = (store.kind[AT(log, position)] != none -> position + 1 : index)
       }
     }
     if
     :: index == 0 -> break
     :: else
     fi;
     if
     :: atomic { index < LOG_SIZE && !is_open[AT(log, index)] && store.kind[AT(log, index)] == none ->
          is_open[AT(log, index)] = true }
        atomic {
          if
          :: store.kind[AT(log, index - 1)] != none || IS(RECALL_MAY_FILL_A_DELETED_INDEX) -> break
          :: else -> is_open[AT(log, index)] = false
          fi
        }
     :: index < LOG_SIZE && store.kind[AT(log, index)] != none
     fi
  od
}

inline commit_entry(log, index, entry_kind) {
  if
  :: index != 0 -> store.kind[AT(log, index)] = entry_kind; is_open[AT(log, index)] = false
  :: else
  fi;
  index = 0
}

/* The caller holds the connection's lock, and no claim can follow. */
inline replay_checkout() {
  if
  :: store.checkout_log != NO_LOG ->
     read_claims(store.checkout_log, store.checkout_index, LOG_SIZE, store.settled)
  :: else
  fi;
  store.checkout_log = NO_LOG;
  store.checkout_index = 0;
  /* Each effect has its receipt, and no receipt lacks its effect. */
  assert(store.settled == (store.effects | store.cancelled))
}

active [2] proctype worker() {
  bit log = _pid;
  bit ownership;
  bool is_checked_out, is_intact;
  byte settled, index, other_log, other_index, message;
  atomic { log == 0 || FAULT_COUNT == 0 -> ownership = store.owner; has_started[log] = true; store.kind[AT(log, 0)] = claims }
  do
  :: atomic { !is_checked_out && !is_connection_locked ->
       printf("check_out(%d)\n", log); is_connection_locked = true; transaction_count++ }
     append_at_end(log, index);
     atomic {
       is_intact = index > last_index[log] && store.kind[AT(log, last_index[log])] == claims;
       for (position : 0 .. LOG_SIZE - 1) {
         is_intact = is_intact && (position <= last_index[log] || position >= index ||
                                   store.kind[AT(log, position)] == recall ||
                                   IS(WORKER_PASSES_THE_CLOSING_ENTRY))
       }
       is_intact = is_intact && store.owner == ownership;
       other_log = (store.checkout_log == log || IS(CHECKOUT_DOES_NOT_RECALL) -> NO_LOG
                                                                              : store.checkout_log)
     }
     if
     :: atomic { !is_intact ->
          is_open[AT(log, index)] = is_open[AT(log, index)] && index == 0;
          is_connection_locked = false; transaction_count--; break }
     :: is_intact && other_log != NO_LOG -> append_at_end(other_log, other_index)
     :: is_intact && other_log == NO_LOG
     fi;
     atomic {
       commit_entry(other_log, other_index, recall);
       replay_checkout();
       store.checkout_log = log; store.checkout_index = index; last_index[log] = index;
       commit_entry(log, index, claims);
       settled = store.settled; is_checked_out = true; other_log = 0;
       is_connection_locked = false; transaction_count--
     }
  :: atomic { is_checked_out && settled != BIT(MESSAGE_COUNT) - 1 && last_index[log] + 1 < LOG_SIZE ->
       message = (settled & 1) + ((settled & 3) == 3); index = last_index[log] + 1; transaction_count++;
       is_intact = store.kind[AT(log, index - 1)] == claims }
     if
     :: atomic { !is_open[AT(log, index)] && store.kind[AT(log, index)] == none ->
          is_open[AT(log, index)] = true }
        atomic {
          is_intact = (IS(PREDECESSOR_IS_CHECKED_FIRST) -> is_intact :
                       store.kind[AT(log, index - 1)] == claims || IS(PREDECESSOR_IS_NOT_CHECKED) ||
                       store.kind[AT(log, index - 1)] != none && IS(ANY_PREDECESSOR_IS_ACCEPTED));
          is_open[AT(log, index)] = is_intact
        }
     :: atomic { store.kind[AT(log, index)] != none -> is_intact = false }
     fi;
     atomic {
       if
       :: is_intact ->
          printf("commit_claim(%d, %d)\n", log, message);
          /* P3: the effect happens once. P1: a cancelled message has none. */
          assert(((store.effects | store.cancelled) & BIT(message)) == 0);
          store.effects = store.effects | BIT(message); settled = settled | BIT(message);
          store.claimed[AT(log, index)] = BIT(message); last_index[log] = index;
          commit_entry(log, index, claims)
       :: else -> printf("fail_append(%d)\n", log); is_checked_out = false; index = 0
       fi;
       transaction_count--
     }
  od
}

/* An attach, or a write of a cancellation. */
active proctype locker() {
  byte log, checkout_index, index;
  atomic { !is_connection_locked -> printf("read_checkout()\n");
           log = store.checkout_log; checkout_index = store.checkout_index; transaction_count++ }
  if
  :: log != NO_LOG && !IS(LOCK_DOES_NOT_RECALL) ->
     append_at_end(log, index);
     atomic { printf("commit_recall(%d)\n", index); commit_entry(log, index, recall) }
  :: else
  fi;
  lock_connection();
  if
  :: store.checkout_log != NO_LOG && !IS(LOCK_DOES_NOT_RECALL) && !IS(NEW_CHECKOUT_IS_IGNORED) &&
         (store.checkout_log != log || store.checkout_index != checkout_index) ->
     log = store.checkout_log;
     append_at_end(log, index)
  :: else
  fi;
  atomic {
    atomic { commit_entry(log, index, recall); replay_checkout() }
    if
    :: printf("attach()\n"); store.owner = 1
    :: (store.settled & 1) == 0 -> printf("cancel()\n"); store.settled++; store.cancelled = 1
    fi;
    is_connection_locked = false; transaction_count--; log = 0; checkout_index = 0
  }
}

/* A fold of log 0, and then its retirement. The fold may be left out. */
active proctype folder() {
  byte end, index, claimed;
  FAULT_COUNT == 0 && has_started[0];
  if
  :: atomic { end = last_index[0]; transaction_count++; read_claims(0, 0, end + 1, claimed) }
     if
     :: claimed != 0 -> lock_connection(); index = 1
     :: else
     fi;
     atomic {
       printf("fold(%d)\n", end);
       store.settled = store.settled | (store.checkout_log == 0 && !IS(FOLD_DOES_NOT_REPLAY) -> claimed : 0);
       delete_entries(0, end);
       is_connection_locked = is_connection_locked && index == 0;
       transaction_count--; end = 0; index = 0; claimed = 0
     }
  :: skip
  fi;
  atomic { printf("begin_retirement()\n"); transaction_count++ }
  if
  :: !IS(RETIREMENT_DOES_NOT_CLOSE) -> append_at_end(0, index); atomic { commit_entry(0, index, closing) }
  :: else
  fi;
  atomic { read_claims(0, 0, LOG_SIZE, claimed) }
  if
  :: claimed != 0 -> lock_connection(); end = 1
  :: else
  fi;
  append_at_end(0, index);
  atomic {
    printf("delete_log()\n");
    store.settled = store.settled | (store.checkout_log == 0 -> claimed : 0);
    commit_entry(0, index, closing);
    delete_entries(0, LOG_SIZE);
    is_connection_locked = is_connection_locked && end == 0;
    transaction_count--; end = 0; claimed = 0
  }
}

/* The database is reverted within one incarnation, as a virtual machine can be. That search has
 * only worker 0 and the locker. */
active proctype operator() {
  atomic { FAULT_COUNT > 0 && transaction_count == 0 && has_started[0] ->
           printf("take_backup()\n"); copy_store(backup, store) }
  atomic { transaction_count == 0 -> printf("revert()\n"); copy_store(store, backup) }
}

/* When no process can take a step, only a full log may have left a transaction open. */
active proctype final_check() {
  do
  :: atomic { timeout ->
       assert(transaction_count == 0 || store.kind[AT(0, LOG_SIZE - 1)] != none ||
              store.kind[AT(1, LOG_SIZE - 1)] != none);
       replay_checkout() }
  od
}
