package tests

import (
	"context"
	"errors"
	"pullwire"
	"testing"
)

func TestHigherTagWaitsForASendWithALowerOne(t *testing.T) {
	ctx := beginTest(t)
	receiver := openReceiver(t, pullwire.ReceiverOptions{})
	check(receiver.Pause())
	payload := make([]byte, 1<<16)
	sender := openSender(t, pullwire.SenderOptions{OutboxDirectory: t.TempDir(), OutboxMaxSize: 1 << 20, MaxMessageSize: 1 << 16})
	group := must(sender.ConnectGroup(pullwire.GroupOptions{Name: "ledger", LaneCount: 4,
		Members: []pullwire.ReceiverAddress{{Name: "agg", Addresses: receiver.Addresses()}}}))
	tag := uint64(1)
	for getError(group.TrySend(payload, pullwire.SendOptions{Tag: tag})) == nil {
		tag++
	}

	lowerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	lowerResult, urgentResult := make(chan error, 1), make(chan error, 1)
	go func() { lowerResult <- getError(group.Send(lowerContext, payload, pullwire.SendOptions{Tag: tag})) }()
	urgent := pullwire.SendOptions{Tag: tag + 1, Priority: pullwire.PriorityHigh}
	// A message that is too large shows the block, and is never accepted.
	waitUntil(ctx, func() bool {
		return errors.Is(getError(group.TrySend(append(payload, 0), urgent)), pullwire.ErrWouldBlock)
	})
	expectError(t, getError(group.TrySend(nil, urgent)), pullwire.ErrWouldBlock)
	go func() { urgentResult <- getError(group.Send(ctx, nil, urgent)) }()
	cancel()
	expectError(t, receiveValue(ctx, lowerResult), context.Canceled)
	check(receiveValue(ctx, urgentResult))

	// While the refused tag is missing, the application may hold others behind it.
	must(group.Send(ctx, nil, pullwire.SendOptions{Tag: tag, Priority: pullwire.PriorityHigh}))
	must(group.Send(ctx, nil, pullwire.SendOptions{Tag: tag + 3, Priority: pullwire.PriorityHigh}))
	expectError(t, getError(group.Send(ctx, nil, pullwire.SendOptions{Tag: tag + 2})), pullwire.ErrInvalidArgument)
}
