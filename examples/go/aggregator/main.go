// Usage: aggregator CREDENTIALS_DIRECTORY LISTEN_ADDRESS DATABASE_URL
package main

import (
	"context"
	"database/sql"
	"os"
	"os/signal"
	"pullwire"
	"syscall"

	_ "github.com/jackc/pgx/v4/stdlib"
)

// A line that a gateway submits again, as after a lost outbox, gets a second row.
// docs/ledger.md has the rules that prevent that.
const schema = `CREATE TABLE IF NOT EXISTS ledger
                (position BIGSERIAL, sender TEXT, tag BIGINT, payload BYTEA)`

func applyBatch(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
	return pullwire.InsertRows(ctx, tx, "ledger (sender, tag, payload)", messages,
		func(m *pullwire.BatchMessage) []any { return []any{m.SenderName, m.Tag, m.Payload} })
}

func main() {
	terminated, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	consumer := must(pullwire.OpenConsumer(must(sql.Open("pgx", os.Args[3])), pullwire.ConsumerOptions{
		Receiver: pullwire.ReceiverOptions{Credentials: must(pullwire.LoadCredentials(os.Args[1])),
			Listen: []string{os.Args[2]}, Member: pullwire.MemberOptions{GroupName: "ledger"}},
		Schema: []string{schema},
		Apply:  applyBatch,
	}))
	<-terminated.Done()
	must(0, consumer.Shutdown(context.Background()))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
