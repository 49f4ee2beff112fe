package pullwire

// #include "bridge.h"
import "C"

import (
	"io"
	"sync"
	"unsafe"
)

// MetricsContentType is the HTTP content type of what WriteMetrics writes.
const MetricsContentType = "text/plain; version=0.0.4; charset=utf-8"

// WriteMetrics writes the sender's statistics in the text format of Prometheus.
func (s *Sender) WriteMetrics(writer io.Writer) error {
	return writeMetrics(writer, func(target C.uintptr_t) error {
		return s.useStatistics(func(source *C.pullwire_sender_statistics, e *C.pullwire_error) C.pullwire_status {
			return s.metrics.format(source, nil, target, e)
		})
	})
}

// WriteMetrics writes the receiver's statistics in the text format of Prometheus. The first 1,000
// sender names get series of their own.
func (r *Receiver) WriteMetrics(writer io.Writer) error {
	return writeMetrics(writer, func(target C.uintptr_t) error {
		return r.useStatistics(true, func(source *C.pullwire_receiver_statistics, e *C.pullwire_error) C.pullwire_status {
			return r.metrics.format(nil, source, target, e)
		})
	})
}

func writeMetrics(writer io.Writer, format func(target C.uintptr_t) error) (err error) {
	readText := func(text *C.pullwire_bytes) []byte { return readBytes(unsafe.Pointer(text.data), text.size) }
	texts := collectValues(readText, func(target C.uintptr_t) { err = format(target) })
	if err == nil {
		_, err = writer.Write(texts[0])
	}
	return err
}

// A metricsFormatter remembers which peers of an endpoint have series of their own.
type metricsFormatter struct {
	mutex  sync.Mutex
	native *C.pullwire_metrics
}

func (f *metricsFormatter) format(sender *C.pullwire_sender_statistics, receiver *C.pullwire_receiver_statistics, target C.uintptr_t, e *C.pullwire_error) C.pullwire_status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.native == nil {
		var native *C.pullwire_metrics
		if status := C.pullwire_metrics_open_with_error(0, &native, e); status != C.PULLWIRE_OK {
			return status
		}
		f.native = native
	}
	return C.bridge_format_metrics(f.native, sender, receiver, target, e)
}

func (f *metricsFormatter) free() { C.pullwire_metrics_free(f.native) }
