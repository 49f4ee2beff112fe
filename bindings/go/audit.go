package pullwire

// #include "bridge.h"
import "C"

import "time"

// AuditRecord is the outcome of one message in an audit log.
type AuditRecord struct {
	SenderName     string
	ConnectionName string
	ID             MessageID
	Tag            uint64
	Size           uint64
	Outcome        Outcome
	RejectionCode  uint32
	DeliveryCount  int
	StartTime      time.Time
	EndTime        time.Time
}

// AuditGap is a period whose records may be missing. A zero time is no limit.
type AuditGap struct {
	// Cause is "deleted", "crash", "overflow", "damage", "unclosed" or "closed".
	Cause     string
	BeginTime time.Time
	EndTime   time.Time
}

// AuditQuery selects records. A zero field matches every record.
type AuditQuery struct {
	SenderName string
	Tag        *uint64
}

// AuditResult is what [ReadAuditLog] found. A message without a record may be in one of the Gaps.
type AuditResult struct {
	Records []AuditRecord
	Gaps    []AuditGap
}

// ReadAuditLog reads the AuditDirectory of a sender or a receiver, which may be running.
func ReadAuditLog(directory string, query AuditQuery) (AuditResult, error) {
	var a arena
	defer a.free()
	path, senderName := a.copyString(directory), a.copyOptionalString(query.SenderName)
	var result AuditResult
	target := registerTarget(&result)
	defer targets.Delete(target)
	err := a.call(func(e *C.pullwire_error) C.pullwire_status {
		return C.bridge_read_audit_log(path, senderName, (*C.uint64_t)(query.Tag), target, e)
	})
	return result, err
}

//export pullwireVisitAuditLog
func pullwireVisitAuditLog(target C.uintptr_t, record *C.pullwire_audit_record, gap *C.pullwire_audit_gap) {
	result, _ := findTarget[*AuditResult](target)
	if gap != nil {
		result.Gaps = append(result.Gaps,
			AuditGap{C.GoString(gap.cause), readTime(gap.begin_time), readTime(gap.end_time)})
		return
	}
	result.Records = append(result.Records, AuditRecord{
		SenderName:     C.GoString(record.sender_name),
		ConnectionName: C.GoString(record.connection_name),
		ID:             readMessageID(record.id),
		Tag:            uint64(record.tag),
		Size:           uint64(record.size),
		Outcome:        readOutcome(record.outcome),
		RejectionCode:  uint32(record.rejection_code),
		DeliveryCount:  int(record.delivery_count),
		StartTime:      readTime(record.start_time),
		EndTime:        readTime(record.end_time),
	})
}
