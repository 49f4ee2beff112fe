#include "lab/sim/credit_audit.hpp"

#include <fmt/core.h>

#include <utility>

#include "lab/sim/fabric.hpp"
#include "path/packet_builder.hpp"

namespace pullwire::sim {
namespace {

std::string describe_credit(const CreditStatistics& credit) {
  return fmt::format(
      "granted={} arrived={} lost={} written_off={} expired={} outstanding={} late={}",
      credit.granted, credit.arrived, credit.lost, credit.written_off, credit.expired,
      credit.outstanding, credit.late);
}

}  // namespace

void CreditAudit::record_arrival(Packet& packet) {
  if (parse_packet(get_packet_body(packet.bytes), frames_) && frames_.truncated_spend) {
    crossed_bytes_ += packet.bytes.size() + kPacketCreditOverhead;
  }
}

std::optional<std::string> CreditAudit::check_statistics(const ReceiverStatistics& statistics,
                                                         bool may_refuse_packets) {
  const CreditStatistics& credit = statistics.credit;
  const CreditStatistics previous = std::exchange(previous_, credit);
  const std::uint64_t returned = credit.arrived + credit.lost + credit.written_off + credit.expired;
  if (returned > credit.granted || credit.granted - returned != credit.outstanding) {
    return "the credit equation does not hold: " + describe_credit(credit);
  }
  if (credit.granted < previous.granted || credit.arrived < previous.arrived ||
      credit.lost < previous.lost || credit.written_off < previous.written_off ||
      credit.expired < previous.expired || credit.late < previous.late) {
    return fmt::format("a credit counter decreased from {} to {}", describe_credit(previous),
                       describe_credit(credit));
  }
  const std::uint64_t counted_bytes = credit.arrived + credit.late + statistics.unscheduled_bytes;
  if (counted_bytes > crossed_bytes_ || (counted_bytes < crossed_bytes_ && !may_refuse_packets)) {
    return fmt::format("{} bytes of data packets crossed the links, but {}", crossed_bytes_,
                       describe_credit(credit));
  }
  return std::nullopt;
}

std::vector<std::pair<const char*, std::uint64_t>> list_counters(
    const ReceiverStatistics& statistics) {
  const CreditStatistics& credit = statistics.credit;
  return {{"connections", statistics.connection_count},
          {"handshakes", statistics.handshakes},
          {"consumed_messages", statistics.consumed_messages},
          {"unconsumed_bytes", statistics.unconsumed_bytes},
          {"revocations", statistics.revocations},
          {"trimmed_packets", statistics.trimmed_packets},
          {"unscheduled_bytes", statistics.unscheduled_bytes},
          {"lost_unscheduled_bytes", statistics.lost_unscheduled_bytes},
          {"ingress_rule_failures", statistics.ingress_rule_failures},
          {"link_estimate", statistics.link_estimate},
          {"credit_granted", credit.granted},
          {"credit_arrived", credit.arrived},
          {"credit_lost", credit.lost},
          {"credit_written_off", credit.written_off},
          {"credit_expired", credit.expired},
          {"credit_outstanding", credit.outstanding},
          {"credit_late", credit.late}};
}

std::string describe_statistics(const ReceiverStatistics& statistics) {
  std::string text;
  for (const auto& [name, value] : list_counters(statistics)) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, value);
  }
  return text;
}

}  // namespace pullwire::sim
