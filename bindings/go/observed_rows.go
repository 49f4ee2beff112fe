package pullwire

// Passes the errors that follow a query's first row to guardedConn.recordError.

import (
	"database/sql/driver"
	"io"
	"reflect"
)

// observedRows has each optional interface of driver.Rows. If the driver lacks one, its method
// returns the default of database/sql.
type observedRows struct {
	driver.Rows
	conn *guardedConn
}

// observeRows takes the results of a query.
func (g *guardedConn) observeRows(rows driver.Rows, err error) (driver.Rows, error) {
	if err != nil {
		return nil, g.recordError(err)
	}
	return observedRows{rows, g}, nil
}

func (r observedRows) Next(values []driver.Value) error {
	return r.conn.recordError(r.Rows.Next(values))
}
func (r observedRows) Close() error { return r.conn.recordError(r.Rows.Close()) }

func (r observedRows) HasNextResultSet() bool {
	inner, exists := r.Rows.(driver.RowsNextResultSet)
	return exists && inner.HasNextResultSet()
}

func (r observedRows) NextResultSet() error {
	if inner, exists := r.Rows.(driver.RowsNextResultSet); exists {
		return r.conn.recordError(inner.NextResultSet())
	}
	return io.EOF
}

func (r observedRows) ColumnTypeScanType(index int) reflect.Type {
	if inner, exists := r.Rows.(driver.RowsColumnTypeScanType); exists {
		return inner.ColumnTypeScanType(index)
	}
	return reflect.TypeOf(new(any)).Elem()
}

func (r observedRows) ColumnTypeDatabaseTypeName(index int) string {
	if inner, exists := r.Rows.(driver.RowsColumnTypeDatabaseTypeName); exists {
		return inner.ColumnTypeDatabaseTypeName(index)
	}
	return ""
}

func (r observedRows) ColumnTypeLength(index int) (length int64, isKnown bool) {
	if inner, exists := r.Rows.(driver.RowsColumnTypeLength); exists {
		return inner.ColumnTypeLength(index)
	}
	return 0, false
}

func (r observedRows) ColumnTypeNullable(index int) (isNullable, isKnown bool) {
	if inner, exists := r.Rows.(driver.RowsColumnTypeNullable); exists {
		return inner.ColumnTypeNullable(index)
	}
	return false, false
}

func (r observedRows) ColumnTypePrecisionScale(index int) (precision, scale int64, isKnown bool) {
	if inner, exists := r.Rows.(driver.RowsColumnTypePrecisionScale); exists {
		return inner.ColumnTypePrecisionScale(index)
	}
	return 0, 0, false
}
