package pullwire

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
	"time"
)

// Store is the operator's view of a receipt store in PostgreSQL: the members of its groups, and its
// gateways. It may be used while receivers run. A change whose context ends may still take effect.
type Store struct {
	*endpoint
	native *C.pullwire_receipt_store
}

// OpenStore creates or migrates the store's tables in db. It takes up to 6 connections from the pool
// for itself, and needs 2.
func OpenStore(db *sql.DB) (*Store, error) {
	if db == nil {
		return nil, newArgumentError("db must not be nil")
	}
	var native *C.pullwire_receipt_store
	if err := runNativeCall(func(e *C.pullwire_error) C.pullwire_status {
		return C.bridge_open_store(C.bridge_driver{target: registerTarget(db)}, &native, e)
	}); err != nil {
		return nil, err
	}
	return &Store{newEndpoint(), native}, nil
}

// Close waits for the running statements. Further calls do nothing.
func (s *Store) Close() error {
	s.closeOnce.Do(func() { s.freeHandle(func() { C.pullwire_receipt_store_free(s.native) }) })
	return nil
}

// runStoreCall frees arguments after the call, which continues in the background if ctx ends.
func runStoreCall[T any](ctx context.Context, s *Store, arguments *arena, call func(*T, *C.pullwire_error) C.pullwire_status) (T, error) {
	var value, zero T
	result := make(chan error, 1)
	go func() {
		defer arguments.free()
		if arguments.err != nil {
			result <- arguments.err
			return
		}
		result <- s.callBlocking(ctx, func(e *C.pullwire_error) C.pullwire_status { return call(&value, e) })
	}()
	select {
	case err := <-result:
		return value, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (s *Store) change(ctx context.Context, arguments *arena, call nativeCall) error {
	_, err := runStoreCall(ctx, s, arguments, func(_ *struct{}, e *C.pullwire_error) C.pullwire_status { return call(e) })
	return err
}

// Member is a receiver in the member list of a group.
type Member struct {
	// GroupName is the senders' GroupOptions.Name.
	GroupName string
	// Name is the name that the receiver's certificate must have.
	Name string
	// Addresses are where the senders reach it.
	Addresses []string
	// Weight is its share of the lanes, up to 1000. With 0 it is draining.
	Weight int
}

// MemberStatus is a listed member, and what it has last reported. A draining member can be stopped
// once its ConnectionCount is 0.
type MemberStatus struct {
	Member
	ConnectionCount uint64
	// ReportTime is zero if the member has never reported.
	ReportTime time.Time
}

// ListMembers returns the members of all groups, ascending by group name and name.
func (s *Store) ListMembers(ctx context.Context) ([]MemberStatus, error) {
	return runStoreCall(ctx, s, new(arena), func(members *[]MemberStatus, e *C.pullwire_error) (status C.pullwire_status) {
		*members = collectValues(readMemberStatus, func(target C.uintptr_t) {
			status = C.bridge_list_members(s.native, target, e)
		})
		return status
	})
}

func readMemberStatus(source *C.pullwire_member_status) MemberStatus {
	addresses := readSlice(source.addresses, source.address_count, func(text *C.char) string { return C.GoString(text) })
	return MemberStatus{
		Member:          Member{C.GoString(source.group_name), C.GoString(source.name), addresses, int(source.weight)},
		ConnectionCount: uint64(source.connection_count),
		ReportTime:      readTime(source.report_time),
	}
}

// AddMember lists a member, or sets the weight and the addresses of a listed one. Without
// addresses, a listed member keeps its own.
func (s *Store) AddMember(ctx context.Context, member Member) error {
	a := new(arena)
	group, name, weight := a.copyString(member.GroupName), a.copyString(member.Name), a.checkCount("Weight", member.Weight)
	addresses, addressCount := a.copyStrings(member.Addresses)
	return s.change(ctx, a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_add_group_member_with_error(s.native, group, name, addresses, addressCount, weight, e)
	})
}

// DrainMember sets a member's weight to 0, so that its lanes move to the other members.
func (s *Store) DrainMember(ctx context.Context, groupName, memberName string) error {
	a := new(arena)
	group, name := a.copyString(groupName), a.copyString(memberName)
	return s.change(ctx, a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_drain_group_member_with_error(s.native, group, name, e)
	})
}

// RemoveMember removes a member. If it has MemberOptions, it joins again at its next start.
func (s *Store) RemoveMember(ctx context.Context, groupName, memberName string) error {
	a := new(arena)
	group, name := a.copyString(groupName), a.copyString(memberName)
	return s.change(ctx, a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_remove_group_member_with_error(s.native, group, name, e)
	})
}

// GatewayStatus is the latest report of one outbox of a sender. Only SenderName is verified.
type GatewayStatus struct {
	SenderName string
	// OutboxName starts with '@' if the application gave the outbox no name.
	OutboxName string
	// ReceiverName is that of the receiver that stored the report.
	ReceiverName string
	Version      string
	Online       bool
	// Lag is how far behind the gateway is, or may be if it is offline.
	Lag              time.Duration
	PendingMessages  uint64
	PendingBytes     uint64
	LastStoredTag    uint64
	HasLastStoredTag bool
	LastContactTime  time.Time
	// These two are zero if there is none.
	OldestAcceptanceTime  time.Time
	CertificateExpiryTime time.Time
}

// ListGateways returns every outbox that has reported, descending by Lag.
func (s *Store) ListGateways(ctx context.Context) ([]GatewayStatus, error) {
	return runStoreCall(ctx, s, new(arena), func(gateways *[]GatewayStatus, e *C.pullwire_error) (status C.pullwire_status) {
		*gateways = collectValues(readGatewayStatus, func(target C.uintptr_t) {
			status = C.bridge_list_gateways(s.native, target, e)
		})
		return status
	})
}

func readGatewayStatus(source *C.pullwire_gateway_status) GatewayStatus {
	return GatewayStatus{
		SenderName:            C.GoString(source.sender_name),
		OutboxName:            C.GoString(source.outbox_name),
		ReceiverName:          C.GoString(source.receiver_name),
		Version:               C.GoString(source.version),
		Online:                bool(source.online),
		Lag:                   time.Duration(source.lag),
		PendingMessages:       uint64(source.pending_messages),
		PendingBytes:          uint64(source.pending_bytes),
		LastStoredTag:         uint64(source.last_stored_tag),
		HasLastStoredTag:      bool(source.has_last_stored_tag),
		LastContactTime:       readTime(source.last_contact_time),
		OldestAcceptanceTime:  readTime(source.oldest_acceptance_time),
		CertificateExpiryTime: readTime(source.certificate_expiry_time),
	}
}

// ForgetGateway deletes the report of one outbox of a sender, or with an empty outboxName of all,
// and returns their number. It keeps the receipts.
func (s *Store) ForgetGateway(ctx context.Context, senderName, outboxName string) (int, error) {
	a := new(arena)
	sender, outbox := a.copyString(senderName), a.copyOptionalString(outboxName)
	count, err := runStoreCall(ctx, s, a, func(count *C.uint64_t, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_forget_gateway_with_error(s.native, sender, outbox, count, e)
	})
	return int(count), err
}
