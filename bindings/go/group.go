package pullwire

// #include "bridge.h"
import "C"

// GroupOptions configure [Sender.ConnectGroup].
type GroupOptions struct {
	// Name is the group's name in the outbox and in the receipt store.
	Name string
	// Members are 1 to 64 receivers that share a receipt store. With lanes they are the seeds, from
	// which the sender gets the member list.
	Members []ReceiverAddress
	// LaneCount from 1 to 32 enables lanes: connections that move between the members. Use 8, or 32
	// above 20 MB/s. With 0, the group has one connection for each of Members.
	LaneCount int
	// SendBuffer applies to each connection; see ConnectOptions.
	SendBuffer int64
}

// Group sends messages to several receivers as to one. It ends with its Sender.
type Group struct {
	destination
	connections            []*Connection
	lastStoredTag          uint64
	hasLastStoredTag       bool
	lastHighPriorityTag    uint64
	hasLastHighPriorityTag bool
}

// ConnectGroup returns at once, like Connect. The sender needs an OutboxDirectory or an OutboxName.
func (s *Sender) ConnectGroup(options GroupOptions) (group *Group, err error) {
	var a arena
	native := C.pullwire_group_options{
		struct_size: C.sizeof_pullwire_group_options,
		name:        a.copyString(options.Name),
		send_buffer: a.checkSize("SendBuffer", options.SendBuffer),
		lane_count:  C.uint64_t(a.checkCount("LaneCount", options.LaneCount)),
	}
	native.members, native.member_count = copySlice(&a, options.Members, a.copyReceiverAddress)
	err = s.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		var handle *C.pullwire_group
		status := C.pullwire_sender_connect_group_with_error(s.native, &native, &handle, e)
		if status == C.PULLWIRE_OK {
			group = s.wrapGroup(handle)
		}
		return status
	})
	return group, err
}

func (s *Sender) wrapGroup(handle *C.pullwire_group) *Group {
	group := &Group{destination: destination{sender: s, group: handle}}
	var tag C.uint64_t
	group.hasLastStoredTag = bool(C.pullwire_group_get_last_stored_tag(handle, &tag))
	group.lastStoredTag = uint64(tag)
	var highPriorityTag C.uint64_t
	group.hasLastHighPriorityTag = bool(C.pullwire_group_get_last_high_priority_tag(handle, &highPriorityTag))
	group.lastHighPriorityTag = uint64(highPriorityTag)
	for {
		connection := C.pullwire_group_get_connection(handle, C.size_t(len(group.connections)))
		if connection == nil {
			return group
		}
		group.connections = append(group.connections, s.wrapConnection(connection))
	}
}

// LastStoredTag returns the [RecoveredState.LastStoredTag] that the outbox had for the whole group
// when the sender was opened, or 0 and false. Continue after it.
func (g *Group) LastStoredTag() (tag uint64, exists bool) {
	return g.lastStoredTag, g.hasLastStoredTag
}

// LastHighPriorityTag is like LastStoredTag, for the messages with PriorityHigh.
func (g *Group) LastHighPriorityTag() (tag uint64, exists bool) {
	return g.lastHighPriorityTag, g.hasLastHighPriorityTag
}

// Connections returns the lanes or the members' connections in order, and then the former
// connections for which the outbox still holds messages or outcomes.
func (g *Group) Connections() []*Connection {
	return append([]*Connection(nil), g.connections...)
}

// ConnectionForKey returns the connection that takes the messages with key.
func (g *Group) ConnectionForKey(key uint64) (*Connection, error) {
	index, err := g.findConnectionIndex(key)
	if err != nil {
		return nil, err
	}
	return g.connections[index], nil
}
