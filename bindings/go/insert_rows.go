package pullwire

import (
	"context"
	"database/sql"
	"strconv"
)

// PostgreSQL's limit for one statement.
const maxParameterCount = 65535

// InsertRows inserts a row for each of items, in order, with few statements. It is several times
// faster than a statement for each row, each of which waits for the server.
//
// into is the SQL text that follows INSERT INTO, such as "ledger (sender, tag, payload)". makeRow
// returns the values of those columns.
func InsertRows[T any](ctx context.Context, tx *sql.Tx, into string, items []T, makeRow func(T) []any) error {
	var values []any
	columnCount := 0
	for index, item := range items {
		row := makeRow(item)
		if index == 0 {
			columnCount = len(row)
			values = make([]any, 0, len(items)*columnCount)
		}
		if len(row) != columnCount || columnCount == 0 || columnCount > maxParameterCount {
			return newArgumentError("row %d has %d values; expected the same number in each row, from 1 to %d",
				index, len(row), maxParameterCount)
		}
		values = append(values, row...)
	}
	for len(values) > 0 {
		rowCount := len(values) / columnCount
		if limit := maxParameterCount / columnCount; rowCount > limit {
			rowCount = limit
		}
		valueCount := rowCount * columnCount
		if _, err := tx.ExecContext(ctx, formatInsert(into, valueCount, columnCount), values[:valueCount]...); err != nil {
			return err
		}
		values = values[valueCount:]
	}
	return nil
}

func formatInsert(into string, valueCount, columnCount int) string {
	text := []byte("INSERT INTO " + into + " VALUES ($1")
	for index := 1; index < valueCount; index++ {
		if index%columnCount == 0 {
			text = append(text, "),($"...)
		} else {
			text = append(text, ",$"...)
		}
		text = strconv.AppendInt(text, int64(index+1), 10)
	}
	return string(append(text, ')'))
}
