package pullwire

// #include "bridge.h"
import "C"

import "sync"

// A completionTable holds a sender's outcomes until they are acknowledged. The send buffers bound
// its size.
type completionTable struct {
	// Deliver holds it for reading from the acceptance of its message until it has subscribed.
	subscriptionLock sync.RWMutex
	// Only its holder waits for added, so that an outcome wakes one goroutine.
	readerLock semaphore
	added      broadcast

	mutex      sync.Mutex
	queue      []*Completion
	waiters    map[MessageID]chan *Completion
	handles    map[uint64]*C.pullwire_completion
	lastNumber uint64
}

func (table *completionTable) initialize() {
	table.readerLock = make(semaphore, 1)
	table.waiters = map[MessageID]chan *Completion{}
	table.handles = map[uint64]*C.pullwire_completion{}
}

// add returns the completions that no Deliver call waits for.
func (table *completionTable) add(sender *Sender, handles []*C.pullwire_completion) []*Completion {
	table.subscriptionLock.Lock()
	defer table.subscriptionLock.Unlock()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	completions := make([]*Completion, 0, len(handles))
	for _, handle := range handles {
		table.lastNumber++
		table.handles[table.lastNumber] = handle
		completion := readCompletion(handle)
		completion.sender, completion.number = sender, table.lastNumber
		if waiter, exists := table.waiters[completion.ID]; exists {
			delete(table.waiters, completion.ID)
			waiter <- completion
		} else {
			completions = append(completions, completion)
		}
	}
	return completions
}

func (table *completionTable) enqueue(completions ...*Completion) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.queue = append(table.queue, completions...)
}

func (table *completionTable) take(maxCount int) (completions []*Completion) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if maxCount >= len(table.queue) {
		completions, table.queue = table.queue, nil
	} else {
		completions, table.queue = table.queue[:maxCount:maxCount], table.queue[maxCount:]
	}
	return completions
}

func (table *completionTable) subscribe(id MessageID) <-chan *Completion {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	waiter := make(chan *Completion, 1)
	table.waiters[id] = waiter
	return waiter
}

// unsubscribe returns false if the waiter has its completion.
func (table *completionTable) unsubscribe(id MessageID) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	_, exists := table.waiters[id]
	delete(table.waiters, id)
	return exists
}

func (table *completionTable) takeHandles(completions []*Completion) []*C.pullwire_completion {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	handles := make([]*C.pullwire_completion, 0, len(completions))
	for _, completion := range completions {
		if handle, exists := table.handles[completion.number]; exists {
			delete(table.handles, completion.number)
			handles = append(handles, handle)
		}
	}
	return handles
}

func (table *completionTable) hasHandles() bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return len(table.handles) != 0
}

func (table *completionTable) freeHandles() {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, handle := range table.handles {
		C.pullwire_completion_free(handle)
	}
	table.handles = nil
}
