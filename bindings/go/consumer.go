package pullwire

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// ApplyFunc applies messages, in order, with statements on tx. The consumer commits tx together
// with the messages' receipts. A call or a statement that would end tx is refused, and fails the
// batch. Prepare statements with tx.PrepareContext; tx.Stmt does not accept those of the pool.
//
// It runs concurrently for different senders, and again after a rollback, so it must have no effect
// outside tx. After an error or a panic the batch is split until the failing message is alone. That
// message is retried with a backoff, and the others commit unless they are ordered behind it. Wrap
// the driver's errors with %w, so that the consumer can tell a fault of the database.
//
// ctx ends when the transaction is given up, after StatementTimeout or by Close.
type ApplyFunc func(ctx context.Context, tx *sql.Tx, messages []*BatchMessage) error

// ConsumerOptions configure [OpenConsumer].
type ConsumerOptions struct {
	// Receiver needs Credentials and Listen. The receipts are in the database.
	Receiver ReceiverOptions
	// Schema runs at every start, in one transaction. Its statements must be repeatable, such as
	// CREATE TABLE IF NOT EXISTS.
	Schema []string
	// Apply is required.
	Apply ApplyFunc
	// WorkerCount is the number of concurrent transactions, from 1 to 64. The default is 2.
	WorkerCount int
	// MaxBatchSize defaults to 512. A batch is whatever has arrived during the previous commit.
	MaxBatchSize int
	// StatementTimeout bounds each statement, and each call of Apply. The default is 10 s.
	StatementTimeout time.Duration
	// TakeoverTimeout is how long a takeover waits for another receiver's stalled transaction.
	// The default is 200 ms.
	TakeoverTimeout time.Duration
	// HandleFailure is called each time that a message has failed alone. Failures are also logged.
	HandleFailure func(message MessageData, err error)
}

// Consumer is a receiver that applies each message to a PostgreSQL database exactly once.
type Consumer struct {
	receiver *Receiver
	options  ConsumerOptions
}

// OpenConsumer creates or migrates its tables in db, and starts to listen. It takes up to
// WorkerCount + 6 connections from the pool for itself, and needs WorkerCount + 2.
func OpenConsumer(db *sql.DB, options ConsumerOptions) (*Consumer, error) {
	if db == nil || options.Apply == nil {
		return nil, newArgumentError("db and ConsumerOptions.Apply must not be nil")
	}
	if options.Receiver.countReceiptStores() != 0 {
		return nil, newArgumentError("a consumer keeps its receipts in db; set none of ReceiptDirectory, ReceiptDatabase and ReceiptsInMemory")
	}
	var a arena
	defer a.free()
	receiver := newReceiver(&options.Receiver)
	consumer := &Consumer{receiver, options}
	nativeOptions := C.pullwire_consumer_options{
		struct_size:    C.sizeof_pullwire_consumer_options,
		receiver:       a.copyReceiverOptions(&options.Receiver, receiver.callbacks),
		worker_count:   a.checkCount("WorkerCount", options.WorkerCount),
		max_batch_size: C.size_t(a.checkCount("MaxBatchSize", options.MaxBatchSize)),
	}
	nativeOptions.schema, nativeOptions.schema_count = a.copyStrings(options.Schema)
	driver := C.bridge_driver{
		statement_timeout: C.int64_t(a.checkSize("StatementTimeout", int64(options.StatementTimeout))),
		takeover_timeout:  C.int64_t(a.checkSize("TakeoverTimeout", int64(options.TakeoverTimeout))),
	}
	target := registerTarget(consumer)
	var native *C.pullwire_consumer
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		driver.target = registerTarget(db)
		return C.bridge_open_consumer(driver, nativeOptions, target, &native, e)
	})
	if err != nil {
		targets.Delete(target)
		receiver.callbacks.unregister()
		return nil, err
	}
	receiver.isOfConsumer = true
	receiver.closeNative = func(timeout C.int64_t, e *C.pullwire_error) C.pullwire_status {
		return C.bridge_close_consumer(native, timeout, e)
	}
	receiver.start(C.pullwire_consumer_get_receiver(native), func() {
		C.pullwire_consumer_free(native)
		targets.Delete(target)
	})
	return consumer, nil
}

// Receiver is for addresses, policies, statistics and metrics. It returns no messages.
func (c *Consumer) Receiver() *Receiver { return c.receiver }

// Shutdown finishes the batches that are running, until ctx ends, and closes the consumer. The
// senders keep all other messages.
func (c *Consumer) Shutdown(ctx context.Context) error { return c.receiver.Shutdown(ctx) }

// Close gives up the running calls of Apply, whose transactions roll back, and stops the consumer.
// It does not close the pool. Further calls return nil.
func (c *Consumer) Close() error { return c.receiver.Close() }

// BatchMessage is a message that [ApplyFunc] gets. It is consumed when the transaction commits.
type BatchMessage struct {
	MessageData
	verdict *verdict
}

// A verdict is passed to the library when Apply has returned, so that a later call is harmless.
type verdict struct {
	mutex           sync.Mutex
	isRejected      bool
	rejectionCode   uint32
	rejectionReason string
	reply           []byte
}

// Reject refuses the message for good. The transaction then rolls back, and the rest of the batch
// is applied again. If the batch had other messages, Apply gets this one once more, alone; only a
// rejection in that call is final. It has no effect after a statement has failed by a fault of the
// database, such as a deadlock or a missing table.
func (m *BatchMessage) Reject(code uint32, reason string) {
	if v := m.verdict; v != nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.isRejected, v.rejectionCode, v.rejectionReason = true, code, reason
	}
}

// SetReply gives the sender's Completion a reply, which commits with the transaction. A reply above
// MaxReplySize fails the transaction.
func (m *BatchMessage) SetReply(reply []byte) {
	if v := m.verdict; v != nil {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		v.reply = append([]byte{}, reply...)
	}
}

// submit ignores errors, because each one fails the transaction.
func (v *verdict) submit(transaction *C.pullwire_transaction, index C.size_t) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isRejected {
		reason, size := borrowBytes([]byte(v.rejectionReason))
		C.pullwire_transaction_reject(transaction, index, C.uint32_t(v.rejectionCode), reason, size)
	} else if v.reply != nil {
		reply, size := borrowBytes(v.reply)
		C.pullwire_transaction_set_reply(transaction, index, reply, size)
	}
}

//export pullwireApply
func pullwireApply(target C.uintptr_t, transaction *C.pullwire_transaction, sources *C.pullwire_message, count C.size_t) C.pullwire_status {
	// The consumer's threads end before either target is deleted.
	consumer, _ := findTarget[*Consumer](target)
	connection, _ := findTarget[*sqlConnection](C.uintptr_t(C.pullwire_transaction_get_connection(transaction)))
	var reader messageReader
	messages, verdicts := make([]*BatchMessage, count), make([]verdict, count)
	for index := range messages {
		messages[index] = &BatchMessage{reader.read(&unsafe.Slice(sources, count)[index]), &verdicts[index]}
	}
	call := &applyCall{connection: connection, hasSessionGuard: C.pullwire_transaction_has_session_guard(transaction) != 0}
	err := consumer.runApply(call, messages)
	if call.needsSessionGuard.Load() {
		return C.pullwire_transaction_require_session_guard(transaction)
	}
	for index := range verdicts {
		verdicts[index].submit(transaction, C.size_t(index))
	}
	var a arena
	defer a.free()
	if statementError := connection.guard.statementError.Load(); statementError != nil {
		C.pullwire_transaction_set_statement_error(transaction, a.copySQLError(*statementError))
	}
	if err == nil {
		return C.PULLWIRE_OK
	}
	return C.pullwire_transaction_fail(transaction, a.copySQLError(err))
}

type applyCallKey struct{}

type applyCall struct {
	connection *sqlConnection
	hasEnded   atomic.Bool
	// See pullwire_transaction_has_session_guard.
	hasSessionGuard   bool
	needsSessionGuard atomic.Bool
}

// UseDriverConn lets an [ApplyFunc] use its transaction through the driver's own API, for example
// for CopyFrom or SendBatch of pgx. ctx must derive from that of the ApplyFunc. As in sql.Conn.Raw,
// use must not keep driverConn; nor may it use tx, or end the transaction. Behind a pooler, each
// worker's first call returns an error, and the consumer repeats that batch.
func UseDriverConn(ctx context.Context, use func(driverConn any) error) error {
	call, exists := ctx.Value(applyCallKey{}).(*applyCall)
	if !exists {
		return newArgumentError("ctx is not that of an ApplyFunc")
	}
	if !call.hasSessionGuard {
		call.needsSessionGuard.Store(true)
		return &Error{ErrStorage, "the session needs a guard first; the worker repeats its batch"}
	}
	return call.connection.conn.Raw(func(any) error {
		// Raw excludes a commit and a rollback, so use cannot run outside the transaction.
		if call.hasEnded.Load() || call.connection.ctx.Err() != nil {
			return sql.ErrTxDone
		}
		return call.connection.guard.useUnguarded(use)
	})
}

// runApply stops waiting when the transaction is given up. Apply can then change nothing more.
func (c *Consumer) runApply(call *applyCall, messages []*BatchMessage) error {
	var result <-chan error
	connection := call.connection
	defer call.hasEnded.Store(true)
	if ctx, tx := context.WithValue(connection.ctx, applyCallKey{}, call), connection.tx; !c.receiver.closing.isSet() {
		result = startCallback("Apply", func() error { return c.options.Apply(ctx, tx, messages) })
	}
	select {
	case err := <-result:
		if connection.guard.hasRefused.Load() && err == nil {
			return transactionEndError{}
		}
		return err
	case <-connection.ctx.Done():
	case <-c.receiver.closing.done:
		// The library then finds the connection at fault, and not the messages.
		connection.cancel()
	}
	return connection.ctx.Err()
}

//export pullwireHandleConsumerEvent
func pullwireHandleConsumerEvent(target C.uintptr_t, event *C.pullwire_event) {
	if c, exists := findTarget[*Consumer](target); exists && c.receiver.eventHandler != nil {
		<-c.receiver.opened.done
		c.receiver.handleEvent(readEvent(event))
	}
}

//export pullwireHandleFailure
func pullwireHandleFailure(target C.uintptr_t, source *C.pullwire_message, status C.pullwire_status, text *C.char) {
	if c, exists := findTarget[*Consumer](target); exists && c.options.HandleFailure != nil {
		message, err := new(messageReader).read(source), &Error{Code(status), C.GoString(text)}
		c.receiver.callbacks.runCallback("HandleFailure", func() { c.options.HandleFailure(message, err) })
	}
}
