package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"unsafe"
)

// OutboxEntry is a message in a directory outbox, or its unacknowledged outcome.
type OutboxEntry struct {
	ID MessageID
	// HasTag is false if damage has destroyed the tag.
	Tag       uint64
	HasTag    bool
	Unordered bool
	// Pending is true while the message has no outcome.
	Pending bool
	// HasPayload is false unless the message is pending, undamaged and not cancelled.
	Payload    []byte
	HasPayload bool
	Headers    []Header
	// Outcome is Unknown for a pending message, which a copy of the outbox may have sent.
	Outcome         Outcome
	RejectionCode   uint32
	RejectionReason string
	Reply           []byte
	Cancellation    Cancellation
}

// RecoveredNames returns the names of the connections for which the outbox held messages or
// outcomes when the sender was opened.
func (s *Sender) RecoveredNames() (names []string, err error) {
	err = s.useHandle(func() error {
		names = readStringList(func(index C.size_t) *C.char {
			return C.pullwire_sender_get_recovered_name(s.native, index)
		})
		return nil
	})
	return names, err
}

// ReadOutbox returns the next few MiB of the entries of the connection name, from firstSequence
// on. At the end it returns none.
func (s *Sender) ReadOutbox(ctx context.Context, name string, firstSequence uint64) (entries []OutboxEntry, err error) {
	var a arena
	defer a.free()
	nativeName := a.copyString(name)
	if a.err != nil {
		return nil, a.err
	}
	entries = collectValues(readOutboxEntry, func(target C.uintptr_t) {
		err = s.callBlocking(ctx, func(e *C.pullwire_error) C.pullwire_status {
			return C.bridge_read_outbox(s.native, nativeName, C.uint64_t(firstSequence), target, e)
		})
	})
	return entries, err
}

func readOutboxEntry(source *C.pullwire_outbox_entry) OutboxEntry {
	return OutboxEntry{
		ID:              readMessageID(source.id),
		Tag:             uint64(source.tag),
		HasTag:          bool(source.has_tag),
		Unordered:       bool(source.unordered),
		Pending:         bool(source.pending),
		Payload:         readPayload(source.payload, source.size),
		HasPayload:      bool(source.has_payload),
		Headers:         readSlice(source.headers, source.header_count, readHeader),
		Outcome:         readOutcome(source.outcome),
		RejectionCode:   uint32(source.rejection_code),
		RejectionReason: C.GoStringN(source.rejection_reason, C.int(source.rejection_reason_size)),
		Reply:           readBytes(unsafe.Pointer(source.reply), source.reply_size),
		Cancellation:    Cancellation(source.cancellation),
	}
}

// RemoveFromOutbox deletes the entries below endSequence of the connection name, which must not be
// connected, and returns once that is synced. No completion follows for them.
func (s *Sender) RemoveFromOutbox(ctx context.Context, name string, endSequence uint64) error {
	var a arena
	defer a.free()
	nativeName := a.copyString(name)
	if a.err != nil {
		return a.err
	}
	return s.repeatUntilDone(ctx, func(timeout C.int64_t, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_sender_remove_from_outbox_with_error(s.native, nativeName, C.uint64_t(endSequence), timeout, e)
	})
}
