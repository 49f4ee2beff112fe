package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"io"
	"time"
	"unsafe"
)

// Compression is the codec of a sender's payloads.
type Compression int

const (
	CompressionNone Compression = C.PULLWIRE_COMPRESSION_NONE
	CompressionLZ4  Compression = C.PULLWIRE_COMPRESSION_LZ4
	CompressionZstd Compression = C.PULLWIRE_COMPRESSION_ZSTD
)

// Uplink is one way out of this host. With both strings empty, the routing table decides.
type Uplink struct {
	Interface    string
	LocalAddress string
	// Backup makes the uplink carry payload only while no other one works.
	Backup bool
}

// SenderOptions configure [OpenSender].
type SenderOptions struct {
	// Credentials are required.
	Credentials *Credentials
	// Set exactly one of these two. Messages in a directory survive kills and power loss.
	OutboxDirectory string
	OutboxInMemory  bool
	// OutboxName tells this outbox from the others of the same sender name. A group needs it if the
	// outbox is in memory.
	OutboxName string
	// OutboxMaxSize bounds the messages in the directory. The default is 128 GiB.
	OutboxMaxSize int64
	// Uplinks default to the interfaces with a default route.
	Uplinks []Uplink
	// MaxMessageSize defaults to 4 MiB.
	MaxMessageSize int64
	// Compression is off by default, because a compressed size can reveal a message's contents.
	Compression Compression
	// ArbitraryTags declares that tags do not increase, for example because they are hashes.
	ArbitraryTags bool
	// UDPOnly turns off the TCP paths that replace blocked or throttled UDP.
	UDPOnly bool
	// AuditDirectory enables the audit log, and AuditMaxSize bounds it. The default is 1 GiB.
	AuditDirectory string
	AuditMaxSize   int64

	// HandleCompletion gets the outcomes in place of [Sender.ReceiveCompletions], one at a time.
	// When it returns nil, the outcome is acknowledged. After an error or a panic, the outcome goes
	// to ReceiveCompletions instead, the error is logged, and Shutdown returns the first such error.
	HandleCompletion func(*Completion) error
	// HandleEvent gets the events in order, one at a time, and may use the sender. A rollback
	// report or EventStorageDamaged comes again after each restart until HandleEvent has returned
	// for it.
	HandleEvent func(*Sender, Event)
	// ExplicitAcknowledgement makes a report come again until [Sender.AcknowledgeReports].
	ExplicitAcknowledgement bool
	// Log gets every log line. Without it, warnings and errors go to the standard logger.
	Log func(level LogLevel, text string)
	// KeyLogWriter gets the TLS secrets, with which anybody can decrypt the traffic.
	KeyLogWriter io.Writer
}

// Sender owns an outbox and the connections that send its messages.
type Sender struct {
	*endpoint
	native    *C.pullwire_sender
	callbacks *endpointCallbacks
	// Frees native.
	free      func()
	isDurable bool
	metrics   metricsFormatter

	events            senderEvents
	storedState       storedState
	completions       completionTable
	completionHandler completionHandler
	writable          broadcast
	// Set once the native sender has stopped.
	stopped *latch
	// Set once all of its output has been taken too.
	finished *latch
	// Set once HandleCompletion has returned for all of that output too.
	handled *latch
}

// OpenSender opens the outbox. Call [Sender.Close] to unlock it.
func OpenSender(options SenderOptions) (*Sender, error) {
	var a arena
	defer a.free()
	sender := newSender(&options)
	nativeOptions := a.copySenderOptions(&options, sender.callbacks)
	var native *C.pullwire_sender
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_open_with_error(nativeOptions, &native, e)
	})
	if err != nil {
		sender.callbacks.unregister()
		return nil, err
	}
	sender.start(native, func() { C.pullwire_sender_free(native) })
	return sender, nil
}

func newSender(options *SenderOptions) *Sender {
	s := &Sender{endpoint: newEndpoint(), stopped: newLatch(), finished: newLatch(), handled: newLatch()}
	s.isDurable = options.OutboxDirectory != ""
	s.callbacks = &endpointCallbacks{log: options.Log, keyLogWriter: options.KeyLogWriter, closing: s.closing}
	s.events.handler, s.events.isExplicit = options.HandleEvent, options.ExplicitAcknowledgement
	s.storedState.initialize()
	s.completions.initialize()
	s.completionHandler.handle = options.HandleCompletion
	return s
}

func (a *arena) copySenderOptions(options *SenderOptions, callbacks *endpointCallbacks) *C.pullwire_sender_options {
	result := copyValue(a, C.pullwire_sender_options{
		struct_size:      C.sizeof_pullwire_sender_options,
		credentials:      a.borrowCredentials(options.Credentials),
		outbox_directory: a.copyOptionalString(options.OutboxDirectory),
		outbox_in_memory: C.bool(options.OutboxInMemory),
		outbox_name:      a.copyString(options.OutboxName),
		outbox_max_size:  a.checkSize("OutboxMaxSize", options.OutboxMaxSize),
		max_message_size: a.checkSize("MaxMessageSize", options.MaxMessageSize),
		compression:      C.uint64_t(options.Compression),
		arbitrary_tags:   C.bool(options.ArbitraryTags),
		udp_only:         C.bool(options.UDPOnly),
		audit_directory:  a.copyOptionalString(options.AuditDirectory),
		audit_max_size:   a.checkSize("AuditMaxSize", options.AuditMaxSize),
		// The next poll would acknowledge a report that HandleEvent has not finished.
		explicit_acknowledgement: true,
	})
	if !options.ExplicitAcknowledgement {
		result.wrapper_acknowledges = 1
	}
	result.uplinks, result.uplink_count = copySlice(a, options.Uplinks, a.copyUplink)
	C.bridge_set_sender_callbacks(result, callbacks.register())
	return result
}

func (a *arena) copyUplink(uplink Uplink) C.pullwire_uplink {
	return C.pullwire_uplink{
		interface_name: a.copyString(uplink.Interface),
		local_address:  a.copyString(uplink.LocalAddress),
		backup:         C.bool(uplink.Backup),
	}
}

func (s *Sender) start(native *C.pullwire_sender, free func()) {
	s.native, s.free = native, free
	go s.takeOutput()
}

const busyCompletionCount = 16

// takeOutput is the only goroutine that polls the sender. It never waits for the application.
func (s *Sender) takeOutput() {
	defer s.finished.set()
	defer s.completionHandler.queue.push(true, s.handled.set)
	list := new(C.bridge_completion_list)
	defer func() { C.free(unsafe.Pointer(list.items)) }()
	for {
		isLast := s.stopped.isSet()
		C.bridge_poll_completions(s.native, list)
		eventCount := s.takeEvents()
		queuedCount := s.dispatchCompletions(unsafe.Slice(list.items, list.count))
		if isLast {
			return
		}
		// The poll does not wait while the native sender is finishing its close.
		isClosing := list.count == 0 && eventCount == 0
		// Frequent polls of a busy sender keep its lock from the sending goroutines; see
		// journal/go.md. With a directory outbox, each Send would wait for the pause.
		isBusy := queuedCount >= busyCompletionCount && !s.isDurable
		if isClosing || isBusy {
			time.Sleep(time.Millisecond)
		}
	}
}

// AddUplink starts to use an uplink.
func (s *Sender) AddUplink(uplink Uplink) error {
	var a arena
	native := a.copyUplink(uplink)
	return s.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_add_uplink_with_error(s.native, &native, e)
	})
}

// RemoveUplink stops using an uplink.
func (s *Sender) RemoveUplink(uplink Uplink) error {
	var a arena
	native := a.copyUplink(uplink)
	return s.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_remove_uplink_with_error(s.native, &native, e)
	})
}

// SetCredentials replaces the credentials with others of the same name. A receiver that they no
// longer trust is disconnected.
func (s *Sender) SetCredentials(credentials *Credentials) error {
	var a arena
	defer a.free()
	return s.callBlocking(context.Background(), func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_set_credentials_with_error(s.native, a.borrowCredentials(credentials), e)
	})
}

// Cancel stops sending a message, and returns once a directory outbox has synced that. The
// completion follows when a receiver has answered. It does nothing for a message with an outcome.
func (s *Sender) Cancel(ctx context.Context, id MessageID) error {
	return s.repeatUntilDone(ctx, func(timeout C.int64_t, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_cancel_with_error(s.native, convertMessageID(id), timeout, e)
	})
}

// Flush waits until every message that was accepted before the call has an outcome.
func (s *Sender) Flush(ctx context.Context) error {
	return s.flush(ctx, func(flush **C.pullwire_flush, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_begin_flush_with_error(s.native, flush, e)
	})
}

func (s *Sender) flush(ctx context.Context, begin func(**C.pullwire_flush, *C.pullwire_error) C.pullwire_status) error {
	return s.useHandle(func() error {
		var flush *C.pullwire_flush
		err := s.call(func(e *C.pullwire_error) C.pullwire_status { return begin(&flush, e) })
		if err != nil {
			return err
		}
		defer C.pullwire_flush_free(flush)
		ticker := time.NewTicker(pollInterval)
		defer ticker.Stop()
		for {
			completed := s.completions.added.subscribe()
			err := s.call(func(e *C.pullwire_error) C.pullwire_status {
				return C.pullwire_flush_poll_with_error(flush, e)
			})
			if !errors.Is(err, ErrTimeout) {
				return err
			}
			select {
			case <-completed:
			case <-ticker.C:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
}

// Shutdown refuses new messages, waits until every message has an outcome or ctx ends, and stops
// the sender. What is left stays in a directory outbox; in memory, it ends as NotDelivered or
// Unknown. It then waits in the same way for HandleCompletion, and for the outbox to store the
// acknowledgements. Completions can still be received and acknowledged, until Close.
func (s *Sender) Shutdown(ctx context.Context) error {
	s.stopping.set()
	err := s.drain(ctx, s.closeNative, func() { _ = s.closeWithin(0, s.closeNative) })
	s.waitUntilFinished()
	handlerError := s.completionHandler.waitUntilIdle(ctx)
	// A further close waits for the disk to store the acknowledgements since the first.
	storeError := s.closeWithin(0, s.closeNative)
	if err != nil {
		return err
	}
	if errors.Is(storeError, ErrTimeout) {
		storeError = s.repeatUntilDone(ctx, s.closeNative)
	}
	// A concurrent Close has stored them too.
	if handlerError != nil || errors.Is(storeError, ErrClosed) {
		return handlerError
	}
	return storeError
}

func (s *Sender) closeNative(timeout C.int64_t, e *C.pullwire_error) C.pullwire_status {
	return C.pullwire_sender_close_with_error(s.native, timeout, e)
}

func (s *Sender) waitUntilFinished() {
	s.stopped.set()
	<-s.finished.done
	s.completionHandler.queue.drain()
	s.events.queue.drain()
	s.callbacks.queue.drain()
}

// Close stops the sender at once, and unlocks its outbox. It returns ErrTimeout if a message had no
// outcome. The remaining completions can still be received, but no longer acknowledged, so a
// directory outbox reports them again at the next start. An outbox in memory cannot, so Close then
// waits while HandleCompletion returns at least once a second. Further calls return nil.
func (s *Sender) Close() (err error) {
	s.closeOnce.Do(func() {
		s.stopping.set()
		err = s.closeWithin(0, s.closeNative)
		s.waitUntilFinished()
		if !s.isDurable {
			s.completionHandler.waitWhileProgressing()
		}
		s.closing.set()
		s.freeHandle(func() {
			C.pullwire_sender_release_outbox(s.native)
			s.completions.freeHandles()
			s.metrics.free()
			s.free()
		})
		s.callbacks.unregister()
	})
	return err
}
