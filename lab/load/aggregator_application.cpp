#include "lab/load/aggregator_application.hpp"

#include <fmt/format.h>

#include "lab/load/payload.hpp"

namespace pullwire::lab {

Result<std::unique_ptr<AggregatorApplication>> AggregatorApplication::open(
    const RunContext& context, std::uint32_t aggregator) {
  auto application = std::make_unique<AggregatorApplication>(context, aggregator);
  auto ledger =
      RecordFile<ReceiveRecord>::open(context.get_record_path(fmt::format("ledger-{}", aggregator)),
                                      application->first_records_.back());
  if (!ledger) {
    return ledger.error();
  }
  application->ledger_ = *std::move(ledger);
  return application;
}

AggregatorApplication::AggregatorApplication(const RunContext& context, std::uint32_t aggregator)
    : context_(context), aggregator_(aggregator), model_(context.get_scenario(), aggregator) {
  for (std::uint32_t gateway = 0; gateway < context.get_scenario().gateways.size(); ++gateway) {
    first_records_.push_back(first_records_.back() +
                             context.get_workload().get_count_bound(gateway, aggregator));
  }
}

std::optional<HandOver> AggregatorApplication::record_hand_over(
    Duration now, std::optional<std::uint32_t> gateway, std::uint64_t index,
    std::span<const std::byte> payload, bool redelivered) {
  if (!gateway || *gateway >= first_records_.size() - 1 ||
      index >= first_records_[*gateway + 1] - first_records_[*gateway]) {
    ++unidentified_count_;
    return std::nullopt;
  }
  // One thread hands over all messages of a gateway, so a count per thread orders them.
  thread_local std::uint32_t rank = 0;
  const MessageKey key{*gateway, aggregator_, static_cast<std::uint32_t>(index)};
  ReceiveRecord& record = get_record(key);
  __builtin_prefetch(&record, 1);
  const bool payload_ok = verify_payload(context_.get_scenario().seed, key, payload);
  record.record_hand_over(key, now.count(), ++rank, redelivered, payload_ok);
  return HandOver{key, model_.get_decision(key, record.get_handed_count()), redelivered};
}

void AggregatorApplication::record_settlement(const HandOver& hand_over) {
  ReceiveRecord& record = get_record(hand_over.key);
  const bool is_rejected = hand_over.decision == Decision::reject;
  record.record_decision(context_.get_time().count(),
                         is_rejected ? RecordedOutcome::rejected : RecordedOutcome::delivered);
  if (is_rejected) {
    return;
  }
  if (hand_over.redelivered) {
    record.record_application_once();
  } else {
    record.record_application();
  }
}

}  // namespace pullwire::lab
