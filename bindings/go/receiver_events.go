package pullwire

// #include "bridge.h"
import "C"

import (
	"sync"
	"time"
)

const reportRetryInterval = time.Second

// receiverEvents passes a receiver's events to HandleEvent. A native acknowledgement covers each
// polled report of one sender and kind, so it is omitted while HandleEvent has yet to get one of
// those. The acknowledgement of that report then covers all of them.
type receiverEvents struct {
	isExplicit bool
	// Held during a call of HandleEvent.
	handlerLock sync.Mutex

	// Guards the fields below, and orders polls and acknowledgements.
	mutex sync.Mutex
	// The reports that HandleEvent has yet to get, or to get again after a panic.
	unhandledCounts map[reportKey]int
	// Set once a closing consumer has stopped waiting for HandleEvent.
	isAbandoned bool
}

type reportKey struct {
	kind       EventKind
	senderName string
}

// countUnhandled requires the mutex, and ignores an event that is not a rollback report.
func (e *receiverEvents) countUnhandled(event Event, change int) {
	if !event.Kind.isRollbackReport() {
		return
	}
	key := reportKey{event.Kind, event.PeerName}
	if e.unhandledCounts[key] += change; e.unhandledCounts[key] == 0 {
		delete(e.unhandledCounts, key)
	}
}

// pollEvents uses a timer, because the receiver's descriptor stays readable while messages wait.
func (r *Receiver) pollEvents() {
	for !r.closing.isSet() {
		r.events.mutex.Lock()
		events := collectValues(readEvent, func(target C.uintptr_t) {
			_ = r.useHandle(func() error { C.bridge_poll_receiver_events(r.native, target); return nil })
		})
		for _, event := range events {
			r.events.countUnhandled(event, 1)
		}
		r.events.mutex.Unlock()
		for _, event := range events {
			r.callEventHandler(event)
		}
		time.Sleep(pollInterval)
	}
}

// handleEvent runs on a consumer's thread, which its close joins. The handler may be the caller of
// Shutdown, so the thread waits only callbackDrainTimeout for it once that has begun.
func (r *Receiver) handleEvent(event Event) {
	r.events.mutex.Lock()
	r.events.countUnhandled(event, 1)
	isAbandoned := r.events.isAbandoned
	r.events.mutex.Unlock()
	if isAbandoned {
		return
	}
	hasReturned := make(chan bool, 1)
	go func() { hasReturned <- r.callEventHandler(event) }()
	select {
	case result := <-hasReturned:
		isAbandoned = !result && r.closing.isSet()
	case <-r.stopping.done:
		select {
		case result := <-hasReturned:
			isAbandoned = !result && r.closing.isSet()
		case <-time.After(callbackDrainTimeout):
			isAbandoned = true
		}
	}
	r.events.mutex.Lock()
	defer r.events.mutex.Unlock()
	r.events.isAbandoned = isAbandoned
}

// callEventHandler returns whether HandleEvent has returned. If not, it repeats a report later.
func (r *Receiver) callEventHandler(event Event) bool {
	r.events.handlerLock.Lock()
	defer r.events.handlerLock.Unlock()
	countUnhandled := func(change int) {
		r.events.mutex.Lock()
		defer r.events.mutex.Unlock()
		r.events.countUnhandled(event, change)
	}
	hasReturned := r.callbacks.runCallback("HandleEvent", func() {
		countUnhandled(-1)
		hasPanicked := true
		defer func() {
			if hasPanicked && event.Kind.isRollbackReport() {
				countUnhandled(1)
				time.AfterFunc(reportRetryInterval, func() { r.callEventHandler(event) })
			}
		}()
		r.eventHandler(r, event)
		hasPanicked = false
	})
	if hasReturned && event.Kind == EventOutboxBehind && !r.events.isExplicit {
		// After an error, the report comes again.
		_ = r.AcknowledgeOutboxBehind(event.PeerName)
	}
	return hasReturned
}

// AcknowledgeLostReceipts resumes a sender that waits because of EventReceiptsLost. It covers the
// reports that HandleEvent has been given.
func (r *Receiver) AcknowledgeLostReceipts(senderName string) error {
	return r.acknowledgeReports(reportKey{EventReceiptsLost, senderName}, func(name *C.char, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_acknowledge_lost_receipts_with_error(r.native, name, e)
	})
}

// AcknowledgeOutboxBehind ends the repetition of EventOutboxBehind; see ExplicitAcknowledgement.
func (r *Receiver) AcknowledgeOutboxBehind(senderName string) error {
	return r.acknowledgeReports(reportKey{EventOutboxBehind, senderName}, func(name *C.char, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_acknowledge_outbox_behind_with_error(r.native, name, e)
	})
}

func (r *Receiver) acknowledgeReports(key reportKey, acknowledge func(*C.char, *C.pullwire_error) C.pullwire_status) error {
	r.events.mutex.Lock()
	defer r.events.mutex.Unlock()
	if r.events.isAbandoned {
		return errEndpointClosed
	}
	var a arena
	name := a.copyString(key.senderName)
	return r.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		if r.events.unhandledCounts[key] != 0 {
			return C.PULLWIRE_OK
		}
		return acknowledge(name, e)
	})
}
