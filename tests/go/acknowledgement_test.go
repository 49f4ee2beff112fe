package tests

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"pullwire"
	"sync/atomic"
	"testing"
	"time"
)

func TestAcknowledgementOmitsAReportWhoseHandlerHasPanicked(t *testing.T) {
	ctx := beginTest(t)
	var isFixed atomic.Bool
	handledTags, panickedTags := make(chan uint64, 16), make(chan uint64, 1024)
	receiver := openReceiver(t, pullwire.ReceiverOptions{
		ReceiptDirectory: t.TempDir(),
		HandleEvent: func(_ *pullwire.Receiver, event pullwire.Event) {
			if event.Kind != pullwire.EventOutboxBehind {
				return
			}
			tag := event.SettledTags[0].ThroughTag
			if tag == 1 && !isFixed.Load() {
				panickedTags <- tag
				panic("injected")
			}
			handledTags <- tag
		},
	})
	startConsuming(receiver)
	deliverFromEmptyOutbox := func(outboxName string, tag uint64) {
		sender := openSender(t, pullwire.SenderOptions{OutboxName: outboxName, OutboxDirectory: t.TempDir()})
		must(connectTo(sender, receiver).Deliver(ctx, nil, pullwire.SendOptions{Tag: tag}))
		check(sender.Close())
	}
	deliverFromEmptyOutbox("first", 1)
	deliverFromEmptyOutbox("second", 2)
	deliverFromEmptyOutbox("first", 3)
	receiveValue(ctx, panickedTags)
	deliverFromEmptyOutbox("second", 4)
	expectEqual(t, receiveValue(ctx, handledTags), uint64(2))
	isFixed.Store(true)
	expectEqual(t, receiveValue(ctx, handledTags), uint64(1))
	waitUntil(ctx, func() bool { return must(receiver.Statistics(false)).UnacknowledgedReports == 0 })
}

func TestUnacknowledgedReportFlagsMessagesOnlyWithExplicitAcknowledgement(t *testing.T) {
	ctx := beginTest(t)
	for _, isExplicit := range []bool{false, true} {
		receiver, isFlagged := openReceiver(t, pullwire.ReceiverOptions{ReceiptDirectory: t.TempDir()}), false
		for _, directory := range []string{t.TempDir(), t.TempDir()} {
			sender := openSender(t, pullwire.SenderOptions{
				OutboxName: "main", OutboxDirectory: directory, ArbitraryTags: true, ExplicitAcknowledgement: isExplicit,
			})
			connection := connectTo(sender, receiver)
			for _, tag := range listTags(2) {
				must(connection.Send(ctx, nil, pullwire.SendOptions{Tag: tag}))
				batch := must(receiver.ReceiveBatch(ctx, 1))
				isFlagged = batch[0].Redelivered
				batch.Consume()
				must(sender.ReceiveCompletion(ctx))
			}
			check(sender.Close())
		}
		expectEqual(t, isFlagged, isExplicit)
	}
}

func TestDamageReportComesAgainUntilItIsHandled(t *testing.T) {
	ctx := beginTest(t)
	receiver, directory := openReceiver(t, pullwire.ReceiverOptions{}), t.TempDir()
	check(receiver.Pause())
	startConsuming(receiver)
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: directory})
	connection := connectTo(sender, receiver)
	for _, tag := range listTags(40) {
		must(connection.Send(ctx, make([]byte, 256<<10), pullwire.SendOptions{Tag: tag}))
	}
	sender.Close()
	check(os.Remove(must(filepath.Glob(directory + "/*.segment"))[0]))
	check(receiver.Resume())
	// reportsDamage starts the sender, and returns once the handler has got all events of the drain.
	reportsDamage := func(handleReport func()) bool {
		var hasReport, isDisconnected atomic.Bool
		sender := openSender(t, pullwire.SenderOptions{
			OutboxDirectory:  directory,
			HandleCompletion: func(*pullwire.Completion) error { return nil },
			HandleEvent: func(_ *pullwire.Sender, event pullwire.Event) {
				if event.Kind == pullwire.EventDisconnected {
					isDisconnected.Store(true)
				} else if event.Kind == pullwire.EventStorageDamaged {
					hasReport.Store(true)
					handleReport()
				}
			},
		})
		defer sender.Close()
		must(connectTo(sender, receiver).Deliver(ctx, nil, pullwire.SendOptions{})).Acknowledge()
		check(receiver.DisconnectSender("gw1"))
		waitUntil(ctx, isDisconnected.Load)
		return hasReport.Load()
	}
	expectEqual(t, reportsDamage(func() { panic("injected") }), true)
	expectEqual(t, reportsDamage(func() {}), true)
	expectEqual(t, reportsDamage(func() {}), false)
}

// abandonMessages returns a sender in memory whose messages end without a receiver at its stop.
func abandonMessages(t *testing.T, count int, handle func(*pullwire.Completion) error) *pullwire.Sender {
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	check(receiver.Pause())
	sender := openSender(t, pullwire.SenderOptions{HandleCompletion: handle})
	connection := connectTo(sender, receiver)
	for _, tag := range listTags(count) {
		must(connection.TrySend(nil, pullwire.SendOptions{Tag: tag}))
	}
	return sender
}

func TestReceiveCompletionWaitsForTheHandler(t *testing.T) {
	ctx := beginTest(t)
	mayFail := make(chan bool)
	sender := abandonMessages(t, 1, func(*pullwire.Completion) error { <-mayFail; return errors.New("injected") })
	expectError(t, sender.Shutdown(limitContext(t, 0)), context.DeadlineExceeded)
	expectError(t, getError(sender.ReceiveCompletion(limitContext(t, 50*time.Millisecond))), context.DeadlineExceeded)
	close(mayFail)
	expectEqual(t, must(sender.ReceiveCompletion(ctx)).Tag, uint64(1))
	expectError(t, getError(sender.ReceiveCompletion(ctx)), pullwire.ErrClosed)
}

func TestCloseWaitsForTheOutcomesOfAnOutboxInMemory(t *testing.T) {
	t.Parallel()
	// The calls take longer together than Close waits for a single one.
	const messageCount = 300
	var handledCount atomic.Int32
	sender := abandonMessages(t, messageCount, func(*pullwire.Completion) error {
		time.Sleep(5 * time.Millisecond)
		handledCount.Add(1)
		return nil
	})
	expectError(t, sender.Close(), pullwire.ErrTimeout)
	expectEqual(t, handledCount.Load(), messageCount)
}

func TestConsumeThatFailsDuringCloseHasNoEffect(t *testing.T) {
	ctx := beginTest(t)
	const messageCount = 64
	for round := 0; round < 10; round++ {
		receiver := openReceiver(t, pullwire.ReceiverOptions{ReceiptDirectory: t.TempDir()})
		sender := openSender(t, pullwire.SenderOptions{})
		connection := connectTo(sender, receiver)
		messages := map[uint64]*pullwire.Message{}
		for _, tag := range listTags(messageCount) {
			sendTag(ctx, connection, tag)
			messages[tag] = must(receiver.Receive(ctx))
		}
		results := map[uint64]error{}
		wait := startGoroutines(1, func(int) { receiver.Close() })
		for _, tag := range listTags(messageCount) {
			results[tag] = messages[tag].Consume()
		}
		wait()
		sender.Close()
		for range messages {
			completion := must(sender.ReceiveCompletion(ctx))
			if err := results[completion.Tag]; err != nil && completion.Outcome == pullwire.Delivered {
				t.Fatalf("the tag %d is delivered, although Consume has returned %v", completion.Tag, err)
			}
		}
	}
}
