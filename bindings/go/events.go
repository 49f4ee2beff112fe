package pullwire

// #include "bridge.h"
import "C"

// EventKind is the kind of an [Event].
type EventKind int

const (
	EventConnected     EventKind = C.PULLWIRE_EVENT_CONNECTED
	EventDisconnected  EventKind = C.PULLWIRE_EVENT_DISCONNECTED
	EventConnectFailed EventKind = C.PULLWIRE_EVENT_CONNECT_FAILED
	// EventFailedOver replaces EventConnected when another member of a group serves a connection.
	EventFailedOver EventKind = C.PULLWIRE_EVENT_FAILED_OVER
	// EventWritable means that a message that TrySend has refused now fits.
	EventWritable EventKind = C.PULLWIRE_EVENT_WRITABLE
	// EventStored means that the outbox has synced the messages in Ranges.
	EventStored           EventKind = C.PULLWIRE_EVENT_STORED
	EventStorageFailed    EventKind = C.PULLWIRE_EVENT_STORAGE_FAILED
	EventStorageRecovered EventKind = C.PULLWIRE_EVENT_STORAGE_RECOVERED
	// EventStorageDamaged means that the messages in Ranges cannot be sent.
	EventStorageDamaged EventKind = C.PULLWIRE_EVENT_STORAGE_DAMAGED
	// EventReceiptsLost reports that the receipt store lacks Ranges, which it had confirmed.
	EventReceiptsLost EventKind = C.PULLWIRE_EVENT_RECEIPTS_LOST
	// EventOutboxBehind reports that the outbox is older than the receipts; see SettledTags.
	EventOutboxBehind EventKind = C.PULLWIRE_EVENT_OUTBOX_BEHIND
	// EventDeliveryFailing means that the message in Ranges keeps being released.
	EventDeliveryFailing    EventKind = C.PULLWIRE_EVENT_DELIVERY_FAILING
	EventIngressRuleMissing EventKind = C.PULLWIRE_EVENT_INGRESS_RULE_MISSING
)

// String returns a name such as "receipts_lost".
func (kind EventKind) String() string {
	return C.GoString(C.pullwire_get_event_name(C.pullwire_event_kind(kind)))
}

// isReport returns whether a sender's event comes again after a restart until it is acknowledged.
func (kind EventKind) isReport() bool {
	return kind.isRollbackReport() || kind == EventStorageDamaged
}

func (kind EventKind) isRollbackReport() bool {
	return kind == EventReceiptsLost || kind == EventOutboxBehind
}

// StreamRange is the messages of one stream with the sequence numbers [Begin, End). In
// EventReceiptsLost, a zero StreamID means that any earlier message may be lost too.
type StreamRange struct {
	StreamID   StreamID
	Begin, End uint64
}

// SettledTags has the tags that were settled last in one stream.
type SettledTags struct {
	StreamID StreamID
	// ThroughTag is that of the last message that was settled together with all earlier ones.
	ThroughTag    uint64
	HasThroughTag bool
	// LaterTags are those of the messages that were settled after the first unsettled one.
	LaterTags []uint64
}

// Event is a change of an endpoint's state, or a rollback report.
type Event struct {
	Kind EventKind
	// PeerName is the connection's name at a sender, and the sender's name at a receiver.
	PeerName string
	// ReceiverName is the primary, standby or member that a sender's event concerns.
	ReceiverName string
	// Priority is the class of the messages that the event concerns.
	Priority Priority
	// Err is nil or an *Error.
	Err         error
	Ranges      []StreamRange
	SettledTags []SettledTags
}

func readEvent(source *C.pullwire_event) Event {
	event := Event{
		Kind:         EventKind(source.kind),
		PeerName:     C.GoString(source.peer_name),
		ReceiverName: C.GoString(source.receiver_name),
		Priority:     Priority(source.priority),
		Ranges:       readSlice(source.ranges, source.range_count, readStreamRange),
		SettledTags:  readSlice(source.settled_tags, source.settled_tags_count, readSettledTags),
	}
	if source.error_code != C.PULLWIRE_OK {
		event.Err = &Error{Code(source.error_code), C.GoString(source.error_message)}
	}
	return event
}

func readStreamRange(source C.pullwire_stream_range) StreamRange {
	return StreamRange{readStreamID(source.stream_id), uint64(source.begin), uint64(source.end)}
}

func readSettledTags(source C.pullwire_settled_tags) SettledTags {
	return SettledTags{
		StreamID:      readStreamID(source.stream_id),
		ThroughTag:    uint64(source.through_tag),
		HasThroughTag: bool(source.has_through_tag),
		LaterTags:     readTags(source.later_tags, source.later_tag_count),
	}
}
