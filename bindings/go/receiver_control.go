package pullwire

// #include "bridge.h"
import "C"

import "context"

// SenderPolicy is how a receiver treats one sender name.
type SenderPolicy struct {
	// Weight is the share of a contended link and of contended memory, from 1 to 1000.
	Weight int
	// RateCap and MemoryQuota are unlimited by default.
	RateCap     int64
	MemoryQuota int64
	// Paused admits no further message.
	Paused bool
}

// SetSenderPolicy replaces the policy of a sender name.
func (r *Receiver) SetSenderPolicy(senderName string, policy SenderPolicy) error {
	var a arena
	name := a.copyString(senderName)
	native := C.pullwire_sender_policy{
		struct_size:  C.sizeof_pullwire_sender_policy,
		weight:       a.checkCount("Weight", policy.Weight),
		rate_cap:     a.checkSize("RateCap", policy.RateCap),
		memory_quota: a.checkSize("MemoryQuota", policy.MemoryQuota),
		paused:       C.bool(policy.Paused),
	}
	return r.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_set_sender_policy_with_error(r.native, name, &native, e)
	})
}

// DisconnectSender ends a sender's sessions and drops its queued messages, which the sender keeps.
// The sender connects again unless Authorize or the credentials refuse it.
func (r *Receiver) DisconnectSender(senderName string) error {
	var a arena
	name := a.copyString(senderName)
	return r.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_disconnect_sender_with_error(r.native, name, e)
	})
}

// SetLinkRate replaces ReceiverOptions.LinkRate. With 0, the receiver measures the rate again.
func (r *Receiver) SetLinkRate(linkRate int64) error {
	var a arena
	rate := a.checkSize("linkRate", linkRate)
	return r.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_set_link_rate_with_error(r.native, rate, e)
	})
}

// SetMemoryBudget replaces ReceiverOptions.MemoryBudget.
func (r *Receiver) SetMemoryBudget(memoryBudget int64) error {
	var a arena
	budget := a.checkSize("memoryBudget", memoryBudget)
	return r.callWithArguments(&a, func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_set_memory_budget_with_error(r.native, budget, e)
	})
}

// Pause admits no message until Resume. The connections stay open.
func (r *Receiver) Pause() error {
	return r.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_pause_with_error(r.native, e)
	})
}

// Resume undoes Pause.
func (r *Receiver) Resume() error {
	return r.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_resume_with_error(r.native, e)
	})
}

// SetCredentials replaces the credentials. A sender that they no longer trust is disconnected.
func (r *Receiver) SetCredentials(credentials *Credentials) error {
	var a arena
	defer a.free()
	return r.callBlocking(context.Background(), func(e *C.pullwire_error) C.pullwire_status {
		return C.pullwire_receiver_set_credentials_with_error(r.native, a.borrowCredentials(credentials), e)
	})
}
