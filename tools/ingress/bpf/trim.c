/* A tc egress program. It assigns pullwire's packets to their HTB classes, and trims the marked
 * ones while the data class's queue is above the threshold. See journal/linux-ingress-rule.md. */
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
#include <stdbool.h>
#include <stddef.h>

#include "rule_state.h"
/* These need the kernel's types. */
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

/* Byte 0 of a protected packet with the unscheduled bit; see src/wire/packet_header.hpp. */
#define MARK_MASK 0xe0
#define MARK_VALUE 0x60
#define TRIMMED_SIZE 64
/* The kernel's limit for UDP segmentation offload. */
#define MAX_SEGMENT_COUNT 128
#define IPV4_FRAGMENT_MASK 0x3fff
#define BACKLOG_SCALE 1000000000ULL

struct trimmed_payload {
  __be32 words[TRIMMED_SIZE / 4];
};

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct rule_state);
} state_map SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, RULE_MAX_DESTINATION_COUNT);
  __type(key, struct rule_destination);
  __type(value, __u8);
} destination_map SEC(".maps");

/* The start of each segment of the packet that is being trimmed. */
struct {
  __uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
  __uint(max_entries, MAX_SEGMENT_COUNT);
  __type(key, __u32);
  __type(value, struct trimmed_payload);
} segment_map SEC(".maps");

/* A UDP datagram, or a segmentation-offload batch of them. */
struct batch {
  __be32 source[4];
  struct rule_destination destination;
  struct udphdr udp;
  __u32 ip_offset;
  __u32 payload_offset;
  __u32 payload_size;
  __u32 segment_size;
  __u32 segment_count;
  bool is_ipv4;
};

static __always_inline __u64 get_minimum(__u64 left, __u64 right) {
  return left < right ? left : right;
}

/* Returns the size of the IP header, or 0 unless an unfragmented UDP datagram follows it. */
static __always_inline __u32 parse_ip_header(struct __sk_buff* packet, struct batch* batch) {
  if (packet->protocol == bpf_htons(ETH_P_IP)) {
    struct iphdr header;
    if (bpf_skb_load_bytes(packet, batch->ip_offset, &header, sizeof header) != 0 ||
        header.protocol != IPPROTO_UDP || (header.frag_off & bpf_htons(IPV4_FRAGMENT_MASK)) != 0) {
      return 0;
    }
    batch->is_ipv4 = true;
    batch->source[3] = header.saddr;
    batch->destination.address[2] = bpf_htonl(0xffff);
    batch->destination.address[3] = header.daddr;
    return header.ihl * 4;
  }
  struct ipv6hdr header;
  if (packet->protocol != bpf_htons(ETH_P_IPV6) ||
      bpf_skb_load_bytes(packet, batch->ip_offset, &header, sizeof header) != 0 ||
      header.nexthdr != IPPROTO_UDP) {
    return 0;
  }
  __builtin_memcpy(batch->source, &header.saddr, sizeof batch->source);
  __builtin_memcpy(batch->destination.address, &header.daddr, sizeof batch->source);
  return sizeof header;
}

/* Returns whether `packet` is UDP for one of the rule's destinations. */
static __always_inline bool parse_batch(struct __sk_buff* packet, struct batch* batch) {
  const __u32 ip_header_size = parse_ip_header(packet, batch);
  const __u32 udp_offset = batch->ip_offset + ip_header_size;
  batch->payload_offset = udp_offset + sizeof batch->udp;
  if (ip_header_size == 0 ||
      bpf_skb_load_bytes(packet, udp_offset, &batch->udp, sizeof batch->udp) != 0 ||
      packet->len <= batch->payload_offset) {
    return false;
  }
  batch->payload_size = packet->len - batch->payload_offset;
  batch->segment_size = packet->gso_size != 0 ? packet->gso_size : batch->payload_size;
  batch->segment_count = (batch->payload_size - 1) / batch->segment_size + 1;
  batch->destination.port = batch->udp.dest;
  const struct rule_destination any_address = {.port = batch->udp.dest};
  return bpf_map_lookup_elem(&destination_map, &any_address) != NULL ||
         bpf_map_lookup_elem(&destination_map, &batch->destination) != NULL;
}

/* Receive offload can merge marked and granted segments. Such a batch is not trimmed. */
static __always_inline bool is_marked(struct __sk_buff* packet, const struct batch* batch) {
  for (__u32 index = 0; index < MAX_SEGMENT_COUNT; ++index) {
    const __u32 offset = batch->payload_offset + index * batch->segment_size;
    __u8 first_byte = 0;
    if (bpf_skb_load_bytes(packet, offset, &first_byte, 1) != 0) {
      break;
    }
    if ((first_byte & MARK_MASK) != MARK_VALUE) {
      return false;
    }
  }
  return true;
}

/* Returns the part of `capacity` that was used. */
static __always_inline __u64 drain_queue(struct rule_state* state, enum rule_queue queue,
                                         __u64 capacity) {
  const __u64 drained = get_minimum(state->backlogs[queue], capacity);
  state->backlogs[queue] -= drained;
  return drained;
}

/* A program cannot read a qdisc's backlog, so this is a fluid model of the HTB classes. It is 1/64
 * slower than the link: otherwise each stall of the real queue would add to a permanent error. */
static __always_inline void drain_queues(struct rule_state* state, __u64 now) {
  if (now <= state->drain_time) {
    return;
  }
  const __u64* rates = state->settings.guaranteed_rates;
  const __u64 link_rate = state->settings.link_rate;
  __u64 elapsed = get_minimum(now - state->drain_time, ~0ULL / link_rate);
  elapsed -= elapsed / 64;
  state->drain_time = now;
  __u64 capacity = link_rate * elapsed;
  capacity -= drain_queue(state, RULE_QUEUE_HEADERS, rates[RULE_QUEUE_HEADERS] * elapsed);
  capacity -= drain_queue(state, RULE_QUEUE_OTHER, rates[RULE_QUEUE_OTHER] * elapsed);
  capacity -= drain_queue(state, RULE_QUEUE_DATA, capacity);
  drain_queue(state, RULE_QUEUE_OTHER, capacity);
}

/* Adds `size` bytes to the virtual `queue`. Returns false if they must be trimmed instead. */
static __always_inline bool admit_packet(struct rule_state* state, enum rule_queue queue,
                                         __u64 size, __u32 marked_count) {
  const __u64 now = bpf_ktime_get_ns();
  bpf_spin_lock(&state->lock);
  drain_queues(state, now);
  const __u64 backlog = state->backlogs[queue];
  const bool is_admitted =
      marked_count == 0 || backlog <= state->settings.threshold * BACKLOG_SCALE;
  state->marked_packets += marked_count;
  if (is_admitted) {
    state->backlogs[queue] =
        get_minimum(backlog + size * BACKLOG_SCALE, state->settings.link_buffer * BACKLOG_SCALE);
  } else {
    state->trimmed_packets += marked_count;
  }
  bpf_spin_unlock(&state->lock);
  return is_admitted;
}

static __always_inline bool update_ip_length(struct __sk_buff* packet, const struct batch* batch) {
  const __u32 ip_size = packet->len - batch->ip_offset;
  if (!batch->is_ipv4) {
    const __be16 length = bpf_htons(ip_size - sizeof(struct ipv6hdr));
    const __u32 offset = batch->ip_offset + offsetof(struct ipv6hdr, payload_len);
    return bpf_skb_store_bytes(packet, offset, &length, sizeof length, 0) == 0;
  }
  const __be16 length = bpf_htons(ip_size);
  const __u32 offset = batch->ip_offset + offsetof(struct iphdr, tot_len);
  __be16 old_length = 0;
  return bpf_skb_load_bytes(packet, offset, &old_length, sizeof old_length) == 0 &&
         bpf_skb_store_bytes(packet, offset, &length, sizeof length, 0) == 0 &&
         bpf_l3_csum_replace(packet, batch->ip_offset + offsetof(struct iphdr, check), old_length,
                             length, sizeof length) == 0;
}

/* Makes `packet` a single datagram with `size` bytes of `payload`, whose other bytes are zero. */
static __always_inline bool replace_payload(struct __sk_buff* packet, struct batch* batch,
                                            struct trimmed_payload* payload, __u32 size) {
  const __u32 udp_offset = batch->payload_offset - sizeof batch->udp;
  batch->udp.len = bpf_htons(sizeof batch->udp + size);
  batch->udp.check = 0;
  if (bpf_skb_store_bytes(packet, udp_offset, &batch->udp, sizeof batch->udp, 0) != 0 ||
      bpf_skb_store_bytes(packet, batch->payload_offset, payload, sizeof *payload, 0) != 0 ||
      bpf_skb_change_tail(packet, batch->payload_offset + size, 0) != 0 ||
      !update_ip_length(packet, batch)) {
    return false;
  }
  /* The prefix of an IPv4-mapped address is a one's complement zero. */
  __u32 pseudo_sum = batch->udp.len + bpf_htons(IPPROTO_UDP);
  pseudo_sum = bpf_csum_diff(NULL, 0, batch->source, sizeof batch->source, pseudo_sum);
  pseudo_sum = bpf_csum_diff(NULL, 0, batch->destination.address, sizeof batch->source, pseudo_sum);
  __u32 udp_sum = bpf_csum_diff(NULL, 0, (__be32*)&batch->udp, sizeof batch->udp, 0);
  udp_sum = bpf_csum_diff(NULL, 0, payload->words, sizeof *payload, udp_sum);
  /* With checksum offload the field holds only the first sum, and the kernel skips the second. */
  const __u32 offset = udp_offset + offsetof(struct udphdr, check);
  const __u64 flags = BPF_F_MARK_MANGLED_0 | BPF_F_MARK_ENFORCE;
  return bpf_l4_csum_replace(packet, offset, 0, pseudo_sum, flags | BPF_F_PSEUDO_HDR) == 0 &&
         bpf_l4_csum_replace(packet, offset, 0, udp_sum, flags) == 0;
}

/* Transmits a trimmed copy of each segment. The copies pass this program again, and the qdisc
 * charges them their own length, which it would not do for a packet trimmed in place. */
static __always_inline void transmit_headers(struct __sk_buff* packet, struct batch* batch) {
  for (__u32 index = 0; index < MAX_SEGMENT_COUNT; ++index) {
    const __u32 key = index;
    const __u32 offset = index * batch->segment_size;
    struct trimmed_payload* payload = bpf_map_lookup_elem(&segment_map, &key);
    if (payload == NULL || offset >= batch->payload_size) {
      break;
    }
    __u64 last_index = get_minimum(batch->payload_size - offset, TRIMMED_SIZE) - 1;
    /* Keeps the mask below, from which the verifier derives the size's bounds. */
    barrier_var(last_index);
    __builtin_memset(payload, 0, sizeof *payload);
    bpf_skb_load_bytes(packet, batch->payload_offset + offset, payload,
                       (last_index & (TRIMMED_SIZE - 1)) + 1);
  }
  for (__u32 index = 0; index < MAX_SEGMENT_COUNT; ++index) {
    const __u32 key = index;
    const __u32 offset = index * batch->segment_size;
    struct trimmed_payload* payload = bpf_map_lookup_elem(&segment_map, &key);
    if (payload == NULL || offset >= batch->payload_size ||
        !replace_payload(packet, batch, payload,
                         get_minimum(batch->payload_size - offset, TRIMMED_SIZE))) {
      break;
    }
    bpf_clone_redirect(packet, packet->ifindex, 0);
  }
}

/* TC_ACT_UNSPEC passes the packet to the interface's other filters. */
SEC("tc")
int pullwire_trim(struct __sk_buff* packet) {
  const __u32 key = 0;
  struct rule_state* state = bpf_map_lookup_elem(&state_map, &key);
  if (state == NULL) {
    return TC_ACT_UNSPEC;
  }
  struct batch batch;
  __builtin_memset(&batch, 0, sizeof batch);
  batch.ip_offset = state->settings.link_header_size;
  if (!parse_batch(packet, &batch)) {
    admit_packet(state, RULE_QUEUE_OTHER, packet->wire_len, 0);
    return TC_ACT_UNSPEC;
  }
  const __u32 marked_count = is_marked(packet, &batch) ? batch.segment_count : 0;
  if (marked_count != 0 && batch.segment_size == TRIMMED_SIZE) {
    admit_packet(state, RULE_QUEUE_HEADERS, packet->wire_len, 0);
    packet->priority = RULE_CLASS_ID(RULE_QUEUE_HEADERS);
    return TC_ACT_UNSPEC;
  }
  if (admit_packet(state, RULE_QUEUE_DATA, packet->wire_len,
                   batch.segment_size > TRIMMED_SIZE ? marked_count : 0)) {
    packet->priority = RULE_CLASS_ID(RULE_QUEUE_DATA);
    return TC_ACT_UNSPEC;
  }
  transmit_headers(packet, &batch);
  return TC_ACT_STOLEN;
}
