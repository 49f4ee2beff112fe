// Sends each line of standard input, tagged with its number. After a crash, run it on the same input.
// go run gateway.go CERTIFICATE KEY AUTHORITY OUTBOX NAME ADDRESS
package main

/*
#cgo LDFLAGS: -lpullwire
#include <stdlib.h>
#include <pullwire/with_error.h>
extern void printOutcome(void* context, pullwire_completion* completion);
*/
import "C"

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"unsafe"
)

const noTimeout = -1

// A goroutine can change threads between calls, so it cannot use pullwire_get_last_error.
var failure C.pullwire_error

func checkStatus(status C.pullwire_status) {
	if status != C.PULLWIRE_OK {
		log.Fatal(C.GoString(&failure.message[0]))
	}
}

//export printOutcome
func printOutcome(context unsafe.Pointer, completion *C.pullwire_completion) {
	outcome := C.GoString(C.pullwire_get_outcome_name(completion.outcome))
	fmt.Printf("line %d: %s\n", completion.tag, outcome)
	checkStatus(C.pullwire_completion_acknowledge_with_error(completion, &failure))
}

func printOutcomes(sender *C.pullwire_sender, timeout C.int64_t) {
	callback := C.pullwire_completion_callback(C.printOutcome)
	checkStatus(C.pullwire_sender_poll_completions_with_error(sender, timeout, callback, nil, &failure))
	checkStatus(C.pullwire_sender_poll_events_with_error(sender, nil, nil, &failure))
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
	var credentials *C.pullwire_credentials
	checkStatus(C.pullwire_credentials_load_files_with_error(
		arguments[0], arguments[1], arguments[2], nil, &credentials, &failure))
	options := C.pullwire_sender_options{struct_size: C.sizeof_pullwire_sender_options,
		credentials: credentials, outbox_directory: arguments[3]}
	var sender *C.pullwire_sender
	checkStatus(C.pullwire_sender_open_with_error(&options, &sender, &failure))
	defer C.pullwire_sender_free(sender)

	target := C.pullwire_connect_options{struct_size: C.sizeof_pullwire_connect_options,
		name: arguments[4], addresses: &arguments[5], address_count: 1}
	var connection *C.pullwire_connection
	checkStatus(C.pullwire_sender_connect_with_error(sender, &target, &connection, &failure))
	recovered := C.pullwire_connection_get_recovered_state(connection)

	message := C.pullwire_send_options{struct_size: C.sizeof_pullwire_send_options}
	input := bufio.NewScanner(os.Stdin)
	for input.Scan() {
		if message.tag++; recovered.has_last_stored_tag && message.tag <= recovered.last_stored_tag {
			continue
		}
		payload, size := C.CBytes(input.Bytes()), C.size_t(len(input.Bytes()))
		for {
			status := C.pullwire_connection_try_send_with_error(connection, payload, size, &message, nil, &failure)
			if status != C.PULLWIRE_WOULD_BLOCK {
				checkStatus(status)
				break
			}
			printOutcomes(sender, noTimeout)
		}
		C.free(payload)
		printOutcomes(sender, 0)
	}
	checkStatus(C.pullwire_sender_close_with_error(sender, noTimeout, &failure))
	printOutcomes(sender, 0)
	if input.Err() != nil {
		log.Fatal(input.Err())
	}
}
