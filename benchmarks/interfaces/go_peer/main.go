// The Go end of compare_interfaces.py, which describes the arguments.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"pullwire"
	"strconv"
	"sync/atomic"
	"time"
)

func runReceiver(credentials *pullwire.Credentials, size int) {
	receiver := must(pullwire.OpenReceiver(pullwire.ReceiverOptions{
		Credentials: credentials, Listen: []string{"127.0.0.1:0"}, ReceiptsInMemory: true,
		LinkRate: 100 * 125_000_000, IOThreads: 1,
	}))
	fmt.Println(receiver.Addresses()[0])
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		batch := must(receiver.ReceiveBatch(ctx, 256))
		for _, message := range batch {
			if len(message.Payload) != size || message.Payload[size-1] != 'x' {
				log.Fatal("unexpected payload")
			}
		}
		must(0, batch.Consume())
	}
}

func runSender(credentials *pullwire.Credentials, address string, seconds, codecIndex int) {
	var deliveredCount atomic.Int64
	sender := must(pullwire.OpenSender(pullwire.SenderOptions{
		Credentials: credentials, OutboxInMemory: true, Compression: pullwire.Compression(codecIndex),
		HandleCompletion: func(completion *pullwire.Completion) error {
			if completion.Outcome == pullwire.Delivered {
				deliveredCount.Add(1)
			}
			return nil
		},
	}))
	connection := must(sender.Connect(pullwire.ConnectOptions{Name: "receiver", Addresses: []string{address}}))
	payload := must(io.ReadAll(os.Stdin))
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(seconds)*time.Second)
	defer cancel()
	var err error
	for err == nil {
		_, err = connection.Send(ctx, payload, pullwire.SendOptions{})
	}
	if err != context.DeadlineExceeded {
		log.Fatal(err)
	}
	fmt.Println(deliveredCount.Load())
	sender.Close()
}

func main() {
	credentials := must(pullwire.LoadCredentialFiles(pullwire.CredentialSources{
		Certificate: os.Args[1], PrivateKey: os.Args[2], Authority: os.Args[3],
	}))
	if len(os.Args) == 5 {
		runReceiver(credentials, must(strconv.Atoi(os.Args[4])))
	}
	runSender(credentials, os.Args[5], must(strconv.Atoi(os.Args[6])), must(strconv.Atoi(os.Args[7])))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
