package tests

import (
	"context"
	"database/sql"
	"pullwire"
	"sync/atomic"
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

func TestAnEmptyPayloadIsNotStoredAsNull(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		consumer := l.openConsumer(pullwire.ConsumerOptions{Apply: insertMessages})
		sender := openSender(t, pullwire.SenderOptions{})
		must(connectTo(sender, consumer.Receiver()).Send(l.ctx, nil, pullwire.SendOptions{}))
		check(sender.Shutdown(l.ctx))
		expectEqual(t, l.queryText("SELECT count(payload) FROM ledger"), "1")
	})
}

func TestRejectStandsUnlessTheDatabaseIsAtFault(t *testing.T) {
	const text = "INSERT INTO entries VALUES ($1)"
	inserts := []func(*sql.Tx, uint64) error{
		func(tx *sql.Tx, tag uint64) error { return getError(tx.Exec(text, tag)) },
		func(tx *sql.Tx, tag uint64) error { return tx.QueryRow(text+" RETURNING tag", tag).Scan(&tag) },
		func(tx *sql.Tx, tag uint64) error {
			must(tx.Exec("SAVEPOINT a"))
			statement, err := tx.Prepare(text)
			if err == nil {
				_, err = statement.Exec(tag)
			}
			if err != nil {
				must(tx.Exec("ROLLBACK TO a"))
			}
			return err
		},
	}
	forEachDriver(t, func(t *testing.T, l *ledger) {
		var insertIndex atomic.Int32
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				if inserts[insertIndex.Load()](tx, messages[0].Tag) != nil {
					messages[0].Reject(1, "the insert has failed")
				}
				return nil
			},
			HandleFailure: func(pullwire.MessageData, error) {
				must(l.db.Exec("CREATE TABLE IF NOT EXISTS entries (tag BIGINT CHECK (tag <> 2))"))
			},
		})
		for index := range inserts {
			insertIndex.Store(int32(index))
			must(l.db.Exec("DROP TABLE IF EXISTS entries"))
			expectEqual(t, l.deliverTag(consumer, 1), pullwire.Delivered)
			expectEqual(t, l.deliverTag(consumer, 2), pullwire.Rejected)
		}
	})
}

func TestAnErrorAfterTheFirstRowDecidesARejection(t *testing.T) {
	// The second row fails for the tag 2, and for the tag 1 until the sequence has been restarted.
	const text = "SELECT CASE WHEN n = 2 THEN nextval('numbers') / (2 - $1::bigint) ELSE 0 END FROM generate_series(1, 2) AS n"
	forEachDriver(t, func(t *testing.T, l *ledger) {
		var isPrepared atomic.Bool
		readRows := func(tx *sql.Tx, tag uint64) error {
			var rows *sql.Rows
			if isPrepared.Load() {
				rows = must(must(tx.Prepare(text)).Query(tag))
			} else {
				rows = must(tx.Query(text, tag))
			}
			expectEqual(t, must(rows.ColumnTypes())[0].DatabaseTypeName(), "INT8")
			for rows.Next() {
			}
			return rows.Err()
		}
		must(l.db.Exec("CREATE SEQUENCE numbers MAXVALUE 10"))
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				must(tx.Exec("SAVEPOINT a"))
				if readRows(tx, messages[0].Tag) != nil {
					messages[0].Reject(1, "the query has failed")
					if messages[0].Tag == 1 {
						must(tx.Exec("ROLLBACK TO a"))
					}
				}
				return nil
			},
			HandleFailure: func(pullwire.MessageData, error) { must(l.db.Exec("SELECT setval('numbers', 1)")) },
		})
		for _, usesStatement := range []bool{false, true} {
			isPrepared.Store(usesStatement)
			must(l.db.Exec("SELECT setval('numbers', 10)"))
			expectEqual(t, l.deliverTag(consumer, 1), pullwire.Delivered)
			expectEqual(t, l.deliverTag(consumer, 2), pullwire.Rejected)
		}
	})
}

func TestOtherClientsOfATransactionPoolerGetNoTimeout(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		l.connectThroughPooler()
		l.expectAppliedOnce(l.openConsumer(pullwire.ConsumerOptions{Apply: insertMessages}), 3)
		for index := 0; index < poolerSessionCount; index++ {
			tx, timeout := must(l.db.BeginTx(l.ctx, nil)), ""
			defer tx.Rollback()
			check(tx.QueryRow("SHOW statement_timeout").Scan(&timeout))
			expectEqual(t, timeout, "0")
		}
	})
}

func TestATextWithANulIsRejectedBehindATransactionPooler(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		l.connectThroughPooler()
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			Receiver: pullwire.ReceiverOptions{MaxDeliveryCount: 1},
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				return getError(tx.Exec("SELECT $1::text", "a\x00b"))
			},
		})
		expectEqual(t, l.deliverTag(consumer, 1), pullwire.Rejected)
	})
}
