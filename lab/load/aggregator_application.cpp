#include "lab/load/aggregator_application.hpp"

#include <fmt/format.h>

#include "lab/load/payload.hpp"

namespace pullwire::lab {

Result<std::unique_ptr<AggregatorApplication>> AggregatorApplication::open(
    const RunContext& context, std::uint32_t aggregator) {
  auto application = std::make_unique<AggregatorApplication>(context, aggregator);
  const Scenario& scenario = context.get_scenario();
  for (std::uint32_t index = 0; index < scenario.count_flows(); ++index) {
    Ledger& ledger = application->ledgers_.emplace_back();
    if (scenario.get_flow_connection(index) != aggregator && !scenario.aggregators.group) {
      continue;
    }
    for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
      ledger.first_records.push_back(ledger.first_records.back() +
                                     context.get_workload().get_count_bound(gateway, index));
    }
    auto records = RecordFile<ReceiveRecord>::open(
        context.get_record_path(fmt::format("ledger-{}", index)), ledger.first_records.back());
    if (!records) {
      return records.error();
    }
    ledger.records = *std::move(records);
  }
  return application;
}

AggregatorApplication::AggregatorApplication(const RunContext& context, std::uint32_t aggregator)
    : context_(context), aggregator_(aggregator), model_(context.get_scenario(), aggregator) {}

bool AggregatorApplication::has_record(MessageKey key) const {
  if (key.aggregator >= ledgers_.size()) {
    return false;
  }
  const std::vector<std::size_t>& first_records = ledgers_[key.aggregator].first_records;
  return key.gateway < first_records.size() - 1 &&
         key.index < first_records[key.gateway + 1] - first_records[key.gateway];
}

std::optional<HandOver> AggregatorApplication::record_hand_over(
    Duration now, std::optional<std::uint32_t> gateway, std::uint64_t index,
    std::span<const std::byte> payload, bool redelivered, std::optional<std::uint32_t> aggregator) {
  const MessageKey key{gateway.value_or(UINT32_MAX), aggregator.value_or(aggregator_),
                       static_cast<std::uint32_t>(index)};
  if (key.index != index || !has_record(key)) {
    ++unidentified_count_;
    return std::nullopt;
  }
  // One thread hands over all messages of a gateway, so a count per thread orders them.
  thread_local std::uint32_t rank = 0;
  ReceiveRecord& record = get_record(key);
  __builtin_prefetch(&record, 1);
  const Scenario& scenario = context_.get_scenario();
  const bool payload_ok = verify_payload(scenario.seed, key, payload, scenario.load.payload);
  record.record_hand_over(key, now.count(), ++rank, redelivered, payload_ok);
  return HandOver{key, model_.get_decision(key, record.get_handed_count()), redelivered};
}

void AggregatorApplication::record_decision(const HandOver& hand_over) {
  get_record(hand_over.key)
      .record_decision(context_.get_time().count(), hand_over.decision == Decision::reject
                                                        ? RecordedOutcome::rejected
                                                        : RecordedOutcome::delivered);
}

void AggregatorApplication::record_settlement(const HandOver& hand_over) {
  record_decision(hand_over);
  if (hand_over.decision == Decision::reject) {
    return;
  }
  ReceiveRecord& record = get_record(hand_over.key);
  if (hand_over.redelivered) {
    record.record_application_once();
  } else {
    record.record_application();
  }
}

}  // namespace pullwire::lab
