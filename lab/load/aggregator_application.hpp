// The receiving application: it verifies each message, decides its outcome and keeps the ledger.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "lab/load/consumer_model.hpp"
#include "lab/load/run_context.hpp"
#include "lab/record/record_file.hpp"

namespace pullwire::lab {

struct HandOver {
  MessageKey key;
  Decision decision = Decision::consume;
  bool redelivered = false;
};

/// Thread-safe. An aggregator, its standby and their restarts share one ledger, and the
/// members of a group share those of all members.
class AggregatorApplication {
 public:
  static Result<std::unique_ptr<AggregatorApplication>> open(const RunContext& context,
                                                             std::uint32_t aggregator);
  AggregatorApplication(const RunContext& context, std::uint32_t aggregator);

  /// Verifies and records a hand-over that the transport made at `now`.
  /// Returns nothing if the run has no such message. In a group, `aggregator` is the member that
  /// the message prefers.
  std::optional<HandOver> record_hand_over(Duration now, std::optional<std::uint32_t> gateway,
                                           std::uint64_t index, std::span<const std::byte> payload,
                                           bool redelivered,
                                           std::optional<std::uint32_t> aggregator = {});
  /// Call just before telling the transport that the message is consumed or rejected.
  /// A consumed message is applied to the ledger, unless it is a flagged repeat that is there.
  void record_settlement(const HandOver& hand_over);

  /// For a ledger in a database: records only the decision.
  void record_decision(const HandOver& hand_over);

  /// Returns how long a thread that holds `queue` may wait for more messages.
  template <typename Handle>
  Duration get_wait_timeout(const ConsumerQueue<Handle>& queue) const {
    if (queue.empty()) {
      return kMaxWait;
    }
    const Duration now = context_.get_time();
    return std::clamp(queue.get_next_time(now), now + kMinWait, now + kMaxWait) - now;
  }

  const RunContext& get_context() const { return context_; }
  ConsumerModel& get_model() { return model_; }
  /// Returns how many hand-overs named no message since the previous call.
  std::uint64_t take_unidentified_count() { return unidentified_count_.exchange(0); }

 private:
  /// A slow application settles messages in batches this far apart.
  static constexpr Duration kMinWait = 1ms;
  /// Bounds the time to notice a stop request.
  static constexpr Duration kMaxWait = 100ms;

  struct Ledger {
    RecordFile<ReceiveRecord> records;
    /// The position of each gateway's first record, then the number of records.
    std::vector<std::size_t> first_records{0};
  };

  bool has_record(MessageKey key) const;
  ReceiveRecord& get_record(MessageKey key) const {
    const Ledger& ledger = ledgers_[key.aggregator];
    return ledger.records[ledger.first_records[key.gateway] + key.index];
  }

  const RunContext& context_;
  std::uint32_t aggregator_;
  ConsumerModel model_;
  /// By aggregator; empty for those whose messages cannot come here.
  std::vector<Ledger> ledgers_;
  std::atomic<std::uint64_t> unidentified_count_{0};
};

}  // namespace pullwire::lab
