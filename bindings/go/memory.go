package pullwire

// #include "bridge.h"
import "C"

import (
	"math"
	"runtime"
	"strings"
	"unsafe"
)

// An arena owns the C memory of one call's arguments.
type arena struct {
	blocks      []unsafe.Pointer
	credentials *credentialsHandle
	// The first argument that C cannot represent. The call must not be made if it is set.
	err error
}

func (a *arena) free() {
	for _, block := range a.blocks {
		C.free(block)
	}
	runtime.KeepAlive(a.credentials)
}

// allocate returns count zeroed elements in C memory, which may hold pointers to C memory.
func allocate[T any](a *arena, count int) []T {
	var element T
	block := C.CBytes(make([]byte, count*int(unsafe.Sizeof(element))))
	a.blocks = append(a.blocks, block)
	return unsafe.Slice((*T)(block), count)
}

// copyValue returns a copy of value in C memory.
func copyValue[T any](a *arena, value T) *T {
	result := &allocate[T](a, 1)[0]
	*result = value
	return result
}

func copySlice[From, To any](a *arena, items []From, convert func(From) To) (*To, C.size_t) {
	if len(items) == 0 {
		return nil, 0
	}
	result := allocate[To](a, len(items))
	for index, item := range items {
		result[index] = convert(item)
	}
	return &result[0], C.size_t(len(result))
}

func (a *arena) copyString(text string) *C.char {
	if strings.IndexByte(text, 0) >= 0 && a.err == nil {
		a.err = newArgumentError("a string argument of %d bytes has a NUL byte", len(text))
	}
	result := C.CString(text)
	a.blocks = append(a.blocks, unsafe.Pointer(result))
	return result
}

// copyOptionalString returns nil for an empty text.
func (a *arena) copyOptionalString(text string) *C.char {
	if text == "" {
		return nil
	}
	return a.copyString(text)
}

func (a *arena) copyStrings(texts []string) (**C.char, C.size_t) {
	return copySlice(a, texts, a.copyString)
}

// checkRange returns value, and sets a.err unless it is from 0 to limit.
func (a *arena) checkRange(name string, value, limit int64) C.uint64_t {
	if (value < 0 || value > limit) && a.err == nil {
		a.err = newArgumentError("%s is %d; expected 0 to %d", name, value, limit)
	}
	return C.uint64_t(value)
}

func (a *arena) checkSize(name string, size int64) C.uint64_t {
	return a.checkRange(name, size, math.MaxInt64)
}

func (a *arena) checkCount(name string, count int) C.uint32_t {
	return C.uint32_t(a.checkRange(name, int64(count), math.MaxInt32))
}

// call makes no call if an argument is invalid.
func (a *arena) call(call nativeCall) error {
	if a.err != nil {
		return a.err
	}
	return runNativeCall(call)
}

// borrowSlice returns the address of items for the duration of one call.
func borrowSlice[T any](items []T) (*T, C.size_t) {
	if len(items) == 0 {
		return nil, 0
	}
	return &items[0], C.size_t(len(items))
}

func borrowBytes(data []byte) (*C.char, C.size_t) {
	address, size := borrowSlice(data)
	return (*C.char)(unsafe.Pointer(address)), size
}

func readBytes(data unsafe.Pointer, size C.size_t) []byte {
	if size == 0 {
		return nil
	}
	return C.GoBytes(data, C.int(size))
}

func readSlice[From, To any](items *From, count C.size_t, convert func(From) To) []To {
	if count == 0 {
		return nil
	}
	result := make([]To, count)
	for index, item := range unsafe.Slice(items, count) {
		result[index] = convert(item)
	}
	return result
}

// readStringList calls getString with each index until it returns nil.
func readStringList(getString func(C.size_t) *C.char) (texts []string) {
	for text := getString(0); text != nil; text = getString(C.size_t(len(texts))) {
		texts = append(texts, C.GoString(text))
	}
	return texts
}

func readTags(tags *C.uint64_t, count C.size_t) []uint64 {
	return readSlice(tags, count, func(tag C.uint64_t) uint64 { return uint64(tag) })
}
