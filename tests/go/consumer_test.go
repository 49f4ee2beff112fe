package tests

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"os"
	"pullwire"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/jackc/pgx/v4/stdlib"
	_ "github.com/lib/pq"
)

const ledgerSchema = "CREATE TABLE IF NOT EXISTS ledger (position BIGSERIAL, tag BIGINT CHECK (tag <> 666), payload BYTEA)"

// A ledger is an empty database.
type ledger struct {
	t   *testing.T
	ctx context.Context
	db  *sql.DB
	// These two are for further pools.
	driverName, databaseName string
}

var (
	databaseCount atomic.Int32
	// The server has a limited number of connections.
	databaseSlots = make(chan bool, 6)
)

func forEachDriver(t *testing.T, run func(*testing.T, *ledger)) {
	t.Parallel()
	for _, driver := range []string{"postgres", "pgx"} {
		driver := driver
		t.Run(driver, func(t *testing.T) {
			t.Parallel()
			databaseSlots <- true
			t.Cleanup(func() { <-databaseSlots })
			url, name := os.Getenv("DATABASE_URL"), fmt.Sprint("ledger", databaseCount.Add(1))
			server := must(sql.Open(driver, url))
			defer server.Close()
			must(server.Exec("CREATE DATABASE " + name))
			url = strings.Replace(url, "/postgres?", "/"+name+"?", 1)
			db := must(sql.Open(driver, url))
			t.Cleanup(func() { db.Close() })
			run(t, &ledger{t, limitContext(t, testTimeout), db, driver, name})
		})
	}
}

func insertMessages(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
	return pullwire.InsertRows(ctx, tx, "ledger (tag, payload)", messages,
		func(m *pullwire.BatchMessage) []any { return []any{m.Tag, m.Payload} })
}

func (l *ledger) openConsumer(options pullwire.ConsumerOptions) *pullwire.Consumer {
	options.Receiver = completeReceiverOptions(options.Receiver)
	options.Schema = []string{ledgerSchema}
	consumer := must(pullwire.OpenConsumer(l.db, options))
	l.t.Cleanup(func() { consumer.Close() })
	return consumer
}

// deliverTags returns the completions in the order of tags.
func (l *ledger) deliverTags(consumer *pullwire.Consumer, tags []uint64) (completions []*pullwire.Completion) {
	sender := openSender(l.t, pullwire.SenderOptions{})
	connection := connectTo(sender, consumer.Receiver())
	for _, tag := range tags {
		sendTag(l.ctx, connection, tag)
	}
	check(sender.Shutdown(l.ctx))
	completionsByTag := map[uint64]*pullwire.Completion{}
	for _, completion := range must(sender.ReceiveCompletions(l.ctx)) {
		completionsByTag[completion.Tag] = completion
	}
	for _, tag := range tags {
		completions = append(completions, completionsByTag[tag])
	}
	return completions
}

func (l *ledger) readTags() (tags []uint64) {
	for rows := must(l.db.QueryContext(l.ctx, "SELECT tag FROM ledger ORDER BY position")); rows.Next(); {
		tags = append(tags, 0)
		check(rows.Scan(&tags[len(tags)-1]))
	}
	return tags
}

func (l *ledger) expectAppliedOnce(consumer *pullwire.Consumer, count int) {
	for _, completion := range l.deliverTags(consumer, listTags(count)) {
		expectEqual(l.t, completion.Outcome, pullwire.Delivered)
	}
	expectEqual(l.t, l.readTags(), listTags(count))
}

func TestConsumerAppliesEachMessageOnceAndReturnsItsConnections(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		var isConnected atomic.Bool
		consumer := l.openConsumer(pullwire.ConsumerOptions{Apply: insertMessages, Receiver: pullwire.ReceiverOptions{
			HandleEvent: func(receiver *pullwire.Receiver, event pullwire.Event) {
				if event.Kind == pullwire.EventConnected && len(receiver.Addresses()) == 1 {
					isConnected.Store(true)
				}
			},
		}})
		l.expectAppliedOnce(consumer, 600)
		waitUntil(l.ctx, isConnected.Load)
		expectError(t, getError(consumer.Receiver().Receive(l.ctx)), pullwire.ErrInvalidArgument)
		check(consumer.Shutdown(l.ctx))
		expectError(t, getError(consumer.Receiver().Statistics(false)), pullwire.ErrClosed)
		waitUntil(l.ctx, func() bool { return l.db.Stats().InUse == 0 })
		var timeout string
		check(l.db.QueryRow("SHOW statement_timeout").Scan(&timeout))
		expectEqual(t, timeout, "0")
	})
}

func TestConsumerRejectsRepliesAndIsolatesAFailingRow(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		failures := make(chan error, 100)
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			Receiver: pullwire.ReceiverOptions{MaxDeliveryCount: 2},
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				for _, message := range messages {
					if message.SetReply([]byte(fmt.Sprint("row ", message.Tag))); message.Tag == 2 {
						message.Reject(7, "no funds")
					}
				}
				if err := insertMessages(ctx, tx, messages); err != nil {
					return fmt.Errorf("cannot book: %w", err)
				}
				return nil
			},
			HandleFailure: func(message pullwire.MessageData, err error) {
				failures <- fmt.Errorf("%d: %w", message.Tag, err)
			},
		})
		completions := l.deliverTags(consumer, []uint64{1, 2, 666, 3})
		expectEqual(t, []any{string(completions[0].Reply), completions[1].RejectionReason, completions[2].RejectionCode, string(completions[3].Reply)},
			[]any{"row 1", "no funds", pullwire.RejectedTooManyDeliveries, "row 3"})
		expectEqual(t, l.readTags(), []uint64{1, 3})
		if text := receiveValue(l.ctx, failures).Error(); !strings.HasPrefix(text, "666: ") || !strings.Contains(text, "ledger_tag_check") {
			t.Fatalf("the failure is %q", text)
		}
	})
}

func TestConsumerRollsBackEachKindOfFailedApply(t *testing.T) {
	var nilError *pullwire.Error
	endings := []func(*sql.Tx) error{
		func(*sql.Tx) error { return errors.New("injected\x00") },
		func(*sql.Tx) error { return nilError },
		func(tx *sql.Tx) error { return tx.Rollback() },
		func(tx *sql.Tx) error { tx.Commit(); return nil },
		func(tx *sql.Tx) error { tx.Exec("COMMIT"); return nil },
		func(tx *sql.Tx) error { tx.Exec("ROLLBACK"); return nil },
		func(tx *sql.Tx) error { tx.Exec("SELECT 1 / 0"); return nil },
		func(tx *sql.Tx) error { tx.Exec("SELECT pg_terminate_backend(pg_backend_pid())"); return nil },
		func(tx *sql.Tx) error { tx.Query("SELECT generate_series(1, 10)"); return nil },
		func(tx *sql.Tx) error { tx.Query("SELECT 1 / (5000 - generate_series(1, 5000))"); return nil },
	}
	for _, fail := range failures {
		fail := fail
		endings = append(endings, func(*sql.Tx) error { fail(); return nil })
	}
	forEachDriver(t, func(t *testing.T, l *ledger) {
		// The first call for the message with the tag n ends with endings[n-1].
		hasFailed := make([]atomic.Bool, len(endings))
		l.expectAppliedOnce(l.openConsumer(pullwire.ConsumerOptions{
			MaxBatchSize: 1,
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				err, index := insertMessages(ctx, tx, messages), messages[0].Tag-1
				if err == nil && !hasFailed[index].Swap(true) {
					return endings[index](tx)
				}
				return err
			},
		}), len(endings))
	})
}

func TestConsumerGivesUpAnApplyThatHangs(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		var hasHung atomic.Bool
		resume, lateResult := make(chan bool), make(chan error, 1)
		consumer := l.openConsumer(pullwire.ConsumerOptions{
			StatementTimeout: 5 * time.Second,
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				err := insertMessages(ctx, tx, messages)
				if !hasHung.Swap(true) {
					<-resume
					messages[0].Reject(1, "too late")
					lateResult <- insertMessages(context.Background(), tx, messages)
				}
				return err
			},
		})
		l.expectAppliedOnce(consumer, 3)
		close(resume)
		expectEqual(t, receiveValue(l.ctx, lateResult) != nil, true)
	})
}

func TestDriverConnIsUsableOnlyInsideItsTransaction(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		insertTag := func(ctx context.Context, tag uint64) error {
			return pullwire.UseDriverConn(ctx, func(conn any) error {
				statement := fmt.Sprintf("INSERT INTO ledger (tag) VALUES (%d)", tag)
				return getError(conn.(driver.ExecerContext).ExecContext(ctx, statement, nil))
			})
		}
		contexts := make(chan context.Context, 100)
		l.expectAppliedOnce(l.openConsumer(pullwire.ConsumerOptions{
			Apply: func(ctx context.Context, _ *sql.Tx, messages []*pullwire.BatchMessage) error {
				err := insertTag(ctx, messages[0].Tag)
				if contexts <- ctx; len(contexts) == 1 {
					return errors.New("injected")
				}
				return err
			},
		}), 1)
		<-contexts
		expectEqual(t, insertTag(<-contexts, 2) != nil, true)
		expectError(t, insertTag(l.ctx, 2), pullwire.ErrInvalidArgument)
		expectEqual(t, l.readTags(), []uint64{1})
	})
}

func TestConsumerThatApplyClosesCommitsAndRejectsNothing(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		consumers, closed := make(chan *pullwire.Consumer, 1), make(chan error, 1)
		first := l.openConsumer(pullwire.ConsumerOptions{
			Receiver: pullwire.ReceiverOptions{MaxDeliveryCount: 1},
			Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
				err := insertMessages(ctx, tx, messages)
				closed <- (<-consumers).Close()
				return err
			},
		})
		consumers <- first
		options := pullwire.SenderOptions{OutboxDirectory: t.TempDir()}
		sender := openSender(t, options)
		sendTag(l.ctx, connectTo(sender, first.Receiver()), 1)
		receiveValue(l.ctx, closed)
		sender.Close()
		expectEqual(t, len(l.readTags()), 0)

		sender = openSender(t, options)
		connectTo(sender, l.openConsumer(pullwire.ConsumerOptions{Apply: insertMessages}).Receiver())
		expectEqual(t, must(sender.ReceiveCompletion(l.ctx)).Outcome, pullwire.Delivered)
		expectEqual(t, l.readTags(), []uint64{1})
	})
}

func TestConsumerThatCannotOpenKeepsNoConnection(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		options := pullwire.ConsumerOptions{
			Receiver: completeReceiverOptions(pullwire.ReceiverOptions{}), Apply: insertMessages, Schema: []string{"CREATE NONSENSE"},
		}
		if err := getError(pullwire.OpenConsumer(l.db, options)); err == nil || !strings.Contains(err.Error(), "NONSENSE") {
			t.Fatalf("OpenConsumer returned %v", err)
		}
		waitUntil(l.ctx, func() bool { return l.db.Stats().InUse == 0 })
		expectError(t, getError(pullwire.OpenConsumer(nil, options)), pullwire.ErrInvalidArgument)
	})
}

func TestInsertRowsSplitsAtTheParameterLimit(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		must(l.db.Exec("CREATE TABLE ledger (position BIGSERIAL, tag BIGINT, a INT, b INT, c INT)"))
		tx, tags := must(l.db.Begin()), listTags(16_500)
		insert := func(makeRow func(uint64) []any) error {
			return pullwire.InsertRows(l.ctx, tx, "ledger (tag, a, b, c)", tags, makeRow)
		}
		expectError(t, insert(func(tag uint64) []any { return make([]any, tag) }), pullwire.ErrInvalidArgument)
		check(insert(func(tag uint64) []any { return []any{tag, nil, nil, nil} }))
		check(tx.Commit())
		expectEqual(t, l.readTags(), tags)
	})
}

func TestStoreEditsTheMemberListThatReceiversJoin(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		receiver := must(pullwire.OpenReceiver(completeReceiverOptions(pullwire.ReceiverOptions{
			ReceiptDatabase: l.db, Member: pullwire.MemberOptions{GroupName: "ledger", Weight: 3},
		})))
		defer receiver.Close()
		store := must(pullwire.OpenStore(l.db))
		waitUntil(l.ctx, func() bool { return len(must(store.ListMembers(l.ctx))) == 1 })
		added := pullwire.Member{GroupName: "ledger", Name: "other", Addresses: []string{"127.0.0.1:1"}, Weight: 2}
		check(store.AddMember(l.ctx, added))
		check(store.DrainMember(l.ctx, "ledger", "other"))
		members := must(store.ListMembers(l.ctx))
		added.Weight = 0
		expectEqual(t, members[0].Member, pullwire.Member{GroupName: "ledger", Name: "agg", Addresses: receiver.Addresses(), Weight: 3})
		expectEqual(t, members[1], pullwire.MemberStatus{Member: added})
		check(store.RemoveMember(l.ctx, "ledger", "other"))
		expectEqual(t, len(must(store.ListMembers(l.ctx))), 1)
		expectEqual(t, must(store.ForgetGateway(l.ctx, "gw1", "")), 0)
		expectError(t, getError(store.ListGateways(limitContext(t, 0))), context.DeadlineExceeded)
		check(store.Close())
		expectError(t, getError(store.ListGateways(l.ctx)), pullwire.ErrClosed)
	})
}
