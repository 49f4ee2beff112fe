package pullwire

// The state of a driver's connection that database/sql does not expose. The module imports no
// driver, so it finds the methods of pgx and the fields of lib/pq by their names.

import (
	"context"
	"database/sql/driver"
	"reflect"
)

// callGetters calls each method on the result of the previous one. It returns nil if one is absent.
func callGetters(receiver any, names ...string) any {
	for _, name := range names {
		if receiver == nil {
			return nil
		}
		method := reflect.ValueOf(receiver).MethodByName(name)
		if !method.IsValid() || method.Type().NumIn() != 0 || method.Type().NumOut() != 1 {
			return nil
		}
		receiver = method.Call(nil)[0].Interface()
	}
	return receiver
}

// isKnownIdle returns true if the driver says that conn has no transaction.
func isKnownIdle(conn driver.Conn) bool {
	return callGetters(conn, "Conn", "PgConn", "TxStatus") == byte('I')
}

// getProcessID returns the process id that the server has reported at the startup of conn, or 0.
func getProcessID(conn driver.Conn) int64 {
	if id, isPgx := callGetters(conn, "Conn", "PgConn", "PID").(uint32); isPgx {
		return int64(id)
	}
	if value := reflect.Indirect(reflect.ValueOf(conn)); value.Kind() == reflect.Struct {
		if field := value.FieldByName("processID"); field.CanInt() {
			return field.Int()
		}
	}
	return 0
}

// clearStatementCache makes pgx prepare each statement again. A cached one keeps the parameter types
// and the time literals of its preparation, so it would round the values of a migrated column.
func clearStatementCache(ctx context.Context, conn driver.Conn) error {
	if cache, isV4 := callGetters(conn, "Conn", "StatementCache").(interface{ Clear(context.Context) error }); isV4 {
		return cache.Clear(ctx)
	}
	if inner, isV5 := callGetters(conn, "Conn").(interface{ DeallocateAll(context.Context) error }); isV5 {
		return inner.DeallocateAll(ctx)
	}
	return nil
}
