// Usage: gateway CREDENTIALS_DIRECTORY OUTBOX_DIRECTORY NAME=ADDRESS... < lines of "ACCOUNT TEXT"
//
// It exits with 0 only if it has sent every line, each was delivered, and no loss was reported.
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"pullwire"
	"sync/atomic"
)

var exitStatus atomic.Int32

func main() {
	sender := must(pullwire.OpenSender(pullwire.SenderOptions{
		Credentials: must(pullwire.LoadCredentials(os.Args[1])), OutboxDirectory: os.Args[2],
		HandleCompletion: printOutcome, HandleEvent: printReport}))
	seeds := must(pullwire.ParseReceiverAddresses(os.Args[3:]...))
	group := must(sender.ConnectGroup(pullwire.GroupOptions{Name: "ledger", Members: seeds, LaneCount: 8}))
	if tag, err := sendLines(group); err != nil {
		printFailure(fmt.Sprintf("line %d was not sent: %v", tag, err))
	}
	if err := sender.Shutdown(context.Background()); err != nil {
		printFailure(err)
	}
	os.Exit(int(exitStatus.Load()))
}

// sendLines returns the number of the line at which it has stopped.
func sendLines(group *pullwire.Group) (uint64, error) {
	lastTag, _ := group.LastStoredTag() // After a restart, the outbox has the lines up to this one.
	input := bufio.NewReader(os.Stdin)
	for tag := uint64(1); ; tag++ {
		line, err := input.ReadBytes('\n')
		if err == io.EOF && len(line) == 0 {
			return tag, nil
		} else if err == io.EOF {
			return tag, errors.New("it does not end with a newline")
		} else if err == nil && tag > lastTag {
			options := pullwire.SendOptions{Tag: tag}
			// The lines of an account keep their order.
			if _, err = fmt.Sscan(string(line), &options.Key); err == nil {
				_, err = group.Send(context.Background(), line[:len(line)-1], options)
			}
		}
		if err != nil {
			return tag, err
		}
	}
}

// After an error, the outcome stays in the outbox and comes again.
func printOutcome(completion *pullwire.Completion) error {
	if completion.Outcome != pullwire.Delivered {
		exitStatus.Store(1)
	}
	if _, err := fmt.Println(completion.Tag, completion.Outcome); err != nil {
		return fmt.Errorf("cannot write to the standard output: %w", err)
	}
	return nil
}

// After a panic, the report comes again at the next start.
func printReport(_ *pullwire.Sender, event pullwire.Event) {
	switch event.Kind {
	case pullwire.EventStorageDamaged, pullwire.EventReceiptsLost, pullwire.EventOutboxBehind:
		must(0, printFailure(fmt.Sprintf("%+v", event)))
	}
}

func printFailure(failure any) error {
	exitStatus.Store(1)
	_, err := fmt.Fprintln(os.Stderr, failure)
	return err
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
