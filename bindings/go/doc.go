// Package pullwire sends messages from many gateways to a few aggregators, and confirms each one
// when the receiving application has taken it.
//
// A gateway opens a [Sender], and sends through a [Connection] or a [Group]. An aggregator opens a
// [Receiver], or a [Consumer] that applies each message exactly once in a PostgreSQL transaction.
//
// Every method is safe for concurrent use. An endpoint runs until it is closed, even if the program
// keeps no reference to it. In an options struct, a zero field selects the default. Sizes are in
// bytes, and rates in bytes per second. The manual is go.md in pullwire's documentation.
package pullwire

// #cgo pkg-config: pullwire-postgres
// #include "bridge.h"
import "C"

// Version returns the version of the native library, as "major.minor.patch".
func Version() string {
	return C.GoString(C.pullwire_version())
}
