#include "lab/check/merge.hpp"

#include <fmt/format.h>

#include <numeric>
#include <tuple>

namespace pullwire::lab {
namespace {

/// Bounds the timeline's memory: about 11 days for one aggregator.
constexpr std::size_t kMaxSampleCount = 10'000'000;

/// Maps a key to its position among all offered messages in key order.
class MessageIndex {
 public:
  static Result<MessageIndex> create(const Scenario& scenario,
                                     const std::vector<SendRecord>& sends) {
    MessageIndex index(scenario);
    for (const SendRecord& send : sends) {
      if (!index.has_connection(send.key)) {
        return Error{ErrorCode::invalid_argument,
                     fmt::format("a send record names gateway {} and aggregator {}, which the "
                                 "scenario lacks",
                                 send.key.gateway, send.key.aggregator)};
      }
      std::size_t& count = index.offsets_[index.get_connection(send.key) + 1];
      count = std::max(count, std::size_t{send.key.index} + 1);
    }
    std::partial_sum(index.offsets_.begin(), index.offsets_.end(), index.offsets_.begin());
    return index;
  }

  std::size_t get_message_count() const { return offsets_.back(); }
  std::size_t get_position(MessageKey key) const {
    return offsets_[get_connection(key)] + key.index;
  }
  bool contains(MessageKey key) const {
    return has_connection(key) && get_position(key) < offsets_[get_connection(key) + 1];
  }

 private:
  explicit MessageIndex(const Scenario& scenario)
      : gateway_count_(scenario.gateways.size()),
        aggregator_count_(scenario.count_flows()),
        offsets_(gateway_count_ * aggregator_count_ + 1) {}

  bool has_connection(MessageKey key) const {
    return key.gateway < gateway_count_ && key.aggregator < aggregator_count_;
  }
  std::size_t get_connection(MessageKey key) const {
    return key.gateway * aggregator_count_ + key.aggregator;
  }

  std::size_t gateway_count_;
  std::size_t aggregator_count_;
  std::vector<std::size_t> offsets_;
};

void merge_send(SendRecord& merged, const SendRecord& other) {
  if (!merged.used) {
    merged = other;
    return;
  }
  if (other.accepted && (!merged.accepted || other.accepted_ns > merged.accepted_ns)) {
    merged.record_acceptance(other.accepted_ns);
  }
  merged.conflicting_outcome |= other.conflicting_outcome;
  merged.has_unknown_repeat |= other.has_unknown_repeat;
  if (other.outcome != RecordedOutcome::none) {
    merged.record_outcome(other.confirmed_ns, other.outcome);
    merged.confirmed_ns = std::min(merged.confirmed_ns, other.confirmed_ns);
  }
}

void merge_receive(ReceiveRecord& merged, ReceiveRecord other) {
  if (merged.get_handed_count() == 0) {
    merged = other;
    return;
  }
  if (other.handed_ns < merged.handed_ns) {
    std::swap(merged, other);
  }
  merged.unflagged_repeat |= other.unflagged_count > 0;
  merged.bad_payload |= other.bad_payload;
  merged.unflagged_count += other.unflagged_count;
  merged.redelivered_count += other.redelivered_count;
  merged.applied_count += other.applied_count;
  if (other.decision != RecordedOutcome::none &&
      (merged.decision == RecordedOutcome::none || other.taken_ns < merged.taken_ns)) {
    merged.decision = other.decision;
    merged.taken_ns = other.taken_ns;
  }
}

/// An earlier read may have rows that the ledger has since lost, so only the latest one counts.
void merge_ledger_counts(MergedMessages& merged, const MessageIndex& index,
                         const std::vector<LedgerCount>& counts) {
  for (const LedgerCount& count : counts) {
    std::int64_t& latest_ns =
        merged.ledger_read_ns.try_emplace(count.ledger, count.read_ns).first->second;
    latest_ns = std::max(latest_ns, count.read_ns);
  }
  for (const LedgerCount& count : counts) {
    if (count.row_count == 0 || count.read_ns != merged.ledger_read_ns[count.ledger]) {
      continue;
    }
    if (index.contains(count.key)) {
      merged.receives[index.get_position(count.key)].applied_count = count.row_count;
    } else {
      merged.unoffered_keys.push_back(count.key);
    }
  }
}

void merge_sample(TimelineSample& merged, const TimelineSample& other) {
  merged.ingress_packets += other.ingress_packets;
  merged.ingress_bytes += other.ingress_bytes;
  merged.buffer_drops += other.buffer_drops;
  merged.unscheduled_drops += other.unscheduled_drops;
  merged.socket_drops += other.socket_drops;
  merged.cpu_ns += other.cpu_ns;
  merged.handshakes += other.handshakes;
  merged.unidentified_messages += other.unidentified_messages;
  merged.ingress_queue_max_ns = std::max(merged.ingress_queue_max_ns, other.ingress_queue_max_ns);
  merged.unconsumed_bytes = std::max(merged.unconsumed_bytes, other.unconsumed_bytes);
  merged.rss_bytes = std::max(merged.rss_bytes, other.rss_bytes);
}

}  // namespace

Result<MergedMessages> merge_messages(const Scenario& scenario, const Records& records) {
  const auto index = MessageIndex::create(scenario, records.sends);
  if (!index) {
    return index.error();
  }
  const Error incomplete{ErrorCode::invalid_argument,
                         "the send records are incomplete: a connection's indexes have a gap"};
  if (index->get_message_count() > records.sends.size()) {
    return incomplete;
  }
  MergedMessages merged;
  merged.sends.resize(index->get_message_count());
  merged.receives.resize(index->get_message_count());
  for (const SendRecord& send : records.sends) {
    merge_send(merged.sends[index->get_position(send.key)], send);
  }
  if (!std::ranges::all_of(merged.sends, &SendRecord::used)) {
    return incomplete;
  }
  for (const ReceiveRecord& receive : records.receives) {
    if (receive.get_handed_count() == 0) {
      continue;
    }
    if (index->contains(receive.key)) {
      merge_receive(merged.receives[index->get_position(receive.key)], receive);
    } else {
      merged.unoffered_keys.push_back(receive.key);
    }
  }
  merge_ledger_counts(merged, *index, records.ledger_counts);
  return merged;
}

Result<std::vector<TimelineSample>> merge_samples(const Scenario& scenario,
                                                  const std::vector<TimelineSample>& samples) {
  const std::size_t aggregator_count = scenario.aggregators.count;
  std::vector<TimelineSample> timeline;
  for (const TimelineSample& sample : samples) {
    const std::size_t required_count = (std::size_t{sample.interval} + 1) * aggregator_count;
    if (sample.aggregator >= aggregator_count || required_count > kMaxSampleCount) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("the sample of aggregator {} and interval {} is outside the run",
                               sample.aggregator, sample.interval)};
    }
    while (timeline.size() < required_count) {
      timeline.push_back(
          {.interval = static_cast<std::uint32_t>(timeline.size() / aggregator_count),
           .aggregator = static_cast<std::uint32_t>(timeline.size() % aggregator_count)});
    }
    merge_sample(timeline[sample.interval * aggregator_count + sample.aggregator], sample);
  }
  return timeline;
}

GatewayTotals merge_gateway_totals(const std::vector<GatewayTotals>& totals) {
  GatewayTotals merged;
  for (const GatewayTotals& other : totals) {
    merged.cpu_ns += other.cpu_ns;
    merged.reconnects += other.reconnects;
    merged.max_connect_ns = std::max(merged.max_connect_ns, other.max_connect_ns);
    merged.max_rss_bytes = std::max(merged.max_rss_bytes, other.max_rss_bytes);
    if (other.max_send_buffer_bytes > merged.max_send_buffer_bytes) {
      merged.max_send_buffer_bytes = other.max_send_buffer_bytes;
      merged.gateway = other.gateway;
    }
    merged.lateness.merge(other.lateness);
  }
  return merged;
}

}  // namespace pullwire::lab
