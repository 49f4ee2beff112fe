package tests

import (
	"context"
	"errors"
	"pullwire"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
)

// The ways in which a callback can end without returning.
var failures = map[string]func(){
	"panic":     func() { panic("injected") },
	"panic_nil": func() { panic(nil) },
	"Goexit":    runtime.Goexit,
}

func forEachFailure(t *testing.T, run func(t *testing.T, fail func())) {
	t.Parallel()
	for name, fail := range failures {
		fail := fail
		t.Run(name, func(t *testing.T) { run(t, fail) })
	}
}

func TestFailingAuthorizeRefusesAndIsLogged(t *testing.T) {
	forEachFailure(t, func(t *testing.T, fail func()) {
		ctx := beginTest(t)
		var isFixed, isLogged, isRefused atomic.Bool
		pair := openPair(t, pullwire.SenderOptions{
			Log: ignoreLog,
			HandleEvent: func(_ *pullwire.Sender, event pullwire.Event) {
				if errors.Is(event.Err, pullwire.ErrUnauthorized) {
					isRefused.Store(true)
				}
				fail()
			},
		}, pullwire.ReceiverOptions{
			Authorize: func(name string) bool {
				if !isFixed.Load() {
					fail()
				}
				return name == "sender.test"
			},
			Log: func(level pullwire.LogLevel, text string) {
				if level == pullwire.LogError && strings.HasPrefix(text, "Authorize") && !isLogged.Swap(true) {
					fail()
				}
			},
		})
		waitUntil(ctx, func() bool { return isLogged.Load() && isRefused.Load() })
		isFixed.Store(true)
		startConsuming(pair.Receiver)
		expectEqual(t, must(pair.Connection.Deliver(ctx, nil, pullwire.SendOptions{})).Outcome, pullwire.Delivered)
	})
}

func TestOutcomeOfAFailingHandlerIsKept(t *testing.T) {
	forEachFailure(t, func(t *testing.T, fail func()) {
		ctx := beginTest(t)
		receiver := openReceiver(t, pullwire.ReceiverOptions{})
		startConsuming(receiver)
		directory, errFull := t.TempDir(), errors.New("the disk is full")
		sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: directory, HandleCompletion: func(c *pullwire.Completion) error {
			if c.Tag == 2 {
				return errFull
			} else if c.Tag == 4 {
				fail()
			}
			return nil
		}})
		connection := connectTo(sender, receiver)
		for _, tag := range listTags(5) {
			sendTag(ctx, connection, tag)
		}
		expectError(t, sender.Shutdown(ctx), errFull)
		completions := must(sender.ReceiveCompletions(ctx))
		expectEqual(t, []uint64{completions[0].Tag, completions[1].Tag}, []uint64{2, 4})
		sender.Close()
		entries := must(openSender(t, pullwire.SenderOptions{OutboxDirectory: directory}).ReadOutbox(ctx, "agg", 0))
		expectEqual(t, []any{len(entries), entries[0].Tag, entries[1].Tag}, []any{2, uint64(2), uint64(4)})
	})
}

func TestHandleEventMayUseAndCloseItsEndpoint(t *testing.T) {
	ctx := beginTest(t)
	senderResult, receiverResult := make(chan error, 1), make(chan error, 1)
	receiver := openReceiver(t, pullwire.ReceiverOptions{HandleEvent: func(receiver *pullwire.Receiver, _ pullwire.Event) {
		check(must(receiver.Receive(ctx)).Consume())
		check(receiveValue(ctx, senderResult))
		receiverResult <- receiver.Shutdown(ctx)
	}})
	connections := make(chan *pullwire.Connection, 1)
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: t.TempDir(), HandleEvent: func(sender *pullwire.Sender, _ pullwire.Event) {
		sendTag(ctx, <-connections, 1)
		check(sender.Flush(ctx))
		senderResult <- sender.Close()
	}})
	connections <- connectTo(sender, receiver)
	check(receiveValue(ctx, receiverResult))
}

func TestHandleEventMayShutDownItsConsumer(t *testing.T) {
	forEachDriver(t, func(t *testing.T, l *ledger) {
		result := make(chan error, 1)
		consumer := must(pullwire.OpenConsumer(l.db, pullwire.ConsumerOptions{
			Apply: insertMessages,
			Receiver: completeReceiverOptions(pullwire.ReceiverOptions{HandleEvent: func(receiver *pullwire.Receiver, event pullwire.Event) {
				if event.Kind == pullwire.EventConnected {
					result <- receiver.Shutdown(context.Background())
				}
			}}),
		}))
		defer consumer.Close()
		connectTo(openSender(t, pullwire.SenderOptions{}), consumer.Receiver())
		check(receiveValue(l.ctx, result))
	})
}

func TestAuthorizeMayCloseItsReceiver(t *testing.T) {
	ctx := beginTest(t)
	result, receivers := make(chan error, 1), make(chan *pullwire.Receiver, 1)
	receiver := openReceiver(t, pullwire.ReceiverOptions{Authorize: func(string) bool {
		result <- (<-receivers).Close()
		return true
	}})
	receivers <- receiver
	connectTo(openSender(t, pullwire.SenderOptions{}), receiver)
	check(receiveValue(ctx, result))
}

func TestReportComesAgainUntilItIsHandled(t *testing.T) {
	ctx := beginTest(t)
	receiverReports := make(chan pullwire.Event, 16)
	receiver := openReceiver(t, pullwire.ReceiverOptions{
		ReceiptDirectory: t.TempDir(),
		HandleEvent: func(_ *pullwire.Receiver, event pullwire.Event) {
			if event.Kind == pullwire.EventOutboxBehind {
				receiverReports <- event
			}
		},
	})
	startConsuming(receiver)
	options := pullwire.SenderOptions{OutboxName: "spool", OutboxDirectory: t.TempDir()}
	tag := uint64(0)
	// runSender returns the reports of one start, for each of which it calls handle.
	runSender := func(isExplicit bool, handle func(*pullwire.Sender)) (reports []pullwire.Event) {
		var storedCount atomic.Int32
		options.ExplicitAcknowledgement = isExplicit
		options.HandleEvent = func(sender *pullwire.Sender, event pullwire.Event) {
			if event.Kind == pullwire.EventStored {
				storedCount.Add(1)
			} else if event.Kind == pullwire.EventOutboxBehind {
				reports = append(reports, event)
				handle(sender)
			}
		}
		sender := openSender(t, options)
		connection := connectTo(sender, receiver)
		// A report precedes the first outcome, and so the second EventStored.
		for count := int32(1); count <= 2; count++ {
			tag++
			must(connection.Deliver(ctx, nil, pullwire.SendOptions{Tag: tag})).Acknowledge()
			waitUntil(ctx, func() bool { return storedCount.Load() >= count })
		}
		check(sender.Close())
		return reports
	}
	doNothing := func(*pullwire.Sender) {}
	expectEqual(t, len(runSender(false, doNothing)), 0)

	options.OutboxDirectory = t.TempDir()
	settledTags := runSender(false, func(*pullwire.Sender) { panic("injected") })[0].SettledTags[0]
	expectEqual(t, []any{settledTags.HasThroughTag, settledTags.ThroughTag}, []any{true, uint64(2)})
	expectEqual(t, len(runSender(true, doNothing)), 1)
	expectEqual(t, len(runSender(false, doNothing)), 1)
	expectEqual(t, len(runSender(false, doNothing)), 0)

	options.OutboxDirectory = t.TempDir()
	expectEqual(t, len(runSender(true, func(sender *pullwire.Sender) { check(sender.AcknowledgeReports()) })), 1)
	expectEqual(t, len(runSender(true, doNothing)), 0)
	expectEqual(t, receiveValue(ctx, receiverReports).PeerName, "gw1")
	waitUntil(ctx, func() bool { return must(receiver.Statistics(false)).UnacknowledgedReports == 0 })
}
