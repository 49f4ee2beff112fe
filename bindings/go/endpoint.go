package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A goroutine occupies a thread while it is in C, also if it only waits for a lock there. These
// constants bound the threads of one endpoint; further goroutines wait in Go.
const (
	maxShortCallCount    = 8
	maxBlockingCallCount = 4
)

// A wait in C cannot be interrupted, so it returns at this interval to check its context.
const pollInterval = 20 * time.Millisecond

// An endpoint keeps the C handle of a sender, a receiver or a store valid during each call.
type endpoint struct {
	// Set when Shutdown or Close begins.
	stopping *latch
	// Set when Close begins. The library's threads then stop waiting for the application.
	closing *latch

	shortCalls    semaphore
	blockingCalls semaphore

	mutex   sync.Mutex
	isFreed bool
	users   sync.WaitGroup

	closeOnce     sync.Once
	drainOnce     sync.Once
	interruptOnce sync.Once
	drained       *latch
	drainError    error
}

func newEndpoint() *endpoint {
	return &endpoint{
		stopping:      newLatch(),
		closing:       newLatch(),
		drained:       newLatch(),
		shortCalls:    make(semaphore, maxShortCallCount),
		blockingCalls: make(semaphore, maxBlockingCallCount),
	}
}

// useHandle runs use unless the handle is freed, and delays freeHandle meanwhile.
func (e *endpoint) useHandle(use func() error) error {
	e.mutex.Lock()
	if e.isFreed {
		e.mutex.Unlock()
		return errEndpointClosed
	}
	e.users.Add(1)
	e.mutex.Unlock()
	defer e.users.Done()
	return use()
}

// freeHandle refuses further calls, waits for the running ones, and calls free.
func (e *endpoint) freeHandle(free func()) {
	e.mutex.Lock()
	e.isFreed = true
	e.mutex.Unlock()
	e.users.Wait()
	free()
}

// callUnlimited is for a caller that has bounded its threads itself.
func (e *endpoint) callUnlimited(call nativeCall) error {
	return e.useHandle(func() error { return runNativeCall(call) })
}

// call is for a function that waits for nothing but a lock.
func (e *endpoint) call(call nativeCall) error {
	e.shortCalls <- struct{}{}
	defer e.shortCalls.release()
	return e.callUnlimited(call)
}

// callBlocking is for a function that waits for a disk or a callback.
func (e *endpoint) callBlocking(ctx context.Context, call nativeCall) error {
	if err := e.blockingCalls.acquire(ctx); err != nil {
		return err
	}
	defer e.blockingCalls.release()
	return e.callUnlimited(call)
}

// callWithArguments frees the arguments after the call, and makes none if one is invalid.
func (e *endpoint) callWithArguments(arguments *arena, call nativeCall) error {
	defer arguments.free()
	if arguments.err != nil {
		return arguments.err
	}
	return e.call(call)
}

// A timedCall is a nativeCall that returns PULLWIRE_TIMEOUT after a timeout in nanoseconds.
type timedCall func(timeout C.int64_t, nativeError *C.pullwire_error) C.pullwire_status

// repeatUntilDone repeats call after each timeout, until ctx ends.
func (e *endpoint) repeatUntilDone(ctx context.Context, call timedCall) error {
	for {
		err := e.callBlocking(ctx, func(nativeError *C.pullwire_error) C.pullwire_status {
			return call(C.int64_t(pollInterval), nativeError)
		})
		if !errors.Is(err, ErrTimeout) {
			return err
		}
	}
}

func (e *endpoint) closeWithin(timeout C.int64_t, closeNative timedCall) error {
	return e.callUnlimited(func(nativeError *C.pullwire_error) C.pullwire_status {
		return closeNative(timeout, nativeError)
	})
}

// drain runs closeNative without a timeout. When ctx ends, it calls interrupt, which shortens that.
func (e *endpoint) drain(ctx context.Context, closeNative timedCall, interrupt func()) error {
	e.drainOnce.Do(func() {
		go func() {
			e.drainError = e.closeWithin(C.PULLWIRE_NO_TIMEOUT, closeNative)
			e.drained.set()
		}()
	})
	select {
	case <-e.drained.done:
		return e.drainError
	case <-ctx.Done():
	}
	e.interruptOnce.Do(interrupt)
	<-e.drained.done
	// The interrupt may have freed the handle before the first call began.
	if errors.Is(e.drainError, ErrTimeout) || errors.Is(e.drainError, ErrClosed) {
		return ctx.Err()
	}
	return e.drainError
}
