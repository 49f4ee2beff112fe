package pullwire

// The callbacks of pullwire/sql_driver.h, on database/sql.

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"
	"unsafe"
)

// An sqlConnection is used by one thread of the library at a time; any thread may call cancel.
type sqlConnection struct {
	guard *guardedConn
	// conn is the only connection of db, and uses guard.
	db   *sql.DB
	conn *sql.Conn
	// ctx is for Apply, and libraryCtx for the library's own statements. cancel ends both.
	ctx, libraryCtx context.Context
	cancel          context.CancelFunc
	// Nil outside the transaction of Apply.
	tx *sql.Tx
}

func newSQLConnection(pooled *sql.Conn) (*sqlConnection, error) {
	guard, err := guardConn(pooled)
	if err != nil {
		return nil, err
	}
	c := &sqlConnection{guard: guard, db: sql.OpenDB(guard)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.libraryCtx = context.WithValue(c.ctx, libraryCallKey{}, true)
	c.conn, err = c.db.Conn(c.ctx)
	return c, err
}

type statementRunner interface {
	ExecContext(context.Context, string, ...any) (sql.Result, error)
	QueryRowContext(context.Context, string, ...any) *sql.Row
}

func (c *sqlConnection) selectRunner() statementRunner {
	if c.tx != nil {
		return c.tx
	}
	return c.conn
}

// runDriverCall returns 1 for success. A panic of the driver is an error.
func runDriverCall(call *C.pullwire_sql_call, run func() error) (result C.int) {
	var err error
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("the SQL driver panicked: %v", value)
		}
		if err != nil && call != nil {
			var a arena
			defer a.free()
			C.pullwire_sql_call_set_error(call, a.copySQLError(err))
		}
	}()
	if err = run(); err != nil {
		return 0
	}
	return 1
}

func runOnConnection(number C.uint64_t, call *C.pullwire_sql_call, run func(*sqlConnection) error) C.int {
	connection, _ := findTarget[*sqlConnection](C.uintptr_t(number))
	return runDriverCall(call, func() error { return run(connection) })
}

//export pullwireOpenConnection
func pullwireOpenConnection(target C.uintptr_t, timeout C.int64_t, number *C.uint64_t, call *C.pullwire_sql_call) C.int {
	return runDriverCall(call, func() error {
		db, _ := findTarget[*sql.DB](target)
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(timeout))
		defer cancel()
		pooled, err := db.Conn(ctx)
		if err != nil {
			return err
		}
		connection, err := newSQLConnection(pooled)
		if err != nil {
			return err
		}
		C.pullwire_sql_call_set_session(call, C.int64_t(getProcessID(connection.guard.contextConn)), 0)
		*number = C.uint64_t(registerTarget(connection))
		return nil
	})
}

//export pullwireExecute
func pullwireExecute(number C.uint64_t, script *C.char, call *C.pullwire_sql_call) C.int {
	return runOnConnection(number, call, func(c *sqlConnection) error {
		_, err := c.selectRunner().ExecContext(c.libraryCtx, C.GoString(script))
		return err
	})
}

//export pullwireQuery
func pullwireQuery(number C.uint64_t, text *C.char, parameters **C.char, count C.size_t, call *C.pullwire_sql_call) C.int {
	return runOnConnection(number, call, func(c *sqlConnection) error {
		arguments := readSlice(parameters, count, func(value *C.char) any { return C.GoString(value) })
		var result []byte
		if err := c.selectRunner().QueryRowContext(c.libraryCtx, C.GoString(text), arguments...).Scan(&result); err != nil {
			return err
		}
		data, size := borrowBytes(result)
		C.pullwire_sql_call_set_result(call, unsafe.Pointer(data), size)
		return nil
	})
}

//export pullwireRunTransactionStep
func pullwireRunTransactionStep(number C.uint64_t, step C.bridge_transaction_step, call *C.pullwire_sql_call) C.int {
	return runOnConnection(number, call, func(c *sqlConnection) (err error) {
		if step == C.BRIDGE_BEGIN {
			c.tx, err = c.conn.BeginTx(c.ctx, nil)
			return err
		}
		tx := c.tx
		c.tx = nil
		c.guard.mayEnd.Store(true)
		defer c.guard.mayEnd.Store(false)
		if step == C.BRIDGE_COMMIT {
			return tx.Commit()
		}
		return tx.Rollback()
	})
}

//export pullwireAbortConnection
func pullwireAbortConnection(number C.uint64_t) {
	runOnConnection(number, nil, func(c *sqlConnection) error { c.cancel(); return nil })
}

//export pullwireCloseConnection
func pullwireCloseConnection(number C.uint64_t) {
	runOnConnection(number, nil, func(c *sqlConnection) error {
		targets.Delete(C.uintptr_t(number))
		// This also ends tx, for which Close waits.
		c.cancel()
		c.conn.Close()
		return c.db.Close()
	})
}

//export pullwireReleaseDriver
func pullwireReleaseDriver(target C.uintptr_t) { targets.Delete(target) }

// copySQLError finds the server's error among the causes of err. The module imports no driver, so
// it reads the fields of pgconn.PgError and pq.Error by their names.
func (a *arena) copySQLError(err error) *C.pullwire_sql_error {
	copyText := func(text string) *C.char {
		return a.copyOptionalString(strings.ReplaceAll(text, "\x00", `\x00`))
	}
	// Sprint survives an Error method that panics, as that of a nil pointer does.
	result := &C.pullwire_sql_error{struct_size: C.sizeof_pullwire_sql_error, message: copyText(fmt.Sprint(err))}
	<-startCallback("the error's method", func() error {
		var serverError interface{ SQLState() string }
		if !errors.As(err, &serverError) {
			return nil
		}
		result.sqlstate = copyText(serverError.SQLState())
		value := reflect.Indirect(reflect.ValueOf(serverError))
		copyField := func(names ...string) *C.char {
			for _, name := range names {
				if field := value.FieldByName(name); field.Kind() == reflect.String {
					return copyText(field.String())
				}
			}
			return nil
		}
		result.detail = copyField("Detail")
		result.schema_name = copyField("SchemaName", "Schema")
		result.table_name = copyField("TableName", "Table")
		result.constraint_name = copyField("ConstraintName", "Constraint")
		result.source_file = copyField("File")
		result.source_function = copyField("Routine")
		return nil
	})
	return result
}
