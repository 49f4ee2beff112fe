package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// LogLevel is the severity of a log line.
type LogLevel int

const (
	LogDebug   LogLevel = C.PULLWIRE_LOG_DEBUG
	LogInfo    LogLevel = C.PULLWIRE_LOG_INFO
	LogWarning LogLevel = C.PULLWIRE_LOG_WARNING
	LogError   LogLevel = C.PULLWIRE_LOG_ERROR
)

// String returns "debug", "info", "warning" or "error".
func (level LogLevel) String() string {
	if level < LogDebug || level > LogError {
		return "invalid"
	}
	return [...]string{"debug", "info", "warning", "error"}[level]
}

// The targets of C callbacks, by number. Unlike a cgo.Handle, a stale number is harmless.
var (
	targets    sync.Map
	lastTarget atomic.Uintptr
)

func registerTarget(target any) C.uintptr_t {
	number := C.uintptr_t(lastTarget.Add(1))
	targets.Store(number, target)
	return number
}

func findTarget[T any](number C.uintptr_t) (T, bool) {
	value, _ := targets.Load(number)
	target, exists := value.(T)
	return target, exists
}

// collectValues returns the converted arguments of each callback that enumerate causes.
func collectValues[From, To any](convert func(*From) To, enumerate func(C.uintptr_t)) (result []To) {
	target := registerTarget(func(value unsafe.Pointer) {
		result = append(result, convert((*From)(value)))
	})
	defer targets.Delete(target)
	enumerate(target)
	return result
}

//export pullwireVisit
func pullwireVisit(target C.uintptr_t, value unsafe.Pointer) {
	if visit, exists := findTarget[func(unsafe.Pointer)](target); exists {
		visit(value)
	}
}

// startCallback runs a function of the application on a goroutine of its own, because a panic or
// runtime.Goexit must not unwind a thread of the library. Both become errors.
func startCallback(name string, callback func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		var err error
		hasReturned := false
		defer func() {
			if value := recover(); value != nil {
				err = &panicError{name, value, debug.Stack()}
			} else if !hasReturned {
				err = errors.New(name + " called runtime.Goexit or panic(nil)")
			}
			result <- err
		}()
		err = callback()
		hasReturned = true
	}()
	return result
}

type panicError struct {
	callbackName string
	value        any
	stack        []byte
}

func (e *panicError) Error() string {
	return fmt.Sprintf("%s panicked: %v\n%s", e.callbackName, e.value, e.stack)
}

// Unwrap lets the consumer classify panic(err) like a returned err.
func (e *panicError) Unwrap() error {
	err, _ := e.value.(error)
	return err
}

const (
	// A callbackQueue of this length drops further callbacks, unless they are required.
	maxQueuedCallbackCount = 4096
	// The callback may be the caller of Close, so Close waits only this long for it.
	callbackDrainTimeout = time.Second
)

// A callbackQueue runs functions one at a time, so that the library never waits for them.
type callbackQueue struct {
	mutex     sync.Mutex
	callbacks []func()
	// Nil while no goroutine runs the callbacks, and closed when that goroutine ends.
	idle chan struct{}
}

func (q *callbackQueue) push(isRequired bool, callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isRequired || len(q.callbacks) < maxQueuedCallbackCount {
		q.callbacks = append(q.callbacks, callback)
	}
	if q.idle == nil {
		q.idle = make(chan struct{})
		go func() {
			for callback := q.pop(); callback != nil; callback = q.pop() {
				callback()
			}
		}()
	}
}

func (q *callbackQueue) pop() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.callbacks) == 0 {
		close(q.idle)
		q.idle, q.callbacks = nil, nil
		return nil
	}
	callback := q.callbacks[0]
	q.callbacks = q.callbacks[1:]
	return callback
}

func (q *callbackQueue) waitUntilIdle(ctx context.Context) error {
	q.mutex.Lock()
	idle := q.idle
	q.mutex.Unlock()
	if idle == nil {
		return nil
	}
	select {
	case <-idle:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (q *callbackQueue) drain() {
	ctx, cancel := context.WithTimeout(context.Background(), callbackDrainTimeout)
	defer cancel()
	_ = q.waitUntilIdle(ctx)
}

// endpointCallbacks is the target of the callbacks in an endpoint's options.
type endpointCallbacks struct {
	log          func(LogLevel, string)
	keyLogWriter io.Writer
	authorize    func(senderName string) bool
	closing      *latch
	queue        callbackQueue
	target       C.uintptr_t
}

func (c *endpointCallbacks) register() C.bridge_callbacks {
	c.target = registerTarget(c)
	return C.bridge_callbacks{
		target:        c.target,
		has_log:       c.log != nil,
		has_key_log:   c.keyLogWriter != nil,
		has_authorize: c.authorize != nil,
	}
}

func (c *endpointCallbacks) unregister() {
	targets.Delete(c.target)
	c.queue.drain()
}

func (c *endpointCallbacks) writeLog(level LogLevel, text string) {
	c.queue.push(false, func() {
		if c.log == nil {
			log.Printf("pullwire: %v: %s", level, text)
		} else if err := <-startCallback("Log", func() error { c.log(level, text); return nil }); err != nil {
			log.Printf("pullwire: %v", err)
		}
	})
}

// runCallback logs a failure of callback, and returns whether it has succeeded. It stops waiting
// when the endpoint is closed, which the callback itself may do.
func (c *endpointCallbacks) runCallback(name string, callback func()) bool {
	if c.closing.isSet() {
		return false
	}
	select {
	case err := <-startCallback(name, func() error { callback(); return nil }):
		if err != nil {
			c.writeLog(LogError, err.Error())
		}
		return err == nil
	case <-c.closing.done:
		return false
	}
}

//export pullwireHandleLog
func pullwireHandleLog(target C.uintptr_t, level C.pullwire_log_level, text *C.char) {
	if c, exists := findTarget[*endpointCallbacks](target); exists {
		c.writeLog(LogLevel(level), C.GoString(text))
	}
}

//export pullwireHandleKeyLog
func pullwireHandleKeyLog(target C.uintptr_t, text *C.char) {
	if c, exists := findTarget[*endpointCallbacks](target); exists {
		line := C.GoString(text)
		c.queue.push(false, func() {
			c.runCallback("KeyLogWriter", func() { fmt.Fprintln(c.keyLogWriter, line) })
		})
	}
}

//export pullwireAuthorize
func pullwireAuthorize(target C.uintptr_t, text *C.char) C.bool {
	c, exists := findTarget[*endpointCallbacks](target)
	senderName, isAllowed := C.GoString(text), false
	return C.bool(exists && c.runCallback("Authorize", func() { isAllowed = c.authorize(senderName) }) && isAllowed)
}
