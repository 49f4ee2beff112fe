package tests

import (
	"context"
	"errors"
	"pullwire"
	"runtime"
	"runtime/pprof"
	"sort"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// connectWithSmallBuffer returns a connection that has space for 16 small messages.
func connectWithSmallBuffer(t *testing.T, directory string, receiver *pullwire.Receiver) (*pullwire.Sender, *pullwire.Connection) {
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: directory, MaxMessageSize: 4096, ArbitraryTags: true})
	return sender, must(sender.Connect(pullwire.ConnectOptions{Name: "agg", Addresses: receiver.Addresses(), SendBuffer: 4096}))
}

func sortTags(tags []uint64) []uint64 {
	sort.Slice(tags, func(a, b int) bool { return tags[a] < tags[b] })
	return tags
}

// It is not parallel, because it counts the threads of the process.
func TestWaitingGoroutinesNeedNoThreads(t *testing.T) {
	const count = 2000
	ctx, threads := limitContext(t, testTimeout), pprof.Lookup("threadcreate")
	initialThreadCount := threads.Count()
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	check(receiver.Pause())
	_, connection := connectWithSmallBuffer(t, "", receiver)
	var startedCount atomic.Int32
	wait := startGoroutines(3*count, func(index int) {
		startedCount.Add(1)
		switch index % 3 {
		case 0:
			must(connection.Deliver(ctx, nil, pullwire.SendOptions{})).Acknowledge()
		case 1:
			check(must(receiver.Receive(ctx)).Consume())
		case 2:
			check(connection.Flush(ctx))
		}
	})
	waitUntil(ctx, func() bool { return startedCount.Load() == 3*count })
	check(receiver.Resume())
	wait()
	if added := threads.Count() - initialThreadCount; added > 100+runtime.GOMAXPROCS(0) {
		t.Fatalf("%d goroutines took %d threads", 3*count, added)
	}
}

func TestSendThatFailsHasSentNothing(t *testing.T) {
	ctx := beginTest(t)
	for _, directory := range []string{"", t.TempDir()} {
		receiver := openReceiver(t, pullwire.ReceiverOptions{})
		finishConsuming := startConsuming(receiver)
		sender, connection := connectWithSmallBuffer(t, directory, receiver)
		go func() {
			for completions, err := sender.ReceiveCompletions(ctx); err == nil; completions, err = sender.ReceiveCompletions(ctx) {
				pullwire.AcknowledgeAll(completions)
			}
		}()
		var mutex sync.Mutex
		var acceptedTags []uint64
		startGoroutines(1000, func(index int) {
			sendContext, cancel := context.WithTimeout(ctx, time.Duration(index*index)*time.Microsecond/10)
			defer cancel()
			_, err := connection.Send(sendContext, nil, pullwire.SendOptions{Tag: uint64(index)})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				acceptedTags = append(acceptedTags, uint64(index))
			} else if err != context.DeadlineExceeded {
				t.Error(err)
			}
		})()
		check(sender.Shutdown(ctx))
		expectEqual(t, sortTags(finishConsuming()), sortTags(acceptedTags))
	}
}

func TestSendIsAbortedWhileTheDiskFails(t *testing.T) {
	ctx := beginTest(t)
	if childDirectory == "" {
		receiver := openReceiver(t, pullwire.ReceiverOptions{})
		finishConsuming, directory := startConsuming(receiver), t.TempDir()
		runChildProcess(ctx, t, directory, receiver.Addresses()[0])
		expectEqual(t, finishConsuming(), []uint64{1, 3})
		return
	}
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: childDirectory})
	connection := must(sender.Connect(pullwire.ConnectOptions{Name: "agg", Addresses: []string{childAddress}}))
	sendTag(ctx, connection, 1)
	var limit syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
	check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 0, Max: limit.Max}))
	startGoroutines(100, func(int) {
		_, err := connection.Send(limitContext(t, 200*time.Millisecond), nil, pullwire.SendOptions{Tag: 2})
		if err != context.DeadlineExceeded {
			t.Errorf("Send returned %v", err)
		}
	})()
	check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
	sendTag(ctx, connection, 3)
	check(sender.Shutdown(ctx))
}

func TestCancelledDeliverKeepsItsOutcome(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	deliverContext, cancel := context.WithCancel(ctx)
	held := make(chan *pullwire.Message, 1)
	go func() {
		held <- must(pair.Receiver.Receive(ctx))
		cancel()
	}()
	_, err := pair.Connection.Deliver(deliverContext, nil, pullwire.SendOptions{})
	var accepted *pullwire.AcceptedError
	expectEqual(t, errors.As(err, &accepted), true)
	expectError(t, err, context.Canceled)
	check((<-held).Consume())
	completion := must(pair.Sender.ReceiveCompletion(ctx))
	expectEqual(t, []any{completion.ID, completion.Outcome}, []any{accepted.ID, pullwire.Delivered})
}

func TestEndedContextEndsEachWait(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	sendTag(ctx, pair.Connection, 1)
	held := must(pair.Receiver.Receive(ctx))
	for _, wait := range []func(context.Context) error{
		func(ctx context.Context) error { return getError(pair.Receiver.Receive(ctx)) },
		func(ctx context.Context) error { return getError(pair.Sender.ReceiveCompletion(ctx)) },
		pair.Connection.Flush, pair.Sender.Flush, pair.Sender.Shutdown, pair.Receiver.Shutdown,
	} {
		expectError(t, wait(limitContext(t, 10*time.Millisecond)), context.DeadlineExceeded)
	}
	expectError(t, held.Consume(), pullwire.ErrClosed)
	expectEqual(t, must(pair.Sender.ReceiveCompletion(ctx)).Outcome, pullwire.Unknown)
}

func TestLargeMessageAndFlushFinishAmongSmallMessages(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	startConsuming(receiver)
	sender, connection := connectWithSmallBuffer(t, "", receiver)
	var deliveredCount atomic.Int32
	wait := startGoroutines(64, func(int) {
		for completion, err := connection.Deliver(ctx, nil, pullwire.SendOptions{}); err == nil; completion, err = connection.Deliver(ctx, nil, pullwire.SendOptions{}) {
			completion.Acknowledge()
			deliveredCount.Add(1)
		}
	})
	waitUntil(ctx, func() bool { return deliveredCount.Load() > 100 })
	must(connection.Deliver(ctx, make([]byte, 4096), pullwire.SendOptions{})).Acknowledge()
	check(sender.Flush(ctx))
	check(sender.Shutdown(ctx))
	wait()
}

func TestHighPriorityDoesNotWaitBehindANormalSend(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	_, connection := connectWithSmallBuffer(t, "", receiver)
	payload, high := make([]byte, 4096), pullwire.SendOptions{Priority: pullwire.PriorityHigh}
	// The normal buffer stays full, because nothing acknowledges this message.
	must(connection.Send(ctx, payload, pullwire.SendOptions{}))
	check(must(receiver.Receive(ctx)).Consume())
	go connection.Send(ctx, payload, pullwire.SendOptions{})
	wait := startGoroutines(10, func(int) {
		completion := must(connection.Deliver(ctx, payload, high))
		if completion.Acknowledge(); completion.Priority != pullwire.PriorityHigh {
			t.Errorf("the completion has the priority %d", completion.Priority)
		}
	})
	for count := 0; count < 10; count++ {
		message := must(receiver.Receive(ctx))
		expectEqual(t, message.Priority, pullwire.PriorityHigh)
		check(message.Consume())
	}
	wait()
}
