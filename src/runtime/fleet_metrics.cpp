// The metrics of a store's gateways and members.
#include <algorithm>

#include "base/time.hpp"
#include "pullwire/fleet.hpp"
#include "runtime/metric_family_builder.hpp"

namespace pullwire {
namespace {

double to_timestamp(SystemTime time) {
  return to_seconds(time.time_since_epoch());
}

/// Returns one entry for each sender name, descending by lag. Labels then hold only verified names.
std::vector<GatewayStatus> merge_outboxes(std::vector<GatewayStatus> outboxes) {
  std::vector<GatewayStatus> gateways;
  std::map<std::string, std::size_t> indexes;
  for (GatewayStatus& outbox : outboxes) {
    const auto [entry, is_new] = indexes.try_emplace(outbox.sender_name, gateways.size());
    if (is_new) {
      gateways.push_back(std::move(outbox));
      continue;
    }
    GatewayStatus& gateway = gateways[entry->second];
    gateway.online &= outbox.online;
    gateway.pending_messages += outbox.pending_messages;
    gateway.pending_bytes += outbox.pending_bytes;
    if (outbox.certificate_expiry_time) {
      gateway.certificate_expiry_time =
          std::min(gateway.certificate_expiry_time.value_or(SystemTime::max()),
                   *outbox.certificate_expiry_time);
    }
  }
  return gateways;
}

void add_totals(std::span<const GatewayStatus> gateways, FamilyBuilder& builder) {
  double offline_count = 0;
  double message_count = 0;
  double byte_count = 0;
  for (const GatewayStatus& gateway : gateways) {
    offline_count += gateway.online ? 0 : 1;
    message_count += static_cast<double>(gateway.pending_messages);
    byte_count += static_cast<double>(gateway.pending_bytes);
  }
  builder.add_series("gateways", "Gateways that have reported and are not forgotten.",
                     static_cast<double>(gateways.size()));
  builder.add_series("offline_gateways", "Gateways with an outbox that is offline.", offline_count);
  builder.add_series("pending_messages", "Messages without an outcome, over all last reports.",
                     message_count);
  builder.add_series("pending_bytes", "Their size.", byte_count);
}

void add_gateways(std::vector<GatewayStatus> gateways, std::size_t max_count,
                  FamilyBuilder& builder) {
  add_totals(gateways, builder);
  for (const GatewayStatus& gateway :
       std::span(gateways).first(std::min(max_count, gateways.size()))) {
    const MetricLabels labels = {{"gateway", gateway.sender_name}};
    builder.add_series("gateway_lag_seconds", "How far behind the gateway is, or may be.",
                       to_seconds(gateway.lag), labels);
    builder.add_series("gateway_online", "1 while all its outboxes report.", gateway.online ? 1 : 0,
                       labels);
    builder.add_series("gateway_pending_messages", "Its messages without an outcome.",
                       static_cast<double>(gateway.pending_messages), labels);
  }
  std::erase_if(gateways, [](const auto& gateway) { return !gateway.certificate_expiry_time; });
  std::ranges::stable_sort(gateways, {}, &GatewayStatus::certificate_expiry_time);
  gateways.resize(std::min(max_count, gateways.size()));
  for (const GatewayStatus& gateway : gateways) {
    builder.add_series("gateway_certificate_expiry_timestamp_seconds",
                       "The first expiry in its certificate chain.",
                       to_timestamp(gateway.certificate_expiry_time.value()),
                       {{"gateway", gateway.sender_name}});
  }
}

void add_member(const MemberStatus& status, FamilyBuilder& builder) {
  const MetricLabels labels = {{"group", status.group_name}, {"member", status.member.name}};
  builder.add_series("member_weight", "Its share of the lanes; 0 while it is draining.",
                     status.member.weight, labels);
  builder.add_series("member_connections", "The connections and lanes that it last reported.",
                     static_cast<double>(status.connection_count), labels);
  builder.add_series("member_report_timestamp_seconds", "When it last reported; 0 if never.",
                     to_timestamp(status.report_time.value_or(SystemTime())), labels);
}

}  // namespace

std::vector<MetricFamily> collect_fleet_families(ReceiptStore& store, std::size_t max_gateways) {
  FamilyBuilder builder("pullwire_fleet_");
  auto gateways = list_gateways(store);
  const auto members = gateways ? list_group_members(store) : gateways.error();
  builder.add_series("store_readable", "0 if this scrape could not read the store.",
                     members ? 1 : 0);
  if (gateways) {
    add_gateways(merge_outboxes(*std::move(gateways)), max_gateways, builder);
  }
  for (std::size_t index = 0; members && index < members->size(); ++index) {
    add_member((*members)[index], builder);
  }
  return builder.take_families();
}

}  // namespace pullwire
