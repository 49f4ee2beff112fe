package pullwire

// Passes the errors of Apply's prepared statements to guardedConn.recordError.

import (
	"context"
	"database/sql/driver"
)

type contextStmt interface {
	driver.StmtExecContext
	driver.StmtQueryContext
}

// An observedStmt wraps a statement without context methods, such as the COPY of lib/pq.
type observedStmt struct {
	driver.Stmt
	conn *guardedConn
}

type observedContextStmt struct {
	observedStmt
	inner contextStmt
}

func observeStatement(conn *guardedConn, statement driver.Stmt) driver.Stmt {
	observed := observedStmt{statement, conn}
	if inner, hasContext := statement.(contextStmt); hasContext {
		return observedContextStmt{observed, inner}
	}
	return observed
}

func (s observedStmt) Close() error { return s.conn.recordError(s.Stmt.Close()) }

func (s observedStmt) Exec(arguments []driver.Value) (driver.Result, error) {
	//lint:ignore SA1019 database/sql calls this method if the statement has no ExecContext.
	result, err := s.Stmt.Exec(arguments)
	return result, s.conn.recordError(err)
}

func (s observedContextStmt) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	result, err := s.inner.ExecContext(ctx, arguments)
	return result, s.conn.recordError(err)
}

func (s observedContextStmt) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	return s.conn.observeRows(s.inner.QueryContext(ctx, arguments))
}
