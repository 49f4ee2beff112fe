package tests

import (
	"context"
	"errors"
	"io"
	"os"
	"pullwire"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
)

func listCalls(ctx context.Context, pair *pullwire.TestPair) []func() error {
	sender, connection, receiver := pair.Sender, pair.Connection, pair.Receiver
	target := pullwire.ReceiverAddress{Name: "receiver.test", Addresses: receiver.Addresses()}
	return []func() error{
		func() error { return getError(connection.Send(ctx, nil, pullwire.SendOptions{})) },
		func() error { return getError(connection.TrySend(nil, pullwire.SendOptions{})) },
		func() error { return getError(connection.Deliver(ctx, nil, pullwire.SendOptions{})) },
		func() error { return getError(connection.RecoveredState()) },
		func() error { return connection.Flush(ctx) },
		func() error { return connection.Announce(1, 0) },
		func() error { return connection.SetInputBacklog(pullwire.InputBacklog{}) },
		func() error {
			return getError(sender.Connect(pullwire.ConnectOptions{Name: target.Name, Addresses: target.Addresses}))
		},
		func() error {
			return getError(sender.ConnectGroup(pullwire.GroupOptions{Members: []pullwire.ReceiverAddress{target}}))
		},
		func() error { return getError(sender.Statistics()) },
		func() error { return getError(sender.RecoveredNames()) },
		func() error { return getError(sender.ReadOutbox(ctx, "other", 0)) },
		func() error { return sender.RemoveFromOutbox(ctx, "other", 0) },
		func() error { return sender.Cancel(ctx, pullwire.MessageID{}) },
		func() error { return sender.RemoveUplink(pullwire.Uplink{Interface: "absent"}) },
		func() error { return sender.SetCredentials(nil) },
		func() error { return sender.WriteMetrics(io.Discard) },
		func() error { return sender.Flush(ctx) },
		func() error { return pair.SetOutage(false) },
		func() error {
			batch, err := receiver.ReceiveBatch(ctx, 16)
			batch.Consume()
			return err
		},
		func() error { return getError(receiver.Statistics(true)) },
		func() error { return receiver.WriteMetrics(io.Discard) },
		func() error { return receiver.SetSenderPolicy("other", pullwire.SenderPolicy{}) },
		func() error { return receiver.SetLinkRate(0) },
		func() error { return receiver.SetCredentials(nil) },
		func() error { return receiver.DisconnectSender("other") },
		func() error { return receiver.AcknowledgeLostReceipts("other") },
		receiver.Resume,
	}
}

func TestCloseEndsConcurrentCallsAndRefusesLaterOnes(t *testing.T) {
	ctx := beginTest(t)
	for round := 0; round < 5; round++ {
		pair := openPair(t, pullwire.SenderOptions{Log: ignoreLog}, pullwire.ReceiverOptions{Log: ignoreLog})
		calls := listCalls(ctx, pair)
		var callCount atomic.Int32
		wait := startGoroutines(len(calls), func(index int) {
			for !errors.Is(calls[index](), pullwire.ErrClosed) {
				check(ctx.Err())
				callCount.Add(1)
				runtime.Gosched()
			}
		})
		waitUntil(ctx, func() bool { return callCount.Load() > 1000 })
		startGoroutines(4, func(index int) {
			[]func() error{pair.Sender.Close, pair.Receiver.Close,
				func() error { return pair.Sender.Shutdown(ctx) },
				func() error { return pair.Receiver.Shutdown(ctx) }}[index]()
		})()
		wait()
		for _, call := range calls {
			expectError(t, call(), pullwire.ErrClosed)
		}
		check(pair.Sender.Close())
	}
}

func TestCloseGivesEachMessageInMemoryAnOutcome(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	check(pair.SetOutage(true))
	for _, tag := range listTags(100) {
		sendTag(ctx, pair.Connection, tag)
	}
	expectError(t, pair.Sender.Close(), pullwire.ErrTimeout)
	completions := must(pair.Sender.ReceiveCompletions(ctx))
	pullwire.AcknowledgeAll(completions)
	expectEqual(t, len(completions), 100)
	expectError(t, getError(pair.Sender.ReceiveCompletion(ctx)), pullwire.ErrClosed)
}

func TestOutboxKeepsWhatIsNotAcknowledged(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	options := pullwire.SenderOptions{OutboxDirectory: t.TempDir()}
	sender := openSender(t, options)
	connection := connectTo(sender, receiver)
	var completions []*pullwire.Completion
	for _, tag := range listTags(2) {
		sendTag(ctx, connection, tag)
		check(must(receiver.Receive(ctx)).Consume())
		completions = append(completions, must(sender.ReceiveCompletion(ctx)))
	}
	pendingID := sendTag(ctx, connection, 3)
	expectError(t, sender.Shutdown(limitContext(t, 0)), context.DeadlineExceeded)
	completions[0].Acknowledge()
	sender.Close()
	completions[1].Acknowledge()

	sender = openSender(t, options)
	expectEqual(t, must(sender.RecoveredNames()), []string{"agg"})
	entries := must(sender.ReadOutbox(ctx, "agg", 0))
	expectEqual(t, []any{len(entries), entries[0].Tag, entries[0].Outcome}, []any{2, uint64(2), pullwire.Delivered})
	expectEqual(t, entries[1], pullwire.OutboxEntry{
		ID: pendingID, Tag: 3, HasTag: true, Pending: true, Payload: []byte("payload"), HasPayload: true,
	})
	check(sender.RemoveFromOutbox(ctx, "agg", pendingID.Sequence))
	expectEqual(t, must(connectTo(sender, receiver).RecoveredState()),
		pullwire.RecoveredState{PendingTags: []uint64{3}, LastStoredTag: 3, HasLastStoredTag: true})
}

func TestGarbageCollectorReleasesAMessageButClosesNoEndpoint(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	func() {
		sender := must(pullwire.OpenSender(pullwire.SenderOptions{
			Credentials: loadCredentials("gw1"), OutboxInMemory: true, UDPOnly: true,
			HandleEvent: func(sender *pullwire.Sender, event pullwire.Event) {
				if event.Kind == pullwire.EventDisconnected {
					sender.Close()
				}
			},
			Log: ignoreLog,
		}))
		sendTag(ctx, connectTo(sender, receiver), 1)
		must(receiver.Receive(ctx))
	}()
	redelivered := make(chan *pullwire.Message, 1)
	go func() { redelivered <- must(receiver.Receive(ctx)) }()
	waitUntil(ctx, func() bool { runtime.GC(); return len(redelivered) > 0 })
	message := <-redelivered
	expectEqual(t, []any{message.Tag, message.Redelivered}, []any{uint64(1), true})
	expectEqual(t, must(receiver.Statistics(false)).ConnectionCount, 1)
}

func TestProcessExitLosesNoOutcome(t *testing.T) {
	ctx := beginTest(t)
	if childDirectory != "" {
		pair := openPair(t, pullwire.SenderOptions{Log: ignoreLog}, pullwire.ReceiverOptions{Log: ignoreLog})
		calls := listCalls(ctx, pair)
		startGoroutines(len(calls), func(index int) {
			for {
				calls[index]()
				runtime.Gosched()
			}
		})
		sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: childDirectory})
		connection := must(sender.Connect(pullwire.ConnectOptions{Name: "agg", Addresses: []string{childAddress}}))
		for _, tag := range listTags(20) {
			sendTag(ctx, connection, tag)
		}
		syscall.Exit(0)
	}
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	finishConsuming, directory := startConsuming(receiver), t.TempDir()
	runChildProcess(ctx, t, directory, receiver.Addresses()[0])
	var deliveredTags []uint64
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: directory, HandleCompletion: func(c *pullwire.Completion) error {
		if c.Outcome == pullwire.Delivered {
			deliveredTags = append(deliveredTags, c.Tag)
		}
		return nil
	}})
	connectTo(sender, receiver)
	check(sender.Shutdown(ctx))
	expectEqual(t, sortTags(deliveredTags), listTags(20))
	expectEqual(t, finishConsuming(), listTags(20))
}

func TestAcknowledgementsAreStoredWithoutClose(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	defer startConsuming(receiver)()
	for round := 0; round < 10; round++ {
		options, hasHandler := pullwire.SenderOptions{OutboxDirectory: t.TempDir()}, round%2 == 0
		var sender atomic.Pointer[pullwire.Sender]
		if hasHandler {
			options.HandleCompletion = func(*pullwire.Completion) error {
				// This returns once the sender has stopped.
				if err := sender.Load().Shutdown(limitContext(t, 0)); !errors.Is(err, context.DeadlineExceeded) {
					return err
				}
				return nil
			}
		}
		sender.Store(openSender(t, options))
		directory := must(os.Open(options.OutboxDirectory))
		defer directory.Close()
		sendTag(ctx, connectTo(sender.Load(), receiver), 1)
		check(sender.Load().Shutdown(ctx))
		if !hasHandler {
			must(sender.Load().ReceiveCompletion(ctx)).Acknowledge()
		}

		// The directory is unlocked only once the acknowledgement is stored.
		check(syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
		check(syscall.Flock(int(directory.Fd()), syscall.LOCK_UN))
		options.HandleCompletion = nil
		successor := openSender(t, options)
		connectTo(successor, receiver)
		check(successor.Shutdown(ctx))
		expectError(t, getError(successor.ReceiveCompletion(ctx)), pullwire.ErrClosed)
	}
}
