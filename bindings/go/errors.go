package pullwire

// #include "bridge.h"
import "C"

import (
	"fmt"
	"sync"
)

// Code is the kind of an [Error]. Test for one with errors.Is(err, ErrClosed).
type Code int

// The codes of the library's errors.
const (
	ErrInvalidArgument  Code = C.PULLWIRE_INVALID_ARGUMENT
	ErrWouldBlock       Code = C.PULLWIRE_WOULD_BLOCK
	ErrMessageTooLarge  Code = C.PULLWIRE_MESSAGE_TOO_LARGE
	ErrTimeout          Code = C.PULLWIRE_TIMEOUT
	ErrClosed           Code = C.PULLWIRE_CLOSED
	ErrNetwork          Code = C.PULLWIRE_NETWORK
	ErrStorage          Code = C.PULLWIRE_STORAGE
	ErrCorruptStorage   Code = C.PULLWIRE_CORRUPT_STORAGE
	ErrStorageLocked    Code = C.PULLWIRE_STORAGE_LOCKED
	ErrAuthentication   Code = C.PULLWIRE_AUTHENTICATION
	ErrUnauthorized     Code = C.PULLWIRE_UNAUTHORIZED
	ErrVersionMismatch  Code = C.PULLWIRE_VERSION_MISMATCH
	ErrLimitExceeded    Code = C.PULLWIRE_LIMIT_EXCEEDED
	ErrSuperseded       Code = C.PULLWIRE_SUPERSEDED
	ErrFenced           Code = C.PULLWIRE_FENCED
	ErrStoreMismatch    Code = C.PULLWIRE_STORE_MISMATCH
	ErrProtocol         Code = C.PULLWIRE_PROTOCOL
	ErrStoreUnavailable Code = C.PULLWIRE_STORE_UNAVAILABLE
	ErrOutOfMemory      Code = C.PULLWIRE_OUT_OF_MEMORY
	ErrInternal         Code = C.PULLWIRE_INTERNAL
)

// Error returns the code's name, such as "would_block".
func (code Code) Error() string {
	return C.GoString(C.pullwire_get_status_name(C.pullwire_status(code)))
}

// Error is an error of the library. It wraps its Code.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("pullwire: %v: %s", e.Code, e.Message) }
func (e *Error) Unwrap() error { return e.Code }

// AcceptedError ends a Send or a Deliver whose message the sender has already accepted, so the
// message must not be sent again. Its outcome comes from [Sender.ReceiveCompletions], with a
// directory outbox possibly after a restart. After any other error, nothing was sent.
type AcceptedError struct {
	ID MessageID
	// Err is the error of the context, or one with the code ErrClosed.
	Err error
}

func (e *AcceptedError) Error() string {
	return fmt.Sprintf("%v, after the sender had accepted the message %v", e.Err, e.ID)
}
func (e *AcceptedError) Unwrap() error { return e.Err }

var errEndpointClosed = &Error{ErrClosed, "the endpoint is closed"}

func newArgumentError(format string, arguments ...any) error {
	return &Error{ErrInvalidArgument, fmt.Sprintf(format, arguments...)}
}

// A nativeCall is a call of the C ABI that writes its error message to the argument.
type nativeCall func(*C.pullwire_error) C.pullwire_status

var nativeErrorPool = sync.Pool{New: func() any { return new(C.pullwire_error) }}

func runNativeCall(call nativeCall) error {
	nativeError := nativeErrorPool.Get().(*C.pullwire_error)
	defer nativeErrorPool.Put(nativeError)
	if status := call(nativeError); status != C.PULLWIRE_OK {
		return &Error{Code(status), C.GoString(&nativeError.message[0])}
	}
	return nil
}
