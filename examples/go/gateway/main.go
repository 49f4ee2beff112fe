// Usage: gateway CREDENTIALS_DIRECTORY OUTBOX_DIRECTORY NAME=ADDRESS... < lines of "ACCOUNT TEXT"
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"pullwire"
)

func main() {
	sender := must(pullwire.OpenSender(pullwire.SenderOptions{
		Credentials: must(pullwire.LoadCredentials(os.Args[1])), OutboxDirectory: os.Args[2],
		HandleCompletion: func(completion *pullwire.Completion) error {
			_, err := fmt.Println(completion.Tag, completion.Outcome)
			return err // The outbox keeps an outcome until it is recorded.
		}}))
	seeds := must(pullwire.ParseReceiverAddresses(os.Args[3:]...))
	group := must(sender.ConnectGroup(pullwire.GroupOptions{Name: "ledger", Members: seeds, LaneCount: 8}))
	lastTag, _ := group.LastStoredTag() // After a restart, the outbox has the lines up to this one.
	ctx, input := context.Background(), bufio.NewReader(os.Stdin)
	line, err := input.ReadBytes('\n')
	for tag := uint64(1); err == nil; tag++ {
		if tag > lastTag {
			options := pullwire.SendOptions{Tag: tag}
			must(fmt.Sscan(string(line), &options.Key)) // The lines of an account keep their order.
			must(group.Send(ctx, line[:len(line)-1], options))
		}
		line, err = input.ReadBytes('\n')
	}
	must(0, sender.Shutdown(ctx))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
