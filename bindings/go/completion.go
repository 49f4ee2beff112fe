package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"unsafe"
)

// Completion is the outcome of one message. Record it, and then call Acknowledge, unless it came
// through SenderOptions.HandleCompletion.
type Completion struct {
	ID       MessageID
	Tag      uint64
	Outcome  Outcome
	Priority Priority
	// These two are set for Rejected, and for an Unknown message that the receiver has refused for
	// its size or its headers.
	RejectionCode   uint32
	RejectionReason string
	// Reply is what the receiving application gave with a Delivered message.
	Reply []byte
	// ReplyDropped is true if the receipt store may have had a reply, and has dropped it.
	ReplyDropped bool
	// Cancellation says whether Cancel or an expiry has ended a NotDelivered or Unknown message.
	Cancellation Cancellation
	// ConnectionIndex equals [Connection.Index] of the connection that sent the message.
	ConnectionIndex int

	sender *Sender
	// The key in completionTable.handles.
	number uint64
}

func readCompletion(source *C.pullwire_completion) *Completion {
	return &Completion{
		ID:              readMessageID(source.id),
		Tag:             uint64(source.tag),
		Outcome:         readOutcome(source.outcome),
		Priority:        Priority(source.priority),
		RejectionCode:   uint32(source.rejection_code),
		RejectionReason: C.GoStringN(source.rejection_reason, C.int(source.rejection_reason_size)),
		Reply:           readBytes(unsafe.Pointer(source.reply), source.reply_size),
		ReplyDropped:    bool(source.reply_dropped),
		Cancellation:    Cancellation(source.cancellation),
		ConnectionIndex: int(source.connection_index),
	}
}

// Acknowledge lets the outbox forget the outcome. Until then it counts against the send buffer, and
// a directory outbox reports it again after a restart. It does nothing the second time, or after
// [Sender.Close]. After [Sender.Shutdown], the call for the last outcome waits up to 1 s for the
// outbox to store the acknowledgements.
func (c *Completion) Acknowledge() { AcknowledgeAll([]*Completion{c}) }

// AcknowledgeAll acknowledges each of completions, at less cost than single calls.
func AcknowledgeAll(completions []*Completion) {
	for len(completions) > 0 {
		sender, count := completions[0].sender, 1
		for count < len(completions) && completions[count].sender == sender {
			count++
		}
		if sender != nil {
			// After an error, a directory outbox reports the outcomes again.
			_ = sender.call(func(e *C.pullwire_error) C.pullwire_status {
				handles, handleCount := borrowSlice(sender.completions.takeHandles(completions[:count]))
				return C.pullwire_completion_acknowledge_all_with_error(handles, handleCount, e)
			})
			// The process may exit next. A further close waits for the disk.
			if sender.finished.isSet() && !sender.completions.hasHandles() {
				_ = sender.closeWithin(0, sender.closeNative)
			}
		}
		completions = completions[count:]
	}
}

// ReceiveCompletion waits for the next outcome that no Deliver call waits for. It returns ErrClosed
// once the sender has stopped and every outcome has been received or handled.
func (s *Sender) ReceiveCompletion(ctx context.Context) (*Completion, error) {
	completions, err := s.receiveCompletions(ctx, 1)
	if err != nil {
		return nil, err
	}
	return completions[0], nil
}

// ReceiveCompletions is like ReceiveCompletion, but returns all outcomes that are available.
func (s *Sender) ReceiveCompletions(ctx context.Context) ([]*Completion, error) {
	return s.receiveCompletions(ctx, math.MaxInt)
}

func (s *Sender) receiveCompletions(ctx context.Context, maxCount int) ([]*Completion, error) {
	table := &s.completions
	if err := table.readerLock.acquire(ctx); err != nil {
		return nil, err
	}
	defer table.readerLock.release()
	for {
		added, isFinished := table.added.subscribe(), s.handled.isSet()
		if completions := table.take(maxCount); len(completions) > 0 {
			return completions, nil
		}
		if isFinished {
			return nil, errEndpointClosed
		}
		select {
		case <-added:
		case <-s.handled.done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// dispatchCompletions returns the number of those that no Deliver call waits for.
func (s *Sender) dispatchCompletions(handles []*C.pullwire_completion) int {
	if len(handles) == 0 {
		return 0
	}
	completions := s.completions.add(s, handles)
	if s.completionHandler.handle == nil {
		s.completions.enqueue(completions...)
	} else {
		s.completionHandler.queue.push(true, func() { s.handleCompletions(completions) })
	}
	s.completions.added.notify()
	return len(completions)
}

type completionHandler struct {
	handle     func(*Completion) error
	queue      callbackQueue
	firstError atomic.Pointer[error]
	callCount  atomic.Uint64
}

func (s *Sender) handleCompletions(completions []*Completion) {
	for len(completions) > 0 {
		handledCount := 0
		err := <-startCallback("HandleCompletion", func() error {
			for ; handledCount < len(completions); handledCount++ {
				s.completionHandler.callCount.Add(1)
				if err := s.completionHandler.handle(completions[handledCount]); err != nil {
					return err
				}
			}
			return nil
		})
		AcknowledgeAll(completions[:handledCount])
		if err == nil {
			return
		}
		failed := completions[handledCount]
		err = fmt.Errorf("cannot record the outcome %v of the tag %d: %w", failed.Outcome, failed.Tag, err)
		s.completionHandler.firstError.CompareAndSwap(nil, &err)
		s.callbacks.writeLog(LogError, err.Error())
		s.completions.enqueue(failed)
		s.completions.added.notify()
		completions = completions[handledCount+1:]
	}
}

// waitWhileProgressing returns if the handler is idle, or if one call takes callbackDrainTimeout.
func (handler *completionHandler) waitWhileProgressing() {
	for {
		callCount := handler.callCount.Load()
		handler.queue.drain()
		if handler.callCount.Load() == callCount {
			return
		}
	}
}

// waitUntilIdle returns the first error of the handler.
func (handler *completionHandler) waitUntilIdle(ctx context.Context) error {
	if err := handler.queue.waitUntilIdle(ctx); err != nil {
		return err
	}
	if err := handler.firstError.Load(); err != nil {
		return *err
	}
	return nil
}
