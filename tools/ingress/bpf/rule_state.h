/* The layout of the BPF maps, shared by the program and the command. */
#ifndef PULLWIRE_RULE_STATE_H
#define PULLWIRE_RULE_STATE_H

#include <linux/bpf.h>

/* The HTB qdisc's handle, "7077:". */
#define RULE_QDISC_HANDLE 0x70770000U
#define RULE_CLASS_ID(queue) (RULE_QDISC_HANDLE + 0x10U + (queue))
#define RULE_MAX_DESTINATION_COUNT 256

enum rule_queue { RULE_QUEUE_OTHER, RULE_QUEUE_DATA, RULE_QUEUE_HEADERS, RULE_QUEUE_COUNT };

/* In network byte order. An IPv4 address is IPv4-mapped, and :: matches every address. */
struct rule_destination {
  __u32 address[4];
  __u16 port;
  __u16 padding;
};

/* Rates are bytes per second, and sizes are bytes. */
struct rule_settings {
  __u64 link_rate;
  __u64 link_buffer;
  __u64 threshold;
  __u64 guaranteed_rates[RULE_QUEUE_COUNT];
  __u32 share_percent;
  __u32 link_header_size;
  /* Whether the installation created the clsact qdisc. */
  __u64 owns_clsact;
};

struct rule_state {
  struct rule_settings settings;
  /* Protects the fields below. */
  struct bpf_spin_lock lock;
  __u64 drain_time;
  /* The virtual queues, in bytes times 10^9: a rate times nanoseconds needs no rounding. */
  __u64 backlogs[RULE_QUEUE_COUNT];
  __u64 marked_packets;
  __u64 trimmed_packets;
};

#endif /* PULLWIRE_RULE_STATE_H */
