package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"sync"
)

// senderEvents passes a sender's events to HandleEvent. The native acknowledgement covers every
// report that was polled, so it is made only when the application has acknowledged all of them.
type senderEvents struct {
	handler    func(*Sender, Event)
	isExplicit bool
	queue      callbackQueue

	mutex sync.Mutex
	// These three count reports.
	polledCount, startedCount, acknowledgedCount int
}

// takeEvents returns the number of events.
func (s *Sender) takeEvents() int {
	s.events.mutex.Lock()
	defer s.events.mutex.Unlock()
	events := collectValues(readEvent, func(target C.uintptr_t) {
		C.bridge_poll_sender_events(s.native, target)
	})
	for _, event := range events {
		switch {
		case event.Kind == EventStored:
			s.storedState.add(event.Ranges)
		case event.Kind == EventWritable:
			s.writable.notify()
		case event.Kind.isReport():
			s.events.polledCount++
		}
		if event := event; s.events.handler != nil {
			s.events.queue.push(event.Kind.isReport(), func() { s.handleEvent(event) })
		}
	}
	return len(events)
}

func (s *Sender) handleEvent(event Event) {
	countStarted := func(change int) {
		if event.Kind.isReport() {
			s.events.mutex.Lock()
			defer s.events.mutex.Unlock()
			s.events.startedCount += change
		}
	}
	countStarted(1)
	if !s.callbacks.runCallback("HandleEvent", func() { s.events.handler(s, event) }) {
		// No later acknowledgement covers this report, so it comes again after a restart.
		countStarted(-1)
	} else if event.Kind.isReport() && !s.events.isExplicit {
		// After an error, the report comes again.
		_ = s.countAcknowledgement(func(count int) int { return count + 1 })
	}
}

// AcknowledgeReports acknowledges the reports that HandleEvent has been given. It is for
// SenderOptions.ExplicitAcknowledgement, and does nothing without that.
func (s *Sender) AcknowledgeReports() error {
	if !s.events.isExplicit {
		return nil
	}
	return s.countAcknowledgement(func(int) int { return s.events.startedCount })
}

func (s *Sender) countAcknowledgement(updateCount func(int) int) error {
	s.events.mutex.Lock()
	defer s.events.mutex.Unlock()
	s.events.acknowledgedCount = updateCount(s.events.acknowledgedCount)
	if s.events.acknowledgedCount != s.events.polledCount {
		return nil
	}
	return s.callUnlimited(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_acknowledge_reports_with_error(s.native, e)
	})
}

// storedState tells the calls of Send which messages a directory outbox has synced.
type storedState struct {
	mutex   sync.Mutex
	ends    map[StreamID]uint64
	waiters map[MessageID]chan struct{}
}

func (state *storedState) initialize() {
	state.ends = map[StreamID]uint64{}
	state.waiters = map[MessageID]chan struct{}{}
}

func (state *storedState) add(ranges []StreamRange) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	for _, stored := range ranges {
		if stored.End > state.ends[stored.StreamID] {
			state.ends[stored.StreamID] = stored.End
		}
	}
	for id, waiter := range state.waiters {
		if id.Sequence < state.ends[id.StreamID] {
			close(waiter)
			delete(state.waiters, id)
		}
	}
}

// subscribe returns a channel that is closed once the message is stored.
func (state *storedState) subscribe(id MessageID) <-chan struct{} {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	waiter := make(chan struct{})
	if id.Sequence < state.ends[id.StreamID] {
		close(waiter)
	} else {
		state.waiters[id] = waiter
	}
	return waiter
}

func (state *storedState) unsubscribe(id MessageID) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	delete(state.waiters, id)
}

// waitUntilStored aborts the message if ctx ends and the disk does not store it promptly.
func (s *Sender) waitUntilStored(ctx context.Context, id MessageID) error {
	stored := s.storedState.subscribe(id)
	select {
	case <-stored:
		return nil
	case <-s.finished.done:
	case <-ctx.Done():
		select {
		case <-stored:
		case <-s.finished.done:
		case s.blockingCalls <- struct{}{}:
			err := s.callUnlimited(func(e *C.pullwire_error) C.pullwire_status {
				return C.pullwire_sender_abort_unstored_message_with_error(s.native, convertMessageID(id), e)
			})
			s.blockingCalls.release()
			if err == nil {
				return nil
			}
			if errors.Is(err, ErrTimeout) {
				s.storedState.unsubscribe(id)
				return ctx.Err()
			}
		}
	}
	select {
	case <-stored:
		return nil
	default:
		return &AcceptedError{id, errEndpointClosed}
	}
}
