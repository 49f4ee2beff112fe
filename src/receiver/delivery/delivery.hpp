// A complete message on its way to the application and back.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/buffer_pool.hpp"
#include "base/time.hpp"
#include "pullwire/receipts.hpp"
#include "store/receipts/tag_ranges.hpp"
#include "wire/headers.hpp"
#include "wire/message_fingerprint.hpp"
#include "wire/priority.hpp"

namespace pullwire {

struct StreamRecord;

/// What application threads may read about one ownership of a connection.
struct DeliverySource {
  /// Returns whether a copy of the outbox may have delivered `sequence` without a trace.
  bool follows_check_gap(Instant now, std::uint64_t sequence) const {
    return now >= check_expiry.load() || sequence < flagged_end.load();
  }

  const ConnectionKey key;
  const Ownership ownership;
  const std::uint32_t shard_index = 0;
  const Priority priority = get_connection_priority(key.connection_name);
  /// Until when the sender cannot have moved to a receiver with another store.
  std::atomic<Instant> lease_expiry = kNever;
  /// The same for a sender without alternatives, whose `lease_expiry` is kNever.
  std::atomic<Instant> address_lease_expiry = kNever;
  /// For a durable outbox and a shared store, until when the ownership checks rule out that a copy
  /// of the outbox has had the connection. `flagged_end` rises first if a check ends after it.
  std::atomic<Instant> check_expiry = kNever;
  /// The messages below this sequence are flagged. See CheckGapTracker.
  std::atomic<std::uint64_t> flagged_end = 0;
  /// As in the latest attach request.
  std::atomic<std::uint64_t> suspect_end = 0;
  /// As in the AttachResult of the latest attach.
  std::atomic<bool> had_nontransactional_owner = false;
  /// The host's suspended time at the latest attach. Any later suspension ends the lease.
  std::atomic<Duration> suspended_time{};
  /// When a session of the sender last showed that this host's clocks had stopped.
  std::atomic<Instant> clock_stop_time = Instant::min();
  /// A message of an earlier generation is discarded when it is released.
  std::atomic<std::uint32_t> generation = 0;
  /// While it is set, the shard decides what follows a release, because an earlier message may be
  /// missing from the queue until the sender transmits it again.
  std::atomic<bool> may_have_dropped_messages = false;
  /// When another program started that may have replaced its sender; kNever once the sender is
  /// known to have run since. Its ordered messages are blocked meanwhile. Only the queue changes
  /// it.
  std::atomic<Instant> successor_time = kNever;
  /// The latest due time of a released message that has not been cancelled.
  std::atomic<Instant> retry_time = Instant::min();
  /// How many of its messages the RetrySchedule has delayed or parked.
  std::atomic<std::uint64_t> delayed_count = 0;
  /// One past the highest sequence whose cancellation had to wait for a delivery. The shard decides
  /// what follows a release below it.
  std::atomic<std::uint64_t> cancelled_end = 0;
  /// The messages whose cancellations had to wait, until their verdicts are stored.
  std::mutex cancelled_ids_mutex;
  std::set<MessageId> cancelled_ids;
  /// `generation` after the latest revocation, refusal or disconnection of the sender.
  std::atomic<std::uint32_t> authorized_generation = 0;
  /// The stream that takes new messages, and the tags of all others. Only the queue uses them.
  StreamId tag_stream_id;
  ForeignTags foreign_tags;
};

enum class Settlement : std::uint8_t {
  unsettled,
  /// The verdict is set, and the receipt must be stored.
  needs_receipt,
  /// The verdict is set, and the receipt is in the store.
  committed,
  /// The shard decides whether it comes again. Until then it delays what is ordered behind it.
  released,
  /// An ownership check has failed.
  fenced,
};

/// What is kept of a message that was handed over, even if its payload is dropped.
struct RetryState {
  /// Position in the order of first hand-overs; 0 until the message is queued.
  std::uint64_t ticket = 0;
  std::uint32_t delivery_count = 0;
  /// Counts the releases without an explicit delay.
  std::uint32_t failure_count = 0;
  /// Counts the releases, except those with a delay of 0 behind an earlier released message.
  std::uint32_t release_count = 0;
  Instant first_release_time = kNever;
  Instant due_time = Instant::min();
};

struct Delivery {
  std::shared_ptr<DeliverySource> source;
  /// For the shard's thread only, except for its `handed_end`.
  StreamRecord* stream = nullptr;
  MessageId id;
  std::uint64_t tag = 0;
  Buffer payload;
  MessageFingerprint fingerprint;
  /// As in Receipt.
  std::uint64_t first_sequence = 0;
  std::uint64_t min_watermark = 0;
  std::uint64_t completed_sequence = 0;
  RetryState retry;
  /// Of a suspect, from the record of its attempt until its release. See SuspectIsolator.
  std::shared_ptr<void> attempt_token;
  /// From its hand-over until its release, if the receiver isolates suspects.
  std::shared_ptr<void> hand_over_token;
  /// The latest ownership check that covered it, or 0, and when that check began.
  std::uint64_t check_round = 0;
  Instant check_time;
  /// Set only with an audit log.
  Instant queue_time;
  /// A boot time. From then on it has expired, and is dropped instead of handed over.
  Instant drop_time = kNever;
  /// When `drop_time` was computed from the sender's deadline; kNever without a deadline.
  Instant deadline_arrival_time = kNever;
  /// From its first frame to its last.
  Duration transfer_time{};
  /// `SenderRecord::admission_count` before its admission.
  std::uint64_t admission_index = 0;
  std::uint32_t generation = 0;
  /// As in DataFrame, until the first hand-over. `payload` always has the original size.
  std::uint32_t saved_size = 0;
  /// Whether it counts in `SenderRecord::passing_bytes`.
  bool has_passed_waiter = false;
  /// Whether the application has released it since it last arrived.
  bool was_released = false;
  bool is_ordered = true;
  bool is_redelivered = false;
  /// Whether it is flagged if another stream has had its tag.
  bool has_increasing_tag = false;
  /// Whether its claim fails if another outbox has had its tag since the attach.
  bool is_covered_by_claim = false;
  /// Whether `payload` ends with headers, which are then valid.
  bool has_headers = false;
  /// Whether the application got a receipt for it, which it may have committed.
  bool is_in_doubt = false;
  /// Set at `max_delivery_count`. It blocks the later ordered messages until its verdict is stored.
  bool is_at_delivery_limit = false;
  /// Its decompression has failed, and has destroyed `payload`.
  bool is_malformed = false;

  Settlement settlement = Settlement::unsettled;
  Verdict verdict = Verdict::consumed;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;
  std::string reply;

  /// Returns whether a stop of the clocks has invalidated `drop_time`. It then counts as passed.
  bool has_stale_drop_time() const {
    return deadline_arrival_time <= source->clock_stop_time.load(std::memory_order_relaxed);
  }
  /// Truncates `reason` to kMaxReasonSize.
  void settle(Settlement kind, Verdict new_verdict, std::uint32_t code = 0,
              std::string_view reason = {});
  /// Sets `is_in_doubt`.
  Receipt make_receipt(Verdict receipt_verdict, std::uint32_t code = 0,
                       std::string_view reason = {});
  /// Settles it as committed if `receipt` is one that `make_receipt` returned.
  bool settle_committed(const Receipt& receipt);
  /// Whether its cancellation waits for it. Any thread that holds it may ask.
  bool has_pending_cancellation() const;
  std::uint64_t get_charge() const;
  /// Returns the part of `payload` that is in use before the decompression.
  std::span<std::byte> get_stored_bytes() const {
    return payload.get_bytes().first(payload.get_bytes().size() - saved_size);
  }
  std::span<const std::byte> get_payload() const {
    return has_headers ? strip_headers(payload.get_bytes()) : payload.get_bytes();
  }
  std::vector<Header> get_headers() const {
    return has_headers ? parse_headers(payload.get_bytes()).value_or(std::vector<Header>())
                       : std::vector<Header>();
  }
};

using DeliveryList = std::vector<std::unique_ptr<Delivery>>;

/// Erases `sequences` of one stream from an ordered set or map whose keys are message ids.
void erase_messages(auto& messages, const StreamId& stream_id, SequenceRange sequences) {
  if (!messages.empty()) {
    messages.erase(messages.lower_bound({stream_id, sequences.begin}),
                   messages.lower_bound({stream_id, sequences.end}));
  }
}

}  // namespace pullwire
