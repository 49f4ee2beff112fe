package tests

import (
	"context"
	"database/sql"
	"os"
	"pullwire"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v4"
	"github.com/jackc/pgx/v4/stdlib"
)

// More than the consumer uses at once.
const poolerSessionCount = 6

// connectThroughPooler replaces l.db by a pool that connects to PgBouncer in transaction mode.
func (l *ledger) connectThroughPooler() {
	options := map[string]string{"postgres": "binary_parameters=yes", "pgx": "prefer_simple_protocol=true"}
	url := strings.Replace(os.Getenv("POOLER_URL"), "/postgres?", "/"+l.databaseName+"?", 1)
	l.db = must(sql.Open(l.driverName, url+"&"+options[l.driverName]))
	l.t.Cleanup(func() { l.db.Close() })
	l.countReadOnlySessions()
}

// countReadOnlySessions makes the pooler use poolerSessionCount sessions at once.
func (l *ledger) countReadOnlySessions() (count int32) {
	for index := 0; index < poolerSessionCount; index++ {
		tx, value := must(l.db.BeginTx(l.ctx, nil)), ""
		defer tx.Rollback()
		if check(tx.QueryRow("SHOW default_transaction_read_only").Scan(&value)); value == "on" {
			count++
		}
	}
	return count
}

type transactionEnding func(context.Context, *sql.Tx)

// expectEndingsToCommitNothing makes the first Apply for the tag n write, call endings[n-1], and
// write again. It returns how many read-only sessions the endings have left in the pooler.
func (l *ledger) expectEndingsToCommitNothing(endings []transactionEnding, usesDriverConn bool) int32 {
	l.connectThroughPooler()
	var readOnlyCount atomic.Int32
	callCounts := make([]atomic.Int32, len(endings))
	l.expectAppliedOnce(l.openConsumer(pullwire.ConsumerOptions{
		MaxBatchSize: 1,
		Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
			err, index := insertMessages(ctx, tx, messages), messages[0].Tag-1
			if err == nil && usesDriverConn {
				// The first call of each worker is refused, and not that of an ending.
				err = pullwire.UseDriverConn(ctx, func(any) error { return nil })
			}
			if err == nil && callCounts[index].Add(1) == 1 {
				endings[index](ctx, tx)
				insertMessages(ctx, tx, messages)
				readOnlyCount.Add(l.countReadOnlySessions())
			}
			return err
		},
	}), len(endings))
	return readOnlyCount.Load()
}

func TestApplyCannotEndItsTransactionBehindATransactionPooler(t *testing.T) {
	endings := []transactionEnding{
		func(_ context.Context, tx *sql.Tx) { tx.Commit() },
		func(_ context.Context, tx *sql.Tx) { tx.Rollback() },
		func(_ context.Context, tx *sql.Tx) { tx.QueryRow("ROLLBACK").Scan() },
		func(_ context.Context, tx *sql.Tx) {
			if statement, err := tx.Prepare("ROLLBACK"); err == nil {
				statement.Exec()
			}
		},
	}
	for _, text := range []string{"COMMIT", "end", "ROLLBACK", "ABORT", "COMMIT AND CHAIN", "COMMIT; BEGIN",
		"SELECT ';'; ROLLBACK; INSERT INTO ledger (tag) VALUES (0)"} {
		text := text
		endings = append(endings, func(_ context.Context, tx *sql.Tx) { tx.Exec(text) })
	}
	forEachDriver(t, func(t *testing.T, l *ledger) {
		expectEqual(t, l.expectEndingsToCommitNothing(endings, false), 0)
	})
}

func TestApplyCannotWriteAfterTheDriversOwnAPIHasEndedItsTransaction(t *testing.T) {
	usePgx := func(use func(context.Context, *pgx.Conn)) transactionEnding {
		return func(ctx context.Context, tx *sql.Tx) {
			isPgx := false
			pullwire.UseDriverConn(ctx, func(driverConn any) error {
				var conn *stdlib.Conn
				if conn, isPgx = driverConn.(*stdlib.Conn); isPgx {
					use(ctx, conn.Conn())
				}
				return nil
			})
			if !isPgx {
				tx.Rollback()
			}
		}
	}
	forEachDriver(t, func(t *testing.T, l *ledger) {
		l.expectEndingsToCommitNothing([]transactionEnding{
			usePgx(func(ctx context.Context, conn *pgx.Conn) { must(conn.Begin(ctx)).Commit(ctx) }),
			usePgx(func(ctx context.Context, conn *pgx.Conn) {
				var batch pgx.Batch
				batch.Queue("ROLLBACK")
				batch.Queue("INSERT INTO ledger (tag) VALUES (0)")
				conn.SendBatch(ctx, &batch).Close()
			}),
		}, true)
	})
}

func TestApplyCanUseSavepointsAndPreparedStatements(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		l.expectAppliedOnce(l.openConsumer(pullwire.ConsumerOptions{
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				must(tx.Exec("SAVEPOINT a; INSERT INTO ledger (tag, payload) VALUES (0, '; END'); ROLLBACK TO a"))
				insert := must(tx.Prepare("INSERT INTO ledger (tag) VALUES ($1)"))
				for _, message := range messages {
					must(insert.Exec(message.Tag))
				}
				if l.driverName == "pgx" {
					// Only the driver's own converter accepts a slice.
					must(tx.Exec("SELECT $1::int8[]", []int64{1}))
				}
				return nil
			},
		}), 3)
	})
}
