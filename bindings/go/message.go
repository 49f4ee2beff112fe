package pullwire

// #include "bridge.h"
import "C"

import (
	"runtime"
	"sync"
	"time"
	"unsafe"
)

// MessageData is the content of a received message. It is in Go's memory, so it stays valid.
type MessageData struct {
	Payload []byte
	ID      MessageID
	// SenderName is the name in the sender's verified certificate.
	SenderName     string
	ConnectionName string
	Tag            uint64
	Headers        []Header
	Unordered      bool
	Priority       Priority
	// Redelivered is true if this or another receiver may have handed the message over before.
	Redelivered bool
	// DeliveryCount counts the hand-overs since this receiver took the connection, from 1.
	DeliveryCount int
	// Epoch grows each time that a receiver takes the connection.
	Epoch uint64
}

// A messageReader converts the messages of one batch, most of which have the same names.
type messageReader struct {
	senderName, connectionName nameCache
}

type nameCache struct {
	source *C.char
	name   string
}

func (cache *nameCache) read(source *C.char) string {
	if source != cache.source {
		*cache = nameCache{source, C.GoString(source)}
	}
	return cache.name
}

// readPayload never returns nil, which an SQL driver would store as NULL.
func readPayload(data unsafe.Pointer, size C.size_t) []byte { return C.GoBytes(data, C.int(size)) }

func (reader *messageReader) read(source *C.pullwire_message) MessageData {
	return MessageData{
		Payload:        readPayload(unsafe.Pointer(source.payload), source.size),
		ID:             readMessageID(source.id),
		SenderName:     reader.senderName.read(source.sender_name),
		ConnectionName: reader.connectionName.read(source.connection_name),
		Tag:            uint64(source.tag),
		Headers:        readSlice(source.headers, source.header_count, readHeader),
		Unordered:      !bool(source.ordered),
		Priority:       Priority(source.priority),
		Redelivered:    bool(source.redelivered),
		DeliveryCount:  int(source.delivery_count),
		Epoch:          uint64(source.epoch),
	}
}

// Message is a received message. Settle it once, from any goroutine, with Consume, Reject or
// Release. Until then it counts against the memory budget, and later messages can overtake it.
//
// Settling it again returns ErrInvalidArgument. Settling it after the receiver was closed returns
// ErrClosed, and the sender sends it again. The garbage collector releases an unsettled message.
type Message struct {
	MessageData
	// Only this inner value has the finalizer, so a copy of the Message stays valid.
	handle *messageHandle
}

type messageHandle struct {
	receiver *Receiver
	mutex    sync.Mutex
	// Nil once the message is settled.
	native *C.pullwire_message
}

var errSettled = &Error{ErrInvalidArgument, "the message is already settled"}

func (r *Receiver) wrapMessages(handles []*C.pullwire_message) Batch {
	var reader messageReader
	batch := make(Batch, len(handles))
	for index, native := range handles {
		handle := &messageHandle{receiver: r, native: native}
		batch[index] = &Message{reader.read(native), handle}
		runtime.SetFinalizer(handle, func(h *messageHandle) { C.pullwire_message_release(h.native) })
	}
	return batch
}

// take returns nil if the message is settled. Otherwise the caller must settle the result.
func (h *messageHandle) take() *C.pullwire_message {
	if h == nil {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	native := h.native
	if native != nil {
		h.native = nil
		runtime.SetFinalizer(h, nil)
	}
	return native
}

// settle makes call also after Close, because it frees messages, which outlive their receiver.
func (r *Receiver) settle(call nativeCall) error {
	r.closeLock.RLock()
	defer r.closeLock.RUnlock()
	r.shortCalls <- struct{}{}
	defer r.shortCalls.release()
	err := runNativeCall(call)
	if err == nil && r.isClosed {
		return errEndpointClosed
	}
	return err
}

func (m *Message) settle(call func(*C.pullwire_message, *C.pullwire_error) C.pullwire_status) error {
	native := m.handle.take()
	if native == nil {
		return errSettled
	}
	return m.handle.receiver.settle(func(e *C.pullwire_error) C.pullwire_status { return call(native, e) })
}

// Consume takes the message. The sender gets Delivered once the receipt is stored.
func (m *Message) Consume() error {
	return m.settle(func(native *C.pullwire_message, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_message_consume_with_error(native, e)
	})
}

// ConsumeWithReply is like Consume, and gives the sender's Completion a reply. If reply exceeds
// MaxReplySize, it returns an error and the message stays unsettled.
func (m *Message) ConsumeWithReply(reply []byte) error {
	if err := checkReply(reply); err != nil {
		return err
	}
	return m.settle(func(native *C.pullwire_message, e *C.pullwire_error) C.pullwire_status {
		data, size := borrowBytes(reply)
		status := C.pullwire_message_consume_with_reply_with_error(native, data, size, e)
		if status != C.PULLWIRE_OK {
			C.pullwire_message_release(native)
		}
		return status
	})
}

func checkReply(reply []byte) error {
	if len(reply) > MaxReplySize {
		return newArgumentError("reply has %d bytes; expected at most %d", len(reply), MaxReplySize)
	}
	return nil
}

// Reject refuses the message for good. The sender gets Rejected, with code and the first 256 bytes
// of reason.
func (m *Message) Reject(code uint32, reason string) error {
	return m.settle(func(native *C.pullwire_message, e *C.pullwire_error) C.pullwire_status {
		data, size := borrowBytes([]byte(reason))
		return C.pullwire_message_reject_with_error(native, C.uint32_t(code), data, size, e)
	})
}

// Release makes the message come again, before the ordered messages behind it: at once the first
// time, and then after a backoff that grows to 5 s. It does nothing for a settled message, so it
// suits a defer statement.
func (m *Message) Release() {
	// A message that cannot be released is sent again too.
	_ = m.settle(func(native *C.pullwire_message, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_message_release_with_error(native, e)
	})
}

// ReleaseAfter is like Release, with delay in place of the backoff. It does not count toward
// MaxDeliveryCount.
func (m *Message) ReleaseAfter(delay time.Duration) {
	if delay < 0 {
		delay = 0
	}
	_ = m.settle(func(native *C.pullwire_message, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_message_release_after_with_error(native, C.int64_t(delay), e)
	})
}

// IsExpired returns whether an unsettled message has expired over a second ago. Release it together
// with the ordered messages behind it.
func (m *Message) IsExpired() bool {
	if m.handle == nil {
		return false
	}
	m.handle.mutex.Lock()
	defer m.handle.mutex.Unlock()
	return bool(C.pullwire_message_is_expired(m.handle.native))
}

// Batch is a list of messages.
type Batch []*Message

// Consume consumes the unsettled messages, at less cost than single calls.
func (batch Batch) Consume() (err error) {
	handles := make([]*C.pullwire_message, 0, len(batch))
	for len(batch) > 0 {
		var receiver *Receiver
		handles = handles[:0]
		for ; len(batch) > 0; batch = batch[1:] {
			handle := batch[0].handle
			if handle != nil && receiver != nil && handle.receiver != receiver {
				break
			}
			if native := handle.take(); native != nil {
				handles, receiver = append(handles, native), handle.receiver
			}
		}
		if receiver == nil {
			break
		}
		if partError := receiver.settle(func(e *C.pullwire_error) C.pullwire_status {
			return C.pullwire_message_consume_all_with_error(&handles[0], C.size_t(len(handles)), e)
		}); err == nil {
			err = partError
		}
	}
	return err
}

// Release releases the unsettled messages. Defer it in the function that handles a batch, so that
// after an error or a panic they come again before their successors.
func (batch Batch) Release() {
	for _, message := range batch {
		message.Release()
	}
}
