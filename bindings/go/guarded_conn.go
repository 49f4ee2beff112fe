package pullwire

// Keeps Apply from ending the consumer's transaction. Behind a pooler in transaction mode, its
// later statements would commit in another session, without receipts. An sql.Tx has no hook, so the
// driver's connection is wrapped, and put into an sql.DB of its own. See journal/sql-driver.md.

// #include "postgres_bridge.h"
import "C"

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"sync/atomic"
)

type transactionEndError struct{}

func (transactionEndError) Error() string    { return "apply must not end its transaction" }
func (transactionEndError) SQLState() string { return "2D000" }

// A contextConn has the interfaces of a driver that the consumer needs.
type contextConn interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ConnPrepareContext
	driver.ExecerContext
	driver.QueryerContext
}

// A guardedConn refuses to end a transaction, except in a call of the library.
type guardedConn struct {
	contextConn
	// Set while the library commits or rolls back.
	mayEnd atomic.Bool
	// Set when a call is refused, so that Apply fails even if it ignores the error.
	hasRefused atomic.Bool
	// The latest error that the server has reported in this transaction, except that it is aborted.
	statementError atomic.Pointer[error]
	// Set by Close, which makes the application's pool close the session.
	closed *latch
}

// The key of a value in the context of the library's own statements.
type libraryCallKey struct{}

// guardConn takes the driver's connection from pooled, and keeps it until guardedConn.Close.
func guardConn(pooled *sql.Conn) (*guardedConn, error) {
	guard, result := &guardedConn{closed: newLatch()}, make(chan error, 2)
	go func() {
		defer pooled.Close()
		result <- pooled.Raw(func(driverConn any) error {
			var isSupported bool
			if guard.contextConn, isSupported = driverConn.(contextConn); !isSupported {
				return newArgumentError("the SQL driver's %T lacks one of BeginTx, PrepareContext, ExecContext and QueryContext", driverConn)
			}
			result <- nil
			<-guard.closed.done
			// This error makes the pool close the session instead of using it again.
			return driver.ErrBadConn
		})
	}()
	return guard, <-result
}

// Connect and Driver implement driver.Connector, for an sql.DB that opens one connection.
func (g *guardedConn) Connect(context.Context) (driver.Conn, error) { return g, nil }
func (g *guardedConn) Driver() driver.Driver                        { return nil }

func (g *guardedConn) Close() error {
	g.closed.set()
	return nil
}

func (g *guardedConn) refuseCall() error {
	g.hasRefused.Store(true)
	return transactionEndError{}
}

// recordError returns err. Apply may call Reject for it instead of returning it.
func (g *guardedConn) recordError(err error) error {
	const inFailedTransaction = "25P02"
	if err == nil {
		return nil
	}
	var serverError interface{ SQLState() string }
	if recorded := err; errors.As(err, &serverError) && serverError.SQLState() != inFailedTransaction {
		g.statementError.Store(&recorded)
	}
	return err
}

func (g *guardedConn) checkText(ctx context.Context, text string) error {
	if ctx.Value(libraryCallKey{}) == nil && C.pullwire_postgres_has_transaction_end(borrowBytes([]byte(text))) != 0 {
		return g.refuseCall()
	}
	return nil
}

func (g *guardedConn) PrepareContext(ctx context.Context, text string) (driver.Stmt, error) {
	if err := g.checkText(ctx, text); err != nil {
		return nil, err
	}
	statement, err := g.contextConn.PrepareContext(ctx, text)
	if err != nil {
		return nil, g.recordError(err)
	}
	return observeStatement(g, statement), nil
}

func (g *guardedConn) ExecContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Result, error) {
	if err := g.checkText(ctx, text); err != nil {
		return nil, err
	}
	result, err := g.contextConn.ExecContext(ctx, text, arguments)
	return result, g.recordError(err)
}

func (g *guardedConn) QueryContext(ctx context.Context, text string, arguments []driver.NamedValue) (driver.Rows, error) {
	if err := g.checkText(ctx, text); err != nil {
		return nil, err
	}
	return g.observeRows(g.contextConn.QueryContext(ctx, text, arguments))
}

func (g *guardedConn) CheckNamedValue(value *driver.NamedValue) error {
	if checker, exists := g.contextConn.(driver.NamedValueChecker); exists {
		return checker.CheckNamedValue(value)
	}
	return driver.ErrSkip
}

func (g *guardedConn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	g.hasRefused.Store(false)
	g.statementError.Store(nil)
	if err := clearStatementCache(ctx, g.contextConn); err != nil {
		return nil, err
	}
	tx, err := g.contextConn.BeginTx(ctx, options)
	return guardedTx{g, tx}, err
}

// useUnguarded passes the driver's connection to use. If use ends the transaction through pgx, it
// closes that connection, which also fails the statements that are already prepared.
func (g *guardedConn) useUnguarded(use func(driverConn any) error) error {
	err := g.recordError(use(g.contextConn))
	if !isKnownIdle(g.contextConn) {
		return err
	}
	g.contextConn.Close()
	return g.refuseCall()
}

type guardedTx struct {
	conn *guardedConn
	tx   driver.Tx
}

func (t guardedTx) Commit() error   { return t.endTransaction(t.tx.Commit) }
func (t guardedTx) Rollback() error { return t.endTransaction(t.tx.Rollback) }

// After a refusal the sql.Tx is unusable, so the library closes the session, which rolls back.
func (t guardedTx) endTransaction(end func() error) error {
	if !t.conn.mayEnd.Load() {
		return t.conn.refuseCall()
	}
	return end()
}
