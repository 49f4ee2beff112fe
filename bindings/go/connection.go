package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"runtime"
	"strings"
	"time"
)

// ReceiverAddress names a receiver and says where it is.
type ReceiverAddress struct {
	// Name is the name that the receiver's certificate must have.
	Name string
	// Addresses are each "host:port" or "[ipv6]:port".
	Addresses []string
}

// ParseReceiverAddresses parses texts of the form "NAME=ADDRESS" or "NAME=ADDRESS,ADDRESS".
func ParseReceiverAddresses(texts ...string) ([]ReceiverAddress, error) {
	receivers := make([]ReceiverAddress, len(texts))
	for index, text := range texts {
		name, addresses, _ := strings.Cut(text, "=")
		if name == "" || addresses == "" {
			return nil, newArgumentError("the receiver address is %q; expected NAME=HOST:PORT", text)
		}
		receivers[index] = ReceiverAddress{name, strings.Split(addresses, ",")}
	}
	return receivers, nil
}

func (a *arena) copyReceiverAddress(receiver ReceiverAddress) C.pullwire_receiver_address {
	result := C.pullwire_receiver_address{name: a.copyString(receiver.Name)}
	result.addresses, result.address_count = a.copyStrings(receiver.Addresses)
	return result
}

// ConnectOptions configure [Sender.Connect].
type ConnectOptions struct {
	// Name is the name that the receiver's certificate must have, and the connection's name.
	Name string
	// Addresses are each "host:port" or "[ipv6]:port".
	Addresses []string
	// Standbys share the receiver's receipt store, and take over when it fails.
	Standbys []ReceiverAddress
	// SendBuffer bounds the messages without an acknowledged outcome. The default is 16 MiB.
	SendBuffer int64
	// Diagnostic only checks that the receiver would accept the connection.
	Diagnostic bool
}

// Connection sends messages to one receiver. It ends with its Sender.
type Connection struct {
	destination
	index int
}

// Connect returns at once. The handshake runs in the background, and is retried until the sender
// is closed. Each name can be connected once.
func (s *Sender) Connect(options ConnectOptions) (connection *Connection, err error) {
	var a arena
	native := C.pullwire_connect_options{
		struct_size: C.sizeof_pullwire_connect_options,
		name:        a.copyString(options.Name),
		send_buffer: a.checkSize("SendBuffer", options.SendBuffer),
		diagnostic:  C.bool(options.Diagnostic),
	}
	native.addresses, native.address_count = a.copyStrings(options.Addresses)
	native.standbys, native.standby_count = copySlice(&a, options.Standbys, a.copyReceiverAddress)
	err = s.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		var handle *C.pullwire_connection
		status := C.pullwire_sender_connect_with_error(s.native, &native, &handle, e)
		if status == C.PULLWIRE_OK {
			connection = s.wrapConnection(handle)
		}
		return status
	})
	return connection, err
}

func (s *Sender) wrapConnection(handle *C.pullwire_connection) *Connection {
	return &Connection{destination{sender: s, connection: handle}, int(C.pullwire_connection_get_index(handle))}
}

// Index counts the sender's connections from 0.
func (c *Connection) Index() int { return c.index }

// Announce requests link credit for a message of about size bytes that will be sent after delay.
func (c *Connection) Announce(size int64, delay time.Duration) error {
	var a arena
	nativeSize := a.checkSize("size", size)
	return c.sender.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_connection_announce_with_error(c.connection, nativeSize, C.int64_t(delay), e)
	})
}

// InputBacklog is input that the application has yet to send, such as the files in a directory.
type InputBacklog struct {
	MessageCount uint64
	ByteCount    uint64
	OldestAge    time.Duration
}

// SetInputBacklog adds backlog to the connection's statistics at both ends, until the next call.
func (c *Connection) SetInputBacklog(backlog InputBacklog) error {
	return c.sender.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_connection_set_input_backlog_with_error(c.connection,
			C.uint64_t(backlog.MessageCount), C.uint64_t(backlog.ByteCount), C.int64_t(backlog.OldestAge), e)
	})
}

// RecoveredState is what a directory outbox held for a connection when the sender was opened.
type RecoveredState struct {
	// PendingTags are those of the messages without an outcome, in send order.
	PendingTags []uint64
	// LastStoredTag is the tag to continue after, in both priorities. With ArbitraryTags, it is that
	// of the latest message with PriorityNormal.
	LastStoredTag    uint64
	HasLastStoredTag bool
	// LastHighPriorityTag is the last tag that was stored with PriorityHigh.
	LastHighPriorityTag    uint64
	HasLastHighPriorityTag bool
}

// RecoveredState may read a long backlog's tags from the disk.
func (c *Connection) RecoveredState() (state RecoveredState, err error) {
	err = c.sender.callBlocking(context.Background(), func(e *C.pullwire_error) C.pullwire_status {
		// The error message is the thread's.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		source := C.pullwire_connection_get_recovered_state(c.connection)
		if source == nil {
			return C.pullwire_copy_error(C.PULLWIRE_STORAGE, e)
		}
		state = RecoveredState{
			PendingTags:            readTags(source.pending_tags, source.pending_tag_count),
			LastStoredTag:          uint64(source.last_stored_tag),
			HasLastStoredTag:       bool(source.has_last_stored_tag),
			LastHighPriorityTag:    uint64(source.last_high_priority_tag),
			HasLastHighPriorityTag: bool(source.has_last_high_priority_tag),
		}
		return C.PULLWIRE_OK
	})
	return state, err
}
