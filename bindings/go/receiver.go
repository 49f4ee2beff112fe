package pullwire

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
	"io"
	"sync"
)

// ReceiverOptions configure [OpenReceiver], and the receiver of a [Consumer].
type ReceiverOptions struct {
	// Credentials are required.
	Credentials *Credentials
	// Listen is required. Each is "address:port" or "[ipv6]:port"; port 0 selects a free one.
	Listen []string
	// Set exactly one of these three, or none for a Consumer. With receipts in a directory or a
	// database, a consumed message does not come again after a restart. ReceiptDatabase is as for
	// [OpenStore], and several receivers can share it.
	ReceiptDirectory string
	ReceiptDatabase  *sql.DB
	ReceiptsInMemory bool
	// Member makes the receiver join the member list of a group. It needs a database.
	Member MemberOptions
	// LinkRate and LinkBuffer are this receiver's share of its ingress link, and of the buffer in
	// front of it. By default they are measured.
	LinkRate   int64
	LinkBuffer int64
	// MemoryBudget bounds the partial, queued and unsettled messages. The default is 256 MiB.
	MemoryBudget int64
	// MaxMessageSize defaults to 4 MiB.
	MaxMessageSize int64
	// StandingCredit is what all idle senders together may send without asking.
	StandingCredit *int64
	// IOThreads defaults to a count that suits LinkRate and the available cores.
	IOThreads int
	// MaxConnections defaults to 20,000.
	MaxConnections int
	// MaxDeliveryCount rejects a message that was released this often. By default none is.
	MaxDeliveryCount int
	// ServerID appears in each packet, for a load balancer.
	ServerID uint8
	// KnownHeaders are those that the application understands; see Header.MustUnderstand.
	KnownHeaders []string
	// UDPOnly opens no TCP port.
	UDPOnly bool
	// IngressRule declares that the ingress link trims or drops unscheduled packets first.
	IngressRule bool
	// AuditDirectory enables the audit log, and AuditMaxSize bounds it. The default is 1 GiB.
	AuditDirectory string
	AuditMaxSize   int64

	// Authorize decides whether a verified sender name may connect; without it, all may. It runs at
	// each handshake and every few seconds, concurrently for different names. A panic refuses.
	Authorize func(senderName string) bool
	// HandleEvent gets the events in order, one at a time, and may use the receiver.
	// EventOutboxBehind comes again after each restart until HandleEvent has returned for it.
	// After a panic for a rollback report, it gets that report again each second.
	HandleEvent func(*Receiver, Event)
	// ExplicitAcknowledgement makes that event come again until [Receiver.AcknowledgeOutboxBehind].
	ExplicitAcknowledgement bool
	// Log gets every log line. Without it, warnings and errors go to the standard logger.
	Log func(level LogLevel, text string)
	// KeyLogWriter gets the TLS secrets, with which anybody can decrypt the traffic.
	KeyLogWriter io.Writer
}

// MemberOptions say how a receiver joins the member list of a group when it opens.
type MemberOptions struct {
	// GroupName is the senders' GroupOptions.Name. If it is empty, the receiver joins no group.
	GroupName string
	// Addresses are where the senders reach the receiver. They default to the bound addresses, so a
	// wildcard address or a NAT needs them.
	Addresses []string
	// Weight is the share of the lanes of a member that is not listed yet. The default is 1.
	Weight int
}

func (options *ReceiverOptions) countReceiptStores() (count int) {
	for _, isSet := range []bool{options.ReceiptDirectory != "", options.ReceiptDatabase != nil, options.ReceiptsInMemory} {
		if isSet {
			count++
		}
	}
	return count
}

// Receiver accepts the messages of many senders.
type Receiver struct {
	*endpoint
	native    *C.pullwire_receiver
	callbacks *endpointCallbacks
	// These two act on the owner of native, which is a consumer if isOfConsumer.
	closeNative  timedCall
	free         func()
	isOfConsumer bool
	// Set once the fields above are. A consumer's callbacks can run earlier.
	opened *latch

	addresses    []string
	metrics      metricsFormatter
	eventHandler func(*Receiver, Event)
	events       receiverEvents
	// Only its holder waits in C.
	readerLock semaphore
	// Close holds it during the native close, so a verdict either precedes that or has no effect.
	closeLock sync.RWMutex
	isClosed  bool
}

// OpenReceiver starts to listen. Call [Receiver.Shutdown] or [Receiver.Close] to stop.
func OpenReceiver(options ReceiverOptions) (*Receiver, error) {
	if options.countReceiptStores() != 1 {
		return nil, newArgumentError("set exactly one of ReceiptDirectory, ReceiptDatabase and ReceiptsInMemory")
	}
	var a arena
	defer a.free()
	receiver := newReceiver(&options)
	nativeOptions := a.copyReceiverOptions(&options, receiver.callbacks)
	defer C.pullwire_receipt_store_free(nativeOptions.receipts)
	var native *C.pullwire_receiver
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_open_with_error(nativeOptions, &native, e)
	})
	if err != nil {
		receiver.callbacks.unregister()
		return nil, err
	}
	receiver.start(native, func() { C.pullwire_receiver_free(native) })
	return receiver, nil
}

func newReceiver(options *ReceiverOptions) *Receiver {
	r := &Receiver{endpoint: newEndpoint(), opened: newLatch(), readerLock: make(semaphore, 1)}
	r.eventHandler, r.events.isExplicit = options.HandleEvent, options.ExplicitAcknowledgement
	r.events.unhandledCounts = map[reportKey]int{}
	r.callbacks = &endpointCallbacks{
		log: options.Log, keyLogWriter: options.KeyLogWriter, authorize: options.Authorize, closing: r.closing,
	}
	r.closeNative = func(timeout C.int64_t, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_close_with_error(r.native, timeout, e)
	}
	return r
}

// copyReceiverOptions opens the result's receipt store, which the caller frees.
func (a *arena) copyReceiverOptions(options *ReceiverOptions, callbacks *endpointCallbacks) *C.pullwire_receiver_options {
	result := copyValue(a, C.pullwire_receiver_options{
		struct_size:        C.sizeof_pullwire_receiver_options,
		credentials:        a.borrowCredentials(options.Credentials),
		link_rate:          a.checkSize("LinkRate", options.LinkRate),
		link_buffer:        a.checkSize("LinkBuffer", options.LinkBuffer),
		memory_budget:      a.checkSize("MemoryBudget", options.MemoryBudget),
		max_message_size:   a.checkSize("MaxMessageSize", options.MaxMessageSize),
		io_threads:         a.checkCount("IOThreads", options.IOThreads),
		max_connections:    a.checkCount("MaxConnections", options.MaxConnections),
		max_delivery_count: a.checkCount("MaxDeliveryCount", options.MaxDeliveryCount),
		server_id:          C.uint8_t(options.ServerID),
		udp_only:           C.bool(options.UDPOnly),
		ingress_rule:       C.bool(options.IngressRule),
		audit_directory:    a.copyOptionalString(options.AuditDirectory),
		audit_max_size:     a.checkSize("AuditMaxSize", options.AuditMaxSize),
		member_group_name:  a.copyOptionalString(options.Member.GroupName),
		member_weight:      C.uint64_t(a.checkCount("Member.Weight", options.Member.Weight)),
		// The next poll would acknowledge a report for which HandleEvent has panicked.
		explicit_acknowledgement: C.bool(options.ExplicitAcknowledgement || options.HandleEvent != nil),
	})
	result.listen, result.listen_count = a.copyStrings(options.Listen)
	result.known_headers, result.known_header_count = a.copyStrings(options.KnownHeaders)
	result.member_addresses, result.member_address_count = a.copyStrings(options.Member.Addresses)
	if options.StandingCredit != nil {
		result.has_standing_credit = true
		result.standing_credit = a.checkSize("StandingCredit", *options.StandingCredit)
	}
	C.bridge_set_receiver_callbacks(result, callbacks.register())
	directory := a.copyOptionalString(options.ReceiptDirectory)
	a.err = a.call(func(e *C.pullwire_error) C.pullwire_status {
		if directory != nil {
			return C.pullwire_receipt_store_open_directory_with_error(directory, &result.receipts, e)
		}
		if options.ReceiptDatabase != nil {
			return C.bridge_open_store(C.bridge_driver{target: registerTarget(options.ReceiptDatabase)}, &result.receipts, e)
		}
		if options.ReceiptsInMemory {
			return C.pullwire_receipt_store_open_memory_with_error(&result.receipts, e)
		}
		return C.PULLWIRE_OK
	})
	return result
}

func (r *Receiver) start(native *C.pullwire_receiver, free func()) {
	r.native, r.free = native, free
	r.addresses = readStringList(func(index C.size_t) *C.char {
		return C.pullwire_receiver_get_address(native, index)
	})
	r.opened.set()
	if r.eventHandler != nil && !r.isOfConsumer {
		go r.pollEvents()
	}
}

// Addresses returns the bound addresses, in the order of Listen.
func (r *Receiver) Addresses() []string { return append([]string(nil), r.addresses...) }

// Receive waits for the next message. It returns ErrClosed once Shutdown or Close has begun.
func (r *Receiver) Receive(ctx context.Context) (*Message, error) {
	batch, err := r.ReceiveBatch(ctx, 1)
	if err != nil {
		return nil, err
	}
	return batch[0], nil
}

// The limit of one call, whose array of handles has the requested size.
const maxBatchSize = 4096

// ReceiveBatch is like Receive, but returns from 1 to maxCount messages; 256 suits most programs.
// A call that returns an error has taken no message.
func (r *Receiver) ReceiveBatch(ctx context.Context, maxCount int) (Batch, error) {
	if r.isOfConsumer {
		return nil, newArgumentError("the receiver belongs to a Consumer, whose Apply gets the messages")
	}
	if maxCount < 1 {
		return nil, newArgumentError("maxCount is %d; expected at least 1", maxCount)
	}
	if maxCount > maxBatchSize {
		maxCount = maxBatchSize
	}
	handles, err := r.receiveHandles(ctx, maxCount)
	if err != nil {
		return nil, err
	}
	return r.wrapMessages(handles), nil
}

func (r *Receiver) receiveHandles(ctx context.Context, maxCount int) ([]*C.pullwire_message, error) {
	if err := r.readerLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer r.readerLock.release()
	handles := make([]*C.pullwire_message, maxCount)
	var count C.size_t
	for count == 0 {
		if r.stopping.isSet() {
			return nil, errEndpointClosed
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		err := r.callUnlimited(func(e *C.pullwire_error) C.pullwire_status {
			return C.pullwire_receiver_receive_batch_with_error(r.native, selectTimeout(ctx), &handles[0], C.size_t(maxCount), &count, e)
		})
		if err != nil {
			return nil, err
		}
	}
	return handles[:count], nil
}

// selectTimeout returns how long a wait in C may last before it checks ctx again.
func selectTimeout(ctx context.Context) C.int64_t {
	if ctx.Done() == nil {
		return C.PULLWIRE_NO_TIMEOUT
	}
	return C.int64_t(pollInterval)
}

// Shutdown hands over no further message, waits until the application has settled the messages that
// it holds or ctx ends, and closes the receiver. The senders keep all other messages.
func (r *Receiver) Shutdown(ctx context.Context) error {
	r.stopping.set()
	err := r.drain(ctx, r.closeNative, func() { _ = r.Close() })
	_ = r.Close()
	return err
}

// Close stops the receiver at once. It returns ErrTimeout if a message was unsettled; its sender
// sends it again. Further calls return nil.
func (r *Receiver) Close() (err error) {
	r.closeOnce.Do(func() {
		r.stopping.set()
		r.closing.set()
		r.closeLock.Lock()
		err = r.closeWithin(0, r.closeNative)
		r.isClosed = true
		r.closeLock.Unlock()
		r.freeHandle(func() {
			r.metrics.free()
			r.free()
		})
		r.callbacks.unregister()
	})
	return err
}
