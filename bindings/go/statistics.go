package pullwire

// #include "bridge.h"
import "C"

import (
	"context"
	"time"
)

// Limiter is what holds back a connection's oldest unconfirmed message.
type Limiter int

const (
	LimiterNone        Limiter = C.PULLWIRE_LIMITER_NONE
	LimiterApplication Limiter = C.PULLWIRE_LIMITER_APPLICATION
	LimiterMemory      Limiter = C.PULLWIRE_LIMITER_MEMORY
	LimiterLinkBudget  Limiter = C.PULLWIRE_LIMITER_LINK_BUDGET
	LimiterUplink      Limiter = C.PULLWIRE_LIMITER_UPLINK
	LimiterNoPath      Limiter = C.PULLWIRE_LIMITER_NO_PATH
	LimiterStorage     Limiter = C.PULLWIRE_LIMITER_STORAGE
)

// String returns a name such as "link_budget".
func (limiter Limiter) String() string {
	return C.GoString(C.pullwire_get_limiter_name(C.pullwire_limiter(limiter)))
}

// PathStatistics covers one path in the current session. Only a sender knows Rate, MTU and
// LostPackets.
type PathStatistics struct {
	Index         int
	RemoteAddress string
	Uplink        string
	Usable        bool
	TCP           bool
	RoundTripTime time.Duration
	Rate          uint64
	MTU           int
	Packets       uint64
	Bytes         uint64
	LostPackets   uint64
}

func readPathStatistics(source *C.pullwire_path_statistics) PathStatistics {
	return PathStatistics{
		Index:         int(source.index),
		RemoteAddress: C.GoString(source.remote_address),
		Uplink:        C.GoString(source.uplink),
		Usable:        bool(source.usable),
		TCP:           bool(source.tcp),
		RoundTripTime: time.Duration(source.round_trip_time),
		Rate:          uint64(source.rate),
		MTU:           int(source.mtu),
		Packets:       uint64(source.packets),
		Bytes:         uint64(source.bytes),
		LostPackets:   uint64(source.lost_packets),
	}
}

// ConnectionStatistics covers one connection, at either end. PendingMessages, PendingBytes and
// OldestUnconfirmedAge cover the sender's whole backlog, also on its disk.
type ConnectionStatistics struct {
	PeerName             string
	ReceiverName         string
	Connected            bool
	Limiter              Limiter
	OldestUnconfirmedAge time.Duration
	OldestQueuedAge      time.Duration
	BufferedBytes        uint64
	PendingMessages      uint64
	PendingBytes         uint64
	DeliveredMessages    uint64
	RejectedMessages     uint64
	DeliveredBytes       uint64
	Reconnects           uint64
	Paths                []PathStatistics
}

func readConnectionStatistics(source *C.pullwire_connection_statistics) ConnectionStatistics {
	return ConnectionStatistics{
		PeerName:             C.GoString(source.peer_name),
		ReceiverName:         C.GoString(source.receiver_name),
		Connected:            bool(source.connected),
		Limiter:              Limiter(source.limiter),
		OldestUnconfirmedAge: time.Duration(source.oldest_unconfirmed_age),
		OldestQueuedAge:      time.Duration(source.oldest_queued_age),
		BufferedBytes:        uint64(source.buffered_bytes),
		PendingMessages:      uint64(source.pending_messages),
		PendingBytes:         uint64(source.pending_bytes),
		DeliveredMessages:    uint64(source.delivered_messages),
		RejectedMessages:     uint64(source.rejected_messages),
		DeliveredBytes:       uint64(source.delivered_bytes),
		Reconnects:           uint64(source.reconnects),
		Paths:                readSlice(source.paths, source.path_count, readPathStatistics),
	}
}

// HealthStatistics has the conditions that need an operator.
type HealthStatistics struct {
	CertificateExpiryTime time.Time
	StorageFailing        bool
	StorageFaults         uint64
	FailingDeliveries     uint64
}

func readHealthStatistics(source *C.pullwire_health_statistics) HealthStatistics {
	return HealthStatistics{
		CertificateExpiryTime: time.Unix(int64(source.certificate_expiry_time), 0),
		StorageFailing:        bool(source.storage_failing),
		StorageFaults:         uint64(source.storage_faults),
		FailingDeliveries:     uint64(source.failing_deliveries),
	}
}

// SenderStatistics is a snapshot. Its counters start when the sender is opened.
type SenderStatistics struct {
	PacketsSent        uint64
	PacketsReceived    uint64
	InvalidPackets     uint64
	RetransmittedBytes uint64
	Health             HealthStatistics
	Connections        []ConnectionStatistics
}

func readSenderStatistics(source *C.pullwire_sender_statistics) SenderStatistics {
	return SenderStatistics{
		PacketsSent:        uint64(source.packets_sent),
		PacketsReceived:    uint64(source.packets_received),
		InvalidPackets:     uint64(source.invalid_packets),
		RetransmittedBytes: uint64(source.retransmitted_bytes),
		Health:             readHealthStatistics(&source.health),
		Connections:        readSlice(source.connections, source.listed_connection_count, readConnectionStatistics),
	}
}

// CreditStatistics is link credit in wire bytes. Granted is the sum of the others but Late.
type CreditStatistics struct {
	Granted     uint64
	Arrived     uint64
	Lost        uint64
	WrittenOff  uint64
	Expired     uint64
	Outstanding uint64
	Late        uint64
}

// ReceiverStatistics is a snapshot. Its counters start when the receiver is opened, except that
// PeakUnconsumedBytes starts at the previous snapshot.
type ReceiverStatistics struct {
	PacketsReceived       uint64
	PacketsSent           uint64
	InvalidPackets        uint64
	TrimmedPackets        uint64
	SocketDrops           uint64
	Revocations           uint64
	Handshakes            uint64
	FailedHandshakes      uint64
	ConsumedMessages      uint64
	RejectedMessages      uint64
	ConnectionCount       uint64
	UnconsumedBytes       uint64
	PeakUnconsumedBytes   uint64
	MemoryBudget          uint64
	LinkEstimate          uint64
	UnacknowledgedReports uint64
	UnscheduledBytes      uint64
	LostUnscheduledBytes  uint64
	IngressRuleFailures   uint64
	Health                HealthStatistics
	Credit                CreditStatistics
	Connections           []ConnectionStatistics
}

func readReceiverStatistics(source *C.pullwire_receiver_statistics) ReceiverStatistics {
	return ReceiverStatistics{
		PacketsReceived:       uint64(source.packets_received),
		PacketsSent:           uint64(source.packets_sent),
		InvalidPackets:        uint64(source.invalid_packets),
		TrimmedPackets:        uint64(source.trimmed_packets),
		SocketDrops:           uint64(source.socket_drops),
		Revocations:           uint64(source.revocations),
		Handshakes:            uint64(source.handshakes),
		FailedHandshakes:      uint64(source.failed_handshakes),
		ConsumedMessages:      uint64(source.consumed_messages),
		RejectedMessages:      uint64(source.rejected_messages),
		ConnectionCount:       uint64(source.connection_count),
		UnconsumedBytes:       uint64(source.unconsumed_bytes),
		PeakUnconsumedBytes:   uint64(source.peak_unconsumed_bytes),
		MemoryBudget:          uint64(source.memory_budget),
		LinkEstimate:          uint64(source.link_estimate),
		UnacknowledgedReports: uint64(source.unacknowledged_reports),
		UnscheduledBytes:      uint64(source.unscheduled_bytes),
		LostUnscheduledBytes:  uint64(source.lost_unscheduled_bytes),
		IngressRuleFailures:   uint64(source.ingress_rule_failures),
		Health:                readHealthStatistics(&source.health),
		Credit: CreditStatistics{
			Granted:     uint64(source.credit.granted),
			Arrived:     uint64(source.credit.arrived),
			Lost:        uint64(source.credit.lost),
			WrittenOff:  uint64(source.credit.written_off),
			Expired:     uint64(source.credit.expired),
			Outstanding: uint64(source.credit.outstanding),
			Late:        uint64(source.credit.late),
		},
		Connections: readSlice(source.connections, source.listed_connection_count, readConnectionStatistics),
	}
}

// Statistics returns a snapshot of the sender and its connections.
func (s *Sender) Statistics() (statistics SenderStatistics, err error) {
	err = s.useStatistics(func(source *C.pullwire_sender_statistics, _ *C.pullwire_error) C.pullwire_status {
		statistics = readSenderStatistics(source)
		return C.PULLWIRE_OK
	})
	return statistics, err
}

func (s *Sender) useStatistics(use func(*C.pullwire_sender_statistics, *C.pullwire_error) C.pullwire_status) error {
	return s.call(func(e *C.pullwire_error) C.pullwire_status {
		var source *C.pullwire_sender_statistics
		if status := C.pullwire_sender_get_statistics_with_error(s.native, &source, e); status != C.PULLWIRE_OK {
			return status
		}
		defer C.pullwire_sender_statistics_free(source)
		return use(source, e)
	})
}

// Statistics returns a snapshot of the receiver, and with includeConnections of each connection.
func (r *Receiver) Statistics(includeConnections bool) (statistics ReceiverStatistics, err error) {
	err = r.useStatistics(includeConnections, func(source *C.pullwire_receiver_statistics, _ *C.pullwire_error) C.pullwire_status {
		statistics = readReceiverStatistics(source)
		return C.PULLWIRE_OK
	})
	return statistics, err
}

func (r *Receiver) useStatistics(includeConnections bool, use func(*C.pullwire_receiver_statistics, *C.pullwire_error) C.pullwire_status) error {
	return r.callBlocking(context.Background(), func(e *C.pullwire_error) C.pullwire_status {
		var source *C.pullwire_receiver_statistics
		if status := C.pullwire_receiver_get_statistics_with_error(r.native, C.bool(includeConnections), &source, e); status != C.PULLWIRE_OK {
			return status
		}
		defer C.pullwire_receiver_statistics_free(source)
		return use(source, e)
	})
}
