#include "receiver/receipts/pending_receipts.hpp"

#include <map>

namespace pullwire {
namespace {

/// What a settled message still counts until its receipt is stored, so that a failing store
/// becomes back-pressure.
constexpr std::uint64_t kReceiptCharge = 256;

/// Settles each of `lookups` for which `result` has a verdict of the application.
void apply_found_verdicts(const DeliveryList& lookups, const WriteOperation& operation,
                          const WriteResult& result) {
  std::map<MessageId, Delivery*> deliveries;
  for (const auto& delivery : lookups) {
    deliveries[delivery->id] = delivery.get();
  }
  for (std::size_t index = 0; !deliveries.empty() && index < operation.streams.size(); ++index) {
    const StreamId& id = operation.streams[index].stream_id;
    for (const OutcomeRun& run : result.outcomes[index]) {
      if (run.verdict != Verdict::consumed && run.verdict != Verdict::rejected) {
        continue;
      }
      const auto end = deliveries.lower_bound({id, run.sequences.end});
      for (auto entry = deliveries.lower_bound({id, run.sequences.begin}); entry != end; ++entry) {
        entry->second->settle(Settlement::committed, run.verdict, run.rejection_code);
      }
    }
  }
}

/// The store keeps no code and no reason with Verdict::forgotten. Returns the stored `outcomes` of
/// `write` with those that its entries have.
std::vector<OutcomeRun> restore_refusal_reasons(std::vector<OutcomeRun> outcomes,
                                                const StreamWrite& write) {
  std::map<std::uint64_t, const OutcomeRun*> refusals;
  for (const StreamWrite::Entry& entry : write.entries) {
    if (entry.run.verdict == Verdict::forgotten && entry.run.has_rejection()) {
      refusals.emplace(entry.run.sequences.begin, &entry.run);
    }
  }
  if (refusals.empty()) {
    return outcomes;
  }
  std::vector<OutcomeRun> result;
  for (OutcomeRun& run : outcomes) {
    for (auto refusal = refusals.lower_bound(run.sequences.begin);
         run.verdict == Verdict::forgotten && refusal != refusals.end() &&
         refusal->first < run.sequences.end;
         ++refusal) {
      result.push_back({{run.sequences.begin, refusal->first}, Verdict::forgotten});
      result.push_back(*refusal->second);
      run.sequences.begin = refusal->first + 1;
    }
    result.push_back(std::move(run));
  }
  std::erase_if(result,
                [](const OutcomeRun& run) { return run.sequences.begin == run.sequences.end; });
  return result;
}

}  // namespace

void PendingReceipts::add_lookup(std::unique_ptr<Delivery> delivery) {
  streams_.add_lookup(*delivery->stream, delivery->id.sequence);
  due_waiters_.lookups.push_back(std::move(delivery));
}

std::uint64_t PendingReceipts::add_settlement(const Delivery& delivery, std::size_t reply_size) {
  if (delivery.is_at_delivery_limit) {
    due_waiters_.blocker_tickets.push_back(delivery.retry.ticket);
  }
  const std::uint64_t charge = std::min(kReceiptCharge + reply_size, delivery.get_charge());
  due_waiters_.charge += charge;
  return charge;
}

WriteOperation PendingReceipts::take_write(const DeliverySource& source,
                                           std::uint64_t completed_sequence) {
  WriteOperation operation{.key = source.key,
                           .ownership = source.ownership,
                           .refuted_contest_mark = std::exchange(refuted_mark_, {})};
  streams_.take_writes(completed_sequence, operation);
  in_flight_waiters_ = std::exchange(due_waiters_, {});
  is_due_ = false;
  is_in_flight_ = true;
  return operation;
}

PendingReceipts::FinishedWrite PendingReceipts::finish_write(const WriteOperation& operation,
                                                             WriteResult& result) {
  is_in_flight_ = false;
  FinishedWrite write{std::exchange(in_flight_waiters_, {})};
  streams_.finish_writes(operation);
  if (!result.is_fenced) {
    apply_found_verdicts(write.waiters.lookups, operation, result);
  }
  for (std::size_t index = 0; index < operation.streams.size(); ++index) {
    const StreamWrite& stream = operation.streams[index];
    write.entry_count += stream.entries.size();
    if (!result.is_fenced) {
      for (OutcomeRun& run : restore_refusal_reasons(std::move(result.outcomes[index]), stream)) {
        write.outcomes.push_back({stream.stream_id, std::move(run)});
      }
    }
  }
  return write;
}

void PendingReceipts::discard_lookups() {
  due_waiters_.lookups.clear();
  in_flight_waiters_.lookups.clear();
}

}  // namespace pullwire
