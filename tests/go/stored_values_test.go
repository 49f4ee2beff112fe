package tests

import (
	"context"
	"database/sql"
	"pullwire"
	"testing"
)

// deliverTag returns the outcome of one message.
func (l *ledger) deliverTag(consumer *pullwire.Consumer, tag uint64) pullwire.Outcome {
	return l.deliverTags(consumer, []uint64{tag})[0].Outcome
}

func (l *ledger) queryText(text string) (result string) {
	check(l.db.QueryRowContext(l.ctx, text).Scan(&result))
	return result
}

func TestAMigratedColumnGetsExactValues(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		must(l.db.Exec("CREATE TABLE entries (amount REAL, quantity INTEGER)"))
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			Receiver:    pullwire.ReceiverOptions{MaxDeliveryCount: 1},
			WorkerCount: 1,
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				return getError(tx.Exec("INSERT INTO entries VALUES ($1, $2)", 1234567.89, messages[0].Tag))
			},
		})
		expectEqual(t, l.deliverTag(consumer, 1), pullwire.Delivered)
		must(l.db.Exec("TRUNCATE entries; ALTER TABLE entries ALTER amount TYPE NUMERIC, ALTER quantity TYPE BIGINT"))
		expectEqual(t, l.deliverTag(consumer, 2), pullwire.Delivered)
		expectEqual(t, l.queryText("SELECT amount FROM entries"), "1234567.89")
		expectEqual(t, l.deliverTag(consumer, 5_000_000_000), pullwire.Delivered)
	})
}
