// The Go consumer of compare_consumers.py, which describes the arguments. They follow the driver's
// name, "pgx" or "postgres", and "copy" or "insert", which is how it implements insert_row.
package main

import (
	"context"
	"database/sql"
	"fmt"
	"log"
	"os"
	"pullwire"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v4"
	"github.com/jackc/pgx/v4/stdlib"
	_ "github.com/lib/pq"
)

func makeRow(message *pullwire.BatchMessage) []any {
	return []any{message.SenderName, message.ID.Sequence, message.Payload}
}

func copyRows(ctx context.Context, tableName string, messages []*pullwire.BatchMessage) error {
	rows := pgx.CopyFromSlice(len(messages), func(index int) ([]any, error) { return makeRow(messages[index]), nil })
	return pullwire.UseDriverConn(ctx, func(conn any) error {
		_, err := conn.(*stdlib.Conn).Conn().CopyFrom(ctx, pgx.Identifier{tableName}, []string{"sender", "tag", "data"}, rows)
		return err
	})
}

func main() {
	driver, usesCopy, arguments := os.Args[1], os.Args[2] == "copy", os.Args[3:]
	credentials := must(pullwire.LoadCredentialFiles(pullwire.CredentialSources{
		Certificate: arguments[0], PrivateKey: arguments[1], Authority: arguments[2],
	}))
	method, statement := arguments[5], arguments[7]
	tableName := strings.Fields(statement)[2]
	consumer := must(pullwire.OpenConsumer(must(sql.Open(driver, arguments[3])), pullwire.ConsumerOptions{
		Receiver:     pullwire.ReceiverOptions{Credentials: credentials, Listen: []string{"127.0.0.1:0"}, IOThreads: 1},
		Schema:       []string{arguments[6]},
		MaxBatchSize: must(strconv.Atoi(arguments[4])),
		Apply: func(ctx context.Context, tx *sql.Tx, messages []*pullwire.BatchMessage) error {
			if method == "insert_row" && usesCopy {
				return copyRows(ctx, tableName, messages)
			} else if method == "insert_row" {
				return pullwire.InsertRows(ctx, tx, tableName, messages, makeRow)
			}
			for _, message := range messages {
				if _, err := tx.ExecContext(ctx, statement, makeRow(message)...); err != nil {
					return err
				}
			}
			return nil
		},
	}))
	fmt.Println(consumer.Receiver().Addresses()[0])
	select {}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
