// The tests of the Go module. They are outside it, so that it depends on no SQL driver.
package tests

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"pullwire"
	"reflect"
	"sync"
	"testing"
	"time"
)

// Bounds a wait that only a bug would exhaust.
const testTimeout = 2 * time.Minute

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func expectEqual[T any](t *testing.T, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("got %+v; expected %+v", actual, expected)
	}
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("got the error %v; expected %v", err, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

// beginTest makes the test parallel, and returns its context.
func beginTest(t *testing.T) context.Context {
	t.Parallel()
	return limitContext(t, testTimeout)
}

func limitContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(ctx context.Context, condition func() bool) {
	for !condition() {
		check(ctx.Err())
		time.Sleep(2 * time.Millisecond)
	}
}

func receiveValue[T any](ctx context.Context, values <-chan T) T {
	select {
	case value := <-values:
		return value
	case <-ctx.Done():
		panic(ctx.Err())
	}
}

// startGoroutines returns a function that waits for them.
func startGoroutines(count int, run func(index int)) (wait func()) {
	var group sync.WaitGroup
	group.Add(count)
	for index := 0; index < count; index++ {
		go func(index int) {
			defer group.Done()
			run(index)
		}(index)
	}
	return group.Wait
}

func ignoreLog(pullwire.LogLevel, string) {}

func openPair(t *testing.T, sender pullwire.SenderOptions, receiver pullwire.ReceiverOptions) *pullwire.TestPair {
	pair := must(pullwire.OpenTestPair(sender, receiver))
	t.Cleanup(func() { pair.Close() })
	return pair
}

// loadCredentials returns those of "gw1", "gw2" or "agg", which test_module.py has issued.
func loadCredentials(name string) *pullwire.Credentials {
	return must(pullwire.LoadCredentials(filepath.Join("pki", name)))
}

func completeReceiverOptions(options pullwire.ReceiverOptions) pullwire.ReceiverOptions {
	options.Credentials, options.Listen = loadCredentials("agg"), []string{"127.0.0.1:0"}
	options.UDPOnly, options.IOThreads = true, 1
	if options.Log == nil {
		options.Log = ignoreLog
	}
	return options
}

func openReceiver(t *testing.T, options pullwire.ReceiverOptions) *pullwire.Receiver {
	options.ReceiptsInMemory = options.ReceiptDirectory == ""
	receiver := must(pullwire.OpenReceiver(completeReceiverOptions(options)))
	t.Cleanup(func() { receiver.Close() })
	return receiver
}

func openSender(t *testing.T, options pullwire.SenderOptions) *pullwire.Sender {
	if options.Credentials == nil {
		options.Credentials = loadCredentials("gw1")
	}
	if options.Log == nil {
		options.Log = ignoreLog
	}
	options.OutboxInMemory, options.UDPOnly = options.OutboxDirectory == "", true
	sender := must(pullwire.OpenSender(options))
	t.Cleanup(func() { sender.Close() })
	return sender
}

func connectTo(sender *pullwire.Sender, receiver *pullwire.Receiver) *pullwire.Connection {
	return must(sender.Connect(pullwire.ConnectOptions{Name: "agg", Addresses: receiver.Addresses()}))
}

func sendTag(ctx context.Context, connection *pullwire.Connection, tag uint64) pullwire.MessageID {
	return must(connection.Send(ctx, []byte("payload"), pullwire.SendOptions{Tag: tag}))
}

// startConsuming returns a function that closes receiver, and returns the tags that it consumed.
func startConsuming(receiver *pullwire.Receiver) (finish func() []uint64) {
	var tags []uint64
	wait := startGoroutines(1, func(int) {
		for {
			batch, err := receiver.ReceiveBatch(context.Background(), 256)
			if err != nil {
				return
			}
			for _, message := range batch {
				tags = append(tags, message.Tag)
			}
			batch.Consume()
		}
	})
	return func() []uint64 {
		receiver.Close()
		wait()
		return tags
	}
}

func listTags(count int) (tags []uint64) {
	for tag := 1; tag <= count; tag++ {
		tags = append(tags, uint64(tag))
	}
	return tags
}

// The arguments of a test that runChildProcess has started.
var childDirectory, childAddress = os.Getenv("CHILD_DIRECTORY"), os.Getenv("CHILD_ADDRESS")

// runChildProcess runs the current test again in a process of its own, which must succeed.
func runChildProcess(ctx context.Context, t *testing.T, directory, address string) {
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "CHILD_DIRECTORY="+directory, "CHILD_ADDRESS="+address)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("the child process failed: %v\n%s", err, output)
	}
}
