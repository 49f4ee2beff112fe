/* The statistics of senders and receivers. pullwire/pullwire.h states the conventions. */
#ifndef PULLWIRE_C_STATISTICS_H
#define PULLWIRE_C_STATISTICS_H

/* NOLINTBEGIN: this header is C, and follows its conventions. */
#include "pullwire/c/common.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct pullwire_path_statistics {
  uint32_t index;
  const char* remote_address;
  bool usable;
  int64_t round_trip_time;
  uint64_t rate;
  uint32_t mtu;
  uint64_t packets;
  uint64_t bytes;
  uint64_t lost_packets;
  const char* uplink;
  bool tcp;
} pullwire_path_statistics;

typedef struct pullwire_connection_statistics {
  const char* peer_name;
  bool connected;
  pullwire_limiter limiter;
  int64_t oldest_unconfirmed_age;
  uint64_t buffered_bytes;
  uint64_t pending_messages;
  uint64_t delivered_messages;
  uint64_t rejected_messages;
  uint64_t delivered_bytes;
  uint64_t reconnects;
  const pullwire_path_statistics* const* paths;
  size_t path_count;
  uint64_t pending_bytes;
  int64_t oldest_queued_age;
  const char* receiver_name;
} pullwire_connection_statistics;

typedef struct pullwire_health_statistics {
  /* Seconds since 1970. */
  int64_t certificate_expiry_time;
  bool storage_failing;
  uint64_t storage_faults;
  uint64_t failing_deliveries;
} pullwire_health_statistics;

typedef struct pullwire_sender_statistics {
  uint64_t packets_sent;
  uint64_t packets_received;
  uint64_t invalid_packets;
  uint64_t retransmitted_bytes;
  const pullwire_connection_statistics* const* connections;
  size_t listed_connection_count;
  pullwire_health_statistics health;
} pullwire_sender_statistics;

typedef struct pullwire_receiver_statistics {
  uint64_t packets_received;
  uint64_t packets_sent;
  uint64_t invalid_packets;
  uint64_t trimmed_packets;
  uint64_t socket_drops;
  uint64_t revocations;
  uint64_t handshakes;
  uint64_t failed_handshakes;
  uint64_t consumed_messages;
  uint64_t rejected_messages;
  uint64_t connection_count;
  uint64_t unconsumed_bytes;
  uint64_t peak_unconsumed_bytes;
  uint64_t memory_budget;
  uint64_t link_estimate;
  struct {
    uint64_t granted, arrived, lost, written_off, expired, outstanding, late;
  } credit;
  const pullwire_connection_statistics* const* connections;
  size_t listed_connection_count;
  pullwire_health_statistics health;
  uint64_t unacknowledged_reports;
  uint64_t unscheduled_bytes;
  uint64_t lost_unscheduled_bytes;
  uint64_t ingress_rule_failures;
} pullwire_receiver_statistics;

void pullwire_sender_statistics_free(pullwire_sender_statistics* statistics);
void pullwire_receiver_statistics_free(pullwire_receiver_statistics* statistics);

/* Formats statistics for Prometheus, with the series of pullwire/prometheus.hpp. Thread-safe. */
typedef struct pullwire_metrics pullwire_metrics;
/* `text` is valid during the call. */
typedef void (*pullwire_text_callback)(void* context, const char* text, size_t size);

/* The first `max_peers` peer names that it sees get their own series; 0 selects 1000. */
pullwire_status pullwire_metrics_open(size_t max_peers, pullwire_metrics** metrics);
/* These two call `callback` once. `statistics` must be from the library. */
pullwire_status pullwire_metrics_format_sender(pullwire_metrics* metrics,
                                               const pullwire_sender_statistics* statistics,
                                               pullwire_text_callback callback, void* context);
pullwire_status pullwire_metrics_format_receiver(pullwire_metrics* metrics,
                                                 const pullwire_receiver_statistics* statistics,
                                                 pullwire_text_callback callback, void* context);
void pullwire_metrics_free(pullwire_metrics* metrics);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
/* NOLINTEND */

#endif /* PULLWIRE_C_STATISTICS_H */
