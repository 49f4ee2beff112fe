package tests

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"pullwire"
	"strings"
	"testing"
	"time"
)

func TestMessageKeepsItsOptionsAndGetsItsReply(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{Compression: pullwire.CompressionLZ4},
		pullwire.ReceiverOptions{KnownHeaders: []string{"schema"}})
	payload := bytes.Repeat([]byte("a\x00\xff"), 400_000)
	headers := []pullwire.Header{{Name: "schema", Value: "2", MustUnderstand: true}}
	id := must(pair.Connection.Send(ctx, payload, pullwire.SendOptions{Tag: 7, Unordered: true, Headers: headers}))

	message := must(pair.Receiver.Receive(ctx))
	expectError(t, message.ConsumeWithReply(make([]byte, pullwire.MaxReplySize+1)), pullwire.ErrInvalidArgument)
	check(message.ConsumeWithReply([]byte("o\x00k")))
	completion := must(pair.Sender.ReceiveCompletion(ctx))
	expectEqual(t, message.MessageData, pullwire.MessageData{
		Payload: payload, ID: id, SenderName: "sender.test", ConnectionName: "receiver.test", Tag: 7,
		Headers: headers, Unordered: true, DeliveryCount: 1, Epoch: message.Epoch,
	})
	expectEqual(t, []any{completion.ID, completion.Tag, completion.Outcome.String(), string(completion.Reply)},
		[]any{id, uint64(7), "delivered", "o\x00k"})
}

func TestPayloadMayBeEmptyOrPartOfAStructWithPointers(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	record := &struct {
		next    *int
		payload [8]byte
	}{next: new(int)}
	for _, payload := range [][]byte{nil, record.payload[:]} {
		must(pair.Connection.Send(ctx, payload, pullwire.SendOptions{}))
		message := must(pair.Receiver.Receive(ctx))
		expectEqual(t, message.Payload, append([]byte{}, payload...))
		check(message.ConsumeWithReply(payload))
	}
}

func TestReleasedMessagesComeAgainInOrder(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	sendTag(ctx, pair.Connection, 1)
	sendTag(ctx, pair.Connection, 2)
	pullwire.Batch{must(pair.Receiver.Receive(ctx)), must(pair.Receiver.Receive(ctx))}.Release()
	first := must(pair.Receiver.Receive(ctx))
	expectEqual(t, []any{first.Tag, first.Redelivered, first.DeliveryCount}, []any{uint64(1), true, 2})
	first.ReleaseAfter(-time.Second)
	check(must(pair.Receiver.Receive(ctx)).Reject(42, "no\x00funds"))
	completion := must(pair.Sender.ReceiveCompletion(ctx))
	expectEqual(t, []any{completion.Tag, completion.Outcome, completion.RejectionCode, completion.RejectionReason},
		[]any{uint64(1), pullwire.Rejected, uint32(42), "no\x00funds"})
}

func TestCopiesOfAMessageAndACompletionAreSettledOnce(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	sendTag(ctx, pair.Connection, 1)
	message := must(pair.Receiver.Receive(ctx))
	messageCopy := *message
	check(pullwire.Batch{message, &messageCopy, {}}.Consume())
	expectError(t, messageCopy.Reject(1, ""), pullwire.ErrInvalidArgument)
	expectEqual(t, messageCopy.IsExpired(), false)
	completion := must(pair.Sender.ReceiveCompletion(ctx))
	completionCopy := *completion
	pullwire.AcknowledgeAll([]*pullwire.Completion{completion, &completionCopy, {}})
	expectEqual(t, completion.Outcome, pullwire.Delivered)
	expectEqual(t, must(pair.Sender.Statistics()).Connections[0].BufferedBytes, 0)
}

func TestCancelledAndExpiredMessagesAreNotDelivered(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{}, pullwire.ReceiverOptions{})
	check(pair.Receiver.Pause())
	check(pair.Sender.Cancel(ctx, sendTag(ctx, pair.Connection, 1)))
	cancelled := must(pair.Sender.ReceiveCompletion(ctx))
	expired := must(pair.Connection.Deliver(ctx, nil, pullwire.SendOptions{ExpiresAt: time.Unix(0, 0)}))
	expectEqual(t, []any{cancelled.Outcome, cancelled.Cancellation, expired.Outcome, expired.Cancellation},
		[]any{pullwire.NotDelivered, pullwire.CancellationRequested, pullwire.NotDelivered, pullwire.CancellationExpired})

	check(pair.Receiver.Resume())
	startConsuming(pair.Receiver)
	distant := pullwire.SendOptions{ExpiresAt: time.Date(2300, 1, 1, 0, 0, 0, 0, time.UTC)}
	expectEqual(t, must(pair.Connection.Deliver(ctx, nil, distant)).Outcome, pullwire.Delivered)
}

func TestInvalidArgumentsAreErrors(t *testing.T) {
	ctx := beginTest(t)
	pair := openPair(t, pullwire.SenderOptions{MaxMessageSize: 1024}, pullwire.ReceiverOptions{})
	credentials := loadCredentials("gw1")
	for index, err := range []error{
		getError(pullwire.OpenSender(pullwire.SenderOptions{OutboxInMemory: true})),
		getError(pullwire.OpenSender(pullwire.SenderOptions{Credentials: credentials})),
		getError(pullwire.OpenSender(pullwire.SenderOptions{Credentials: credentials, OutboxDirectory: "a\x00b"})),
		getError(pullwire.OpenReceiver(pullwire.ReceiverOptions{Credentials: credentials})),
		getError(pullwire.OpenReceiver(pullwire.ReceiverOptions{ReceiptsInMemory: true, Credentials: &pullwire.Credentials{}})),
		getError(pullwire.ParseReceiverAddresses("agg")),
		getError(pair.Sender.Connect(pullwire.ConnectOptions{Name: "a", Addresses: []string{"127.0.0.1:1"}, SendBuffer: -1})),
		getError(pair.Connection.Send(ctx, nil, pullwire.SendOptions{Headers: []pullwire.Header{{Name: "a", Value: "b\x00c"}}})),
		getError(pair.Receiver.ReceiveBatch(ctx, 0)),
		pair.Receiver.SetSenderPolicy("gw1", pullwire.SenderPolicy{Weight: 1<<32 + 1}),
		pair.Sender.SetCredentials(nil),
	} {
		if !errors.Is(err, pullwire.ErrInvalidArgument) {
			t.Errorf("call %d returned %v", index, err)
		}
	}
	var libraryError *pullwire.Error
	if err := getError(pair.Connection.Send(ctx, make([]byte, 1025), pullwire.SendOptions{})); !errors.As(err, &libraryError) ||
		libraryError.Code != pullwire.ErrMessageTooLarge || !strings.Contains(libraryError.Message, "1025") {
		t.Fatalf("an oversized message got %v", err)
	}
}

func TestEncryptedKeyNeedsItsPassphrase(t *testing.T) {
	t.Parallel()
	encrypt := exec.Command("openssl", "pkey", "-in", "pki/gw2/private_key.pem", "-aes256", "-passout", "pass:secret")
	sources := pullwire.CredentialSources{
		Certificate: string(must(os.ReadFile("pki/gw2/certificate.pem"))),
		PrivateKey:  string(must(encrypt.Output())),
		Authority:   string(must(os.ReadFile("pki/gw2/authority.pem"))),
	}
	expectEqual(t, getError(pullwire.ParseCredentials(sources)) != nil, true)
	sources.Passphrase = "secret"
	expectEqual(t, must(pullwire.ParseCredentials(sources)).Name(), "gw2")
}

func TestGroupKeepsTheOrderOfAKeyAndItsLastTag(t *testing.T) {
	ctx := beginTest(t)
	for _, laneCount := range []int{0, 8} {
		receiver := openReceiver(t, pullwire.ReceiverOptions{ReceiptDirectory: t.TempDir()})
		finishConsuming := startConsuming(receiver)
		senderOptions := pullwire.SenderOptions{OutboxDirectory: t.TempDir()}
		members := must(pullwire.ParseReceiverAddresses("agg=" + receiver.Addresses()[0]))
		options := pullwire.GroupOptions{Name: "ledger", Members: members, LaneCount: laneCount}
		sender := openSender(t, senderOptions)
		group := must(sender.ConnectGroup(options))
		for _, tag := range listTags(100) {
			must(group.TrySend(nil, pullwire.SendOptions{Tag: tag}))
		}
		check(group.Flush(ctx))
		expectEqual(t, must(sender.ReceiveCompletion(ctx)).ConnectionIndex, must(group.ConnectionForKey(0)).Index())
		must(group.TrySend(nil, pullwire.SendOptions{Tag: 101, Priority: pullwire.PriorityHigh}))
		check(group.Flush(ctx))
		check(sender.Close())
		expectEqual(t, finishConsuming(), listTags(101))

		group = must(openSender(t, senderOptions).ConnectGroup(options))
		tag, exists := group.LastStoredTag()
		expectEqual(t, []any{tag, exists}, []any{uint64(101), true})
		tag, exists = group.LastHighPriorityTag()
		expectEqual(t, []any{tag, exists}, []any{uint64(101), true})
	}
}

func TestStatisticsMetricsAndAuditLogCountAMessage(t *testing.T) {
	ctx := beginTest(t)
	auditDirectory := t.TempDir()
	pair := openPair(t, pullwire.SenderOptions{AuditDirectory: auditDirectory}, pullwire.ReceiverOptions{MemoryBudget: 8 << 20})
	startConsuming(pair.Receiver)
	startTime, tag := time.Now(), uint64(5)
	must(pair.Connection.Deliver(ctx, []byte("abc"), pullwire.SendOptions{Tag: tag})).Acknowledge()
	check(pair.Connection.SetInputBacklog(pullwire.InputBacklog{MessageCount: 4}))
	check(pair.Receiver.SetMemoryBudget(16 << 20))

	statistics := must(pair.Sender.Statistics())
	connection := statistics.Connections[0]
	expectEqual(t, []any{connection.PeerName, connection.DeliveredBytes, connection.PendingMessages, connection.Paths[0].Bytes > 0},
		[]any{"receiver.test", uint64(3), uint64(4), true})
	expectEqual(t, statistics.Health.CertificateExpiryTime.After(startTime), true)
	waitUntil(ctx, func() bool {
		statistics := must(pair.Receiver.Statistics(true))
		return statistics.ConsumedMessages == 1 && statistics.MemoryBudget == 16<<20 && len(statistics.Connections) == 1
	})
	var text strings.Builder
	check(pair.Sender.WriteMetrics(&text))
	check(pair.Receiver.WriteMetrics(&text))
	for _, line := range []string{`pullwire_sender_peer_delivered_bytes_total{peer="receiver.test"} 3`, "pullwire_receiver_consumed_messages_total 1"} {
		if !strings.Contains(text.String(), line+"\n") {
			t.Fatalf("the metrics lack %s:\n%s", line, &text)
		}
	}

	check(pair.Sender.Shutdown(ctx))
	records := must(pullwire.ReadAuditLog(auditDirectory, pullwire.AuditQuery{Tag: &tag})).Records
	expectEqual(t, []any{len(records), records[0].Size, records[0].Outcome}, []any{1, uint64(3), pullwire.Delivered})
}
