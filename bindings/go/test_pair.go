package pullwire

// #include "bridge.h"
import "C"

import "sync/atomic"

// TestPair is a connected sender and receiver for an application's tests. They run on loopback,
// with temporary certificates for "sender.test" and "receiver.test".
type TestPair struct {
	Sender     *Sender
	Connection *Connection
	Receiver   *Receiver
	native     *C.pullwire_test_pair
}

// OpenTestPair replaces Credentials and Listen. The outbox and the receipts default to memory.
func OpenTestPair(senderOptions SenderOptions, receiverOptions ReceiverOptions) (*TestPair, error) {
	var a arena
	defer a.free()
	sender, receiver := newSender(&senderOptions), newReceiver(&receiverOptions)
	nativeSenderOptions := a.copySenderOptions(&senderOptions, sender.callbacks)
	nativeReceiverOptions := a.copyReceiverOptions(&receiverOptions, receiver.callbacks)
	defer C.pullwire_receipt_store_free(nativeReceiverOptions.receipts)
	var native *C.pullwire_test_pair
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_test_pair_open_with_error(nativeSenderOptions, nativeReceiverOptions, &native, e)
	})
	if err != nil {
		sender.callbacks.unregister()
		receiver.callbacks.unregister()
		return nil, err
	}
	var closedCount atomic.Int32
	free := func() {
		if closedCount.Add(1) == 2 {
			C.pullwire_test_pair_free(native)
		}
	}
	pair := &TestPair{sender, sender.wrapConnection(native.connection), receiver, native}
	sender.start(native.sender, free)
	receiver.start(native.receiver, free)
	return pair, nil
}

// SetOutage drops every packet while isActive is true.
func (p *TestPair) SetOutage(isActive bool) error {
	var value C.int
	if isActive {
		value = 1
	}
	return p.Sender.useHandle(func() error { C.pullwire_test_pair_set_outage(p.native, value); return nil })
}

// Close closes both ends, and ignores the messages that they hold.
func (p *TestPair) Close() error {
	_ = p.Sender.Close()
	_ = p.Receiver.Close()
	return nil
}
