package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// SendOptions describe one message.
type SendOptions struct {
	// Tag is the application's own number for the message. Its completion and its receipt have it.
	Tag uint64
	// Key chooses a group's connection. The messages of one key keep their order; 0 is a key too.
	// A Connection ignores it.
	Key uint64
	// Unordered lets the message overtake others, and be overtaken. In a group, an unordered
	// message with Key 0 takes the connection with the fewest pending messages.
	Unordered bool
	Priority  Priority
	// ExpiresAt is when the message is cancelled, as by [Sender.Cancel]. The zero time is never.
	ExpiresAt time.Time
	Headers   []Header
}

// A destination has the sending methods of a Connection and a Group.
type destination struct {
	sender *Sender
	// One of these two is nil.
	connection *C.pullwire_connection
	group      *C.pullwire_group

	// The calls that found no space.
	waiterCount atomic.Int64
	// A semaphore for each waitQueueKey, whose holder is the next to get space.
	waitQueues sync.Map
}

// Messages with the same waitQueueKey compete for the same space.
type waitQueueKey struct {
	priority Priority
	// -1 unless the message has a key in a group, and the normal priority.
	connectionIndex int
}

// TrySend copies payload into the outbox, and never waits. It returns ErrWouldBlock if there is no
// space; EventWritable then follows. With a directory outbox, the message survives a crash once
// EventStored has covered it.
func (d *destination) TrySend(payload []byte, options SendOptions) (MessageID, error) {
	var a arena
	arguments := &struct {
		options C.pullwire_send_options
		id      C.pullwire_message_id
	}{options: C.pullwire_send_options{
		struct_size: C.sizeof_pullwire_send_options,
		tag:         C.uint64_t(options.Tag),
		unordered:   C.bool(options.Unordered),
		has_key:     C.bool(d.hasKey(&options)),
		key:         C.uint64_t(options.Key),
		priority:    C.uint64_t(options.Priority),
		expires_at:  convertExpiry(options.ExpiresAt),
	}}
	arguments.options.headers, arguments.options.header_count = copySlice(&a, options.Headers, a.copyHeader)
	err := d.sender.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		data, size := borrowBytes(payload)
		return C.bridge_try_send(d.connection, d.group, data, size, &arguments.options, &arguments.id, e)
	})
	return readMessageID(arguments.id), err
}

func (d *destination) hasKey(options *SendOptions) bool {
	return d.group != nil && (!options.Unordered || options.Key != 0)
}

func convertExpiry(expiresAt time.Time) C.int64_t {
	switch {
	case expiresAt.IsZero() || expiresAt.After(time.Unix(0, math.MaxInt64)):
		return 0
	case expiresAt.Before(time.Unix(0, 1)):
		return 1
	}
	return C.int64_t(expiresAt.UnixNano())
}

// Send copies payload into the outbox. It waits for space and, with a directory outbox, until the
// message is synced. The outcome comes from [Sender.ReceiveCompletions].
//
// An error means that the message is not sent, unless it is an [AcceptedError]. If ctx ends during
// the sync, a disk that works gets 250 ms more, and the call succeeds.
func (d *destination) Send(ctx context.Context, payload []byte, options SendOptions) (MessageID, error) {
	id, err := d.waitUntilAccepted(ctx, &options, func() (MessageID, error) {
		return d.TrySend(payload, options)
	})
	if err == nil && d.sender.isDurable {
		err = d.sender.waitUntilStored(ctx, id)
	}
	return id, err
}

// Deliver sends a message and returns its outcome, which the caller must acknowledge.
//
// If ctx ends or the sender stops after the message was accepted, the error is an [AcceptedError]
// and the message is still sent.
func (d *destination) Deliver(ctx context.Context, payload []byte, options SendOptions) (*Completion, error) {
	table := &d.sender.completions
	var result <-chan *Completion
	id, err := d.waitUntilAccepted(ctx, &options, func() (MessageID, error) {
		table.subscriptionLock.RLock()
		defer table.subscriptionLock.RUnlock()
		id, err := d.TrySend(payload, options)
		if err == nil {
			result = table.subscribe(id)
		}
		return id, err
	})
	if err != nil {
		return nil, err
	}
	select {
	case completion := <-result:
		return completion, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-d.sender.finished.done:
		err = errEndpointClosed
	}
	if table.unsubscribe(id) {
		return nil, &AcceptedError{id, err}
	}
	return <-result, nil
}

// waitUntilAccepted repeats trySend while it finds no space. Calls get space in the order of their
// arrival or of their reserved tags, so that small messages cannot starve a large one.
func (d *destination) waitUntilAccepted(ctx context.Context, options *SendOptions, trySend func() (MessageID, error)) (MessageID, error) {
	if err := ctx.Err(); err != nil {
		return MessageID{}, err
	}
	isReserved := d.sender.isDurable && d.reserveTag(options.Tag)
	if isReserved {
		defer d.releaseTag(options.Tag)
	}
	if d.waiterCount.Load() == 0 {
		if id, err := trySend(); !errors.Is(err, ErrWouldBlock) {
			return id, err
		}
	}
	d.waiterCount.Add(1)
	defer d.waiterCount.Add(-1)
	if !isReserved {
		queue := d.findWaitQueue(options)
		if err := queue.acquire(ctx); err != nil {
			return MessageID{}, err
		}
		defer queue.release()
	}
	for {
		writable := d.sender.writable.subscribe()
		if id, err := trySend(); !errors.Is(err, ErrWouldBlock) {
			return id, err
		}
		select {
		case <-writable:
		case <-d.sender.stopping.done:
			return MessageID{}, errEndpointClosed
		case <-ctx.Done():
			return MessageID{}, ctx.Err()
		}
	}
}

// reserveTag returns whether higher tags now wait for tag. It is false once the sender is closed.
func (d *destination) reserveTag(tag uint64) (isReserved bool) {
	_ = d.sender.call(func(*C.pullwire_error) C.pullwire_status {
		isReserved = bool(C.pullwire_connection_reserve_tag(d.getFirstConnection(), C.uint64_t(tag)))
		return C.PULLWIRE_OK
	})
	return isReserved
}

func (d *destination) releaseTag(tag uint64) {
	_ = d.sender.call(func(*C.pullwire_error) C.pullwire_status {
		C.pullwire_connection_release_tag(d.getFirstConnection(), C.uint64_t(tag))
		return C.PULLWIRE_OK
	})
}

func (d *destination) getFirstConnection() *C.pullwire_connection {
	if d.group != nil {
		return C.pullwire_group_get_connection(d.group, 0)
	}
	return d.connection
}

func (d *destination) findWaitQueue(options *SendOptions) semaphore {
	key := waitQueueKey{options.Priority, -1}
	if d.hasKey(options) && options.Priority == PriorityNormal {
		// After an error, the send fails too.
		key.connectionIndex, _ = d.findConnectionIndex(options.Key)
	}
	queue, exists := d.waitQueues.Load(key)
	if !exists {
		queue, _ = d.waitQueues.LoadOrStore(key, make(semaphore, 1))
	}
	return queue.(semaphore)
}

func (d *destination) findConnectionIndex(key uint64) (index int, err error) {
	err = d.sender.call(func(*C.pullwire_error) C.pullwire_status {
		index = int(C.pullwire_group_get_member_index(d.group, C.uint64_t(key)))
		return C.PULLWIRE_OK
	})
	return index, err
}

// Flush waits until every message that was accepted before the call has an outcome.
func (d *destination) Flush(ctx context.Context) error {
	return d.sender.flush(ctx, func(flush **C.pullwire_flush, e *C.pullwire_error) C.pullwire_status {
		if d.group != nil {
			return C.pullwire_group_begin_flush_with_error(d.group, flush, e)
		}
		return C.pullwire_connection_begin_flush_with_error(d.connection, flush, e)
	})
}
