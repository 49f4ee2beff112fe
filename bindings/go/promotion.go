package pullwire

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
)

// PromotionMode says what happens to the delivered messages that a promoted store lacks.
type PromotionMode int

const (
	// PromotionReplay follows a failover. The senders send again what they have retained.
	PromotionReplay PromotionMode = C.PULLWIRE_PROMOTION_REPLAY
	// PromotionDiscard follows a deliberate restore. The senders delete what they retain.
	PromotionDiscard PromotionMode = C.PULLWIRE_PROMOTION_DISCARD
)

// PromoteStore declares that the receipt store in db replaces all its earlier states and copies,
// as `pullwire store promote` does. Receivers may be running, and it can be repeated.
func PromoteStore(db *sql.DB, mode PromotionMode) error {
	if db == nil {
		return newArgumentError("db must not be nil")
	}
	return runNativeCall(func(e *C.pullwire_error) C.pullwire_status {
		return C.bridge_promote_store(C.bridge_driver{target: registerTarget(db)}, C.pullwire_promotion_mode(mode), e)
	})
}

// ReadGeneration returns the number of the store's latest promotion, or 0 if it had none.
func (s *Store) ReadGeneration(ctx context.Context) (uint64, error) {
	generation, err := runStoreCall(ctx, s, new(arena), func(generation *C.uint64_t, e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_read_store_generation_with_error(s.native, generation, e)
	})
	return uint64(generation), err
}

// LostMessages are messages that a promoted store lacks, and that their sender has not sent again.
type LostMessages struct {
	// ID is opaque text for [Store.AcknowledgeLosses].
	ID             string
	SenderName     string
	OutboxName     string
	ConnectionName string
	// A zero StreamID stands for the connection's earlier streams, which may be affected too.
	Range StreamRange
	// PreviousTag is that of the connection's last message before Range that the store has.
	PreviousTag    uint64
	HasPreviousTag bool
	// No message of Range has a higher tag than MaxTag.
	MaxTag    uint64
	HasMaxTag bool
	// Generation is that of the store when the loss was found.
	Generation uint64
}

// ListLosses returns the unacknowledged losses of all senders.
func (s *Store) ListLosses(ctx context.Context) ([]LostMessages, error) {
	return runStoreCall(ctx, s, new(arena), func(losses *[]LostMessages, e *C.pullwire_error) (status C.pullwire_status) {
		*losses = collectValues(readLostMessages, func(target C.uintptr_t) {
			status = C.bridge_list_losses(s.native, target, e)
		})
		return status
	})
}

func readLostMessages(source *C.pullwire_lost_messages) LostMessages {
	return LostMessages{
		ID:             C.GoString(source.id),
		SenderName:     C.GoString(source.sender_name),
		OutboxName:     C.GoString(source.outbox_name),
		ConnectionName: C.GoString(source.connection_name),
		Range:          readStreamRange(source.lost_range),
		PreviousTag:    uint64(source.previous_tag),
		HasPreviousTag: bool(source.has_previous_tag),
		MaxTag:         uint64(source.max_tag),
		HasMaxTag:      bool(source.has_max_tag),
		Generation:     uint64(source.generation),
	}
}

// AcknowledgeLosses deletes losses, which are from [Store.ListLosses].
func (s *Store) AcknowledgeLosses(ctx context.Context, losses []LostMessages) error {
	a := new(arena)
	ids, count := copySlice(a, losses, func(loss LostMessages) *C.char { return a.copyString(loss.ID) })
	return s.change(ctx, a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_acknowledge_losses_with_error(s.native, ids, count, e)
	})
}
