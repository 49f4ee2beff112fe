// Sends each line of standard input, tagged with its number. After a crash, run it on the same input.
// go run gateway.go CERTIFICATE KEY AUTHORITY OUTBOX NAME ADDRESS
package main

/*
#cgo LDFLAGS: -lpullwire
#include <stdlib.h>
#include <pullwire/with_error.h>
extern void printOutcome(void* context, pullwire_completion* completion);
extern void printEvent(void* context, pullwire_event* event);
*/
import "C"

import (
	"bufio"
	"errors"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"unsafe"
)

const noTimeout = -1
const maxMessageSize = 4 << 20 // The library's default.

var isClosed, hasFailed atomic.Bool

// A goroutine can change threads between calls, so it cannot use pullwire_get_last_error.
func checkStatus(status C.pullwire_status, failure *C.pullwire_error) {
	if status != C.PULLWIRE_OK {
		log.Fatal(C.GoString(&failure.message[0]))
	}
}

//export printOutcome
func printOutcome(context unsafe.Pointer, completion *C.pullwire_completion) {
	outcome := C.GoString(C.pullwire_get_outcome_name(completion.outcome))
	// Print first: an outcome that is not acknowledged comes again in the next run.
	if _, err := fmt.Printf("line %d: %s\n", completion.tag, outcome); err != nil {
		log.Fatal("cannot write to standard output: ", err)
	}
	if completion.outcome != C.PULLWIRE_OUTCOME_DELIVERED {
		hasFailed.Store(true)
	}
	var failure C.pullwire_error
	checkStatus(C.pullwire_completion_acknowledge_with_error(completion, &failure), &failure)
}

//export printEvent
func printEvent(context unsafe.Pointer, event *C.pullwire_event) {
	switch event.kind {
	case C.PULLWIRE_EVENT_STORED, C.PULLWIRE_EVENT_WRITABLE:
		return
	case C.PULLWIRE_EVENT_STORAGE_DAMAGED, C.PULLWIRE_EVENT_RECEIPTS_LOST:
		hasFailed.Store(true)
	}
	log.Println(C.GoString(C.pullwire_get_event_name(event.kind)), C.GoString(event.error_message))
}

// Runs beside the input loop, because unacknowledged outcomes fill the send buffer.
func printOutcomes(sender *C.pullwire_sender, done chan<- struct{}) {
	callback := C.pullwire_completion_callback(C.printOutcome)
	eventCallback := C.pullwire_event_callback(C.printEvent)
	for isLastPoll := false; !isLastPoll; {
		isLastPoll = isClosed.Load()
		var failure C.pullwire_error
		checkStatus(C.pullwire_sender_poll_completions_with_error(sender, noTimeout, callback, nil, &failure), &failure)
		checkStatus(C.pullwire_sender_poll_events_with_error(sender, eventCallback, nil, &failure), &failure)
	}
	close(done)
}

// A line without a newline may have been truncated by its producer's crash.
func scanTerminatedLines(data []byte, atEOF bool) (int, []byte, error) {
	size, line, err := bufio.ScanLines(data, false)
	if len(line) > maxMessageSize || size == 0 && len(data) > maxMessageSize+len("\r") {
		err = errors.New("it exceeds max_message_size")
	} else if size == 0 && atEOF && len(data) > 0 {
		err = errors.New("it does not end with a newline")
	}
	return size, line, err
}

func main() {
	if len(os.Args) != 7 {
		log.Fatal("expected CERTIFICATE KEY AUTHORITY OUTBOX NAME ADDRESS")
	}
	// An options struct must not point to Go's memory.
	arguments := (*[6]*C.char)(C.malloc(6 * C.sizeof_uintptr_t))
	for index, argument := range os.Args[1:] {
		arguments[index] = C.CString(argument)
	}
	var failure C.pullwire_error
	var credentials *C.pullwire_credentials
	checkStatus(C.pullwire_credentials_load_files_with_error(
		arguments[0], arguments[1], arguments[2], nil, &credentials, &failure), &failure)
	options := C.pullwire_sender_options{struct_size: C.sizeof_pullwire_sender_options,
		credentials: credentials, outbox_directory: arguments[3]}
	var sender *C.pullwire_sender
	checkStatus(C.pullwire_sender_open_with_error(&options, &sender, &failure), &failure)

	target := C.pullwire_connect_options{struct_size: C.sizeof_pullwire_connect_options,
		name: arguments[4], addresses: &arguments[5], address_count: 1}
	var connection *C.pullwire_connection
	checkStatus(C.pullwire_sender_connect_with_error(sender, &target, &connection, &failure), &failure)
	recovered := C.pullwire_connection_get_recovered_state(connection)
	if recovered == nil {
		log.Fatal("cannot read the recovered state of the outbox ", os.Args[4])
	}
	done := make(chan struct{})
	go printOutcomes(sender, done)

	message := C.pullwire_send_options{struct_size: C.sizeof_pullwire_send_options}
	input := bufio.NewScanner(os.Stdin)
	input.Buffer(nil, 2*maxMessageSize)
	input.Split(scanTerminatedLines)
	for input.Scan() {
		if message.tag++; recovered.has_last_stored_tag && message.tag <= recovered.last_stored_tag {
			continue
		}
		payload, size := C.CBytes(input.Bytes()), C.size_t(len(input.Bytes()))
		status := C.pullwire_connection_try_send_with_error(connection, payload, size, &message, nil, &failure)
		if status == C.PULLWIRE_WOULD_BLOCK {
			status = C.pullwire_connection_send_with_error(connection, payload, size, &message, noTimeout, nil, &failure)
		}
		checkStatus(status, &failure)
		C.free(payload)
	}
	status := C.pullwire_sender_close_with_error(sender, noTimeout, &failure)
	isClosed.Store(true)
	<-done
	checkStatus(status, &failure)
	C.pullwire_sender_free(sender)
	if input.Err() != nil {
		log.Fatalf("line %d was not sent: %v", message.tag+1, input.Err())
	}
	if hasFailed.Load() {
		os.Exit(1)
	}
}
