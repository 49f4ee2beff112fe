package pullwire

// #include "bridge.h"
import "C"

import (
	"encoding/hex"
	"fmt"
	"math"
	"time"
	"unsafe"
)

// StreamID identifies one sequence of a sender's messages.
type StreamID [16]byte

func (id StreamID) String() string { return hex.EncodeToString(id[:]) }

// MessageID identifies a message among those of one sender name, across restarts.
type MessageID struct {
	StreamID StreamID
	Sequence uint64
}

func (id MessageID) String() string { return fmt.Sprintf("%v:%d", id.StreamID, id.Sequence) }

// Outcome is what became of a message.
type Outcome int

const (
	// Unknown means that the receiving application may or may not have taken the message.
	Unknown Outcome = iota
	// Delivered means that the receiving application took the message.
	Delivered
	// Rejected means that the receiving application refused the message for good.
	Rejected
	// NotDelivered means that the message took no effect and never will. It is safe to resubmit.
	NotDelivered
)

// The zero Outcome must not be Delivered, so the values differ from those of C.
var nativeOutcomes = [...]C.pullwire_outcome{
	Unknown:      C.PULLWIRE_OUTCOME_UNKNOWN,
	Delivered:    C.PULLWIRE_OUTCOME_DELIVERED,
	Rejected:     C.PULLWIRE_OUTCOME_REJECTED,
	NotDelivered: C.PULLWIRE_OUTCOME_NOT_DELIVERED,
}

// String returns "delivered", "rejected", "not_delivered" or "unknown".
func (outcome Outcome) String() string {
	if outcome < 0 || int(outcome) >= len(nativeOutcomes) {
		return "invalid"
	}
	return C.GoString(C.pullwire_get_outcome_name(nativeOutcomes[outcome]))
}

func readOutcome(source C.pullwire_outcome) Outcome {
	for outcome, native := range nativeOutcomes {
		if native == source {
			return Outcome(outcome)
		}
	}
	return Unknown
}

// Cancellation is why a sender has stopped sending a message.
type Cancellation int

const (
	CancellationNone      Cancellation = C.PULLWIRE_CANCELLATION_NONE
	CancellationRequested Cancellation = C.PULLWIRE_CANCELLATION_REQUESTED
	CancellationExpired   Cancellation = C.PULLWIRE_CANCELLATION_EXPIRED
)

// Priority is the class of a message. Each class has its own order, streams and send buffer.
type Priority int

const (
	PriorityNormal Priority = C.PULLWIRE_PRIORITY_NORMAL
	// PriorityHigh goes ahead of PriorityNormal at both ends.
	PriorityHigh Priority = C.PULLWIRE_PRIORITY_HIGH
)

// The rejection codes that a receiver gives by itself.
const (
	RejectedTooLarge          uint32 = C.PULLWIRE_REJECTED_TOO_LARGE
	RejectedTooManyDeliveries uint32 = C.PULLWIRE_REJECTED_TOO_MANY_DELIVERIES
	RejectedUnknownHeader     uint32 = C.PULLWIRE_REJECTED_UNKNOWN_HEADER
	RejectedMalformed         uint32 = C.PULLWIRE_REJECTED_MALFORMED
)

// MaxReplySize is the largest size of a reply.
const MaxReplySize = C.PULLWIRE_MAX_REPLY_SIZE

// Header travels with a message. A message has up to 16, with up to 1,024 bytes in all.
type Header struct {
	// Name has 1 to 64 of a-z, 0-9 and '-'.
	Name string
	// Value is printable ASCII.
	Value string
	// MustUnderstand makes a receiver reject the message unless Name is among its KnownHeaders.
	MustUnderstand bool
}

func readHeader(source C.pullwire_header) Header {
	return Header{C.GoString(source.name), C.GoString(source.value), bool(source.must_understand)}
}

func (a *arena) copyHeader(header Header) C.pullwire_header {
	return C.pullwire_header{
		name:            a.copyString(header.Name),
		value:           a.copyString(header.Value),
		must_understand: C.bool(header.MustUnderstand),
	}
}

func readStreamID(source C.pullwire_id) StreamID {
	return *(*StreamID)(unsafe.Pointer(&source))
}

func readMessageID(source C.pullwire_message_id) MessageID {
	return MessageID{readStreamID(source.stream_id), uint64(source.sequence)}
}

func convertMessageID(id MessageID) *C.pullwire_message_id {
	return &C.pullwire_message_id{
		stream_id: *(*C.pullwire_id)(unsafe.Pointer(&id.StreamID)),
		sequence:  C.uint64_t(id.Sequence),
	}
}

// readTime returns the zero time for the values by which the C ABI states none.
func readTime(nanoseconds C.int64_t) time.Time {
	if nanoseconds == 0 || nanoseconds == math.MinInt64 || nanoseconds == math.MaxInt64 {
		return time.Time{}
	}
	return time.Unix(0, int64(nanoseconds))
}
