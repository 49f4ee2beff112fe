package tests

import (
	"context"
	"database/sql"
	"pullwire"
	"testing"
	"time"
)

// A replaySession is a consumer, and a sender with retention that is connected to it.
type replaySession struct {
	consumer   *pullwire.Consumer
	sender     *pullwire.Sender
	connection *pullwire.Connection
	changes    chan []pullwire.ChangedOutcome
}

func (l *ledger) openReplaySession(outboxDirectory string, rejectedTag uint64) replaySession {
	session := replaySession{changes: make(chan []pullwire.ChangedOutcome, 16)}
	session.consumer = l.openConsumer(pullwire.ConsumerOptions{
		Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
			for _, message := range messages {
				if message.Tag == rejectedTag {
					message.Reject(7, "no funds")
				}
			}
			return insertMessages(ctx, tx, messages)
		}})
	session.sender = openSender(l.t, pullwire.SenderOptions{
		OutboxDirectory:  outboxDirectory,
		OutboxRetention:  time.Hour,
		HandleCompletion: func(*pullwire.Completion) error { return nil },
		HandleEvent: func(_ *pullwire.Sender, event pullwire.Event) {
			if event.Kind == pullwire.EventOutcomeChanged {
				session.changes <- event.ChangedOutcomes
			}
		}})
	session.connection = connectTo(session.sender, session.consumer.Receiver())
	return session
}

// restoreBackup ends session, and returns the database to its state after the first message.
func (l *ledger) restoreBackup(session replaySession) {
	check(session.sender.Shutdown(l.ctx))
	session.consumer.Close()
	must(l.db.Exec(`DELETE FROM ledger WHERE tag > 1; DELETE FROM pullwire_keys; DELETE FROM pullwire_rows;
		INSERT INTO pullwire_keys SELECT unnest(keys) FROM backup;
		INSERT INTO pullwire_rows SELECT entry.* FROM backup, unnest(entries) AS entry`))
}

func TestPromotionReplaysOrDiscardsRetainedMessages(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		outboxDirectory := t.TempDir()
		session := l.openReplaySession(outboxDirectory, 0)
		var ids []pullwire.MessageID
		for _, tag := range listTags(4) {
			ids = append(ids, sendTag(l.ctx, session.connection, tag))
			check(session.sender.Flush(l.ctx))
			must(l.db.Exec(`CREATE TABLE IF NOT EXISTS backup AS SELECT ARRAY(TABLE pullwire_keys) AS keys,
				ARRAY(SELECT entry FROM pullwire_rows AS entry) AS entries`))
		}
		l.restoreBackup(session)

		check(pullwire.PromoteStore(l.db, pullwire.PromotionReplay))
		session = l.openReplaySession(outboxDirectory, 3)
		expectEqual(t, receiveValue(l.ctx, session.changes), []pullwire.ChangedOutcome{{
			ID: ids[2], Tag: 3, PreviousOutcome: pullwire.Delivered, Outcome: pullwire.Rejected,
			RejectionCode: 7, RejectionReason: "no funds"}})
		store := must(pullwire.OpenStore(l.db))
		defer store.Close()
		var gateways []pullwire.GatewayStatus
		waitUntil(l.ctx, func() bool {
			gateways = must(store.ListGateways(l.ctx))
			return len(gateways) == 1 && gateways[0].IsReplayComplete()
		})
		expectEqual(t, l.readTags(), []uint64{1, 2, 4})
		expectEqual(t, gateways[0].ReplayWindow, time.Hour)
		statistics := must(session.sender.Statistics()).Connections[0]
		expectEqual(t, statistics.RetainedMessages, 4)
		expectEqual(t, statistics.StoreGeneration, must(store.ReadGeneration(l.ctx)))
		l.restoreBackup(session)

		check(pullwire.PromoteStore(l.db, pullwire.PromotionDiscard))
		l.openReplaySession(outboxDirectory, 0)
		var losses []pullwire.LostMessages
		waitUntil(l.ctx, func() bool {
			losses = must(store.ListLosses(l.ctx))
			return len(losses) > 0
		})
		expectEqual(t, losses[0].SenderName, "gw1")
		expectEqual(t, losses[0].Range.Begin, ids[1].Sequence)
		expectEqual(t, []uint64{losses[0].PreviousTag, losses[0].MaxTag}, []uint64{1, 4})
		check(store.AcknowledgeLosses(l.ctx, losses))
		expectEqual(t, len(must(store.ListLosses(l.ctx))), 0)
		expectEqual(t, l.readTags(), []uint64{1})
		expectError(t, pullwire.PromoteStore(l.db, 0), pullwire.ErrInvalidArgument)
	})
}
