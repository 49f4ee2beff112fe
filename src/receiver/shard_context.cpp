#include "receiver/shard_context.hpp"

namespace pullwire {

void ShardContext::push_deliveries() {
  if (!deliveries.empty()) {
    queue.push_deliveries(deliveries);
    has_queue_changed = true;
  }
}

ReceiverLoad ShardContext::get_load(Instant now) const {
  return {.delays = delay_reporter.make_report(now, budget_state.link_rate,
                                               store_availability.get_check_time()),
          .peak_stall_time = delay_reporter.get_peak_stall_time(),
          .is_idle = delay_reporter.is_idle(now),
          .store_time = store_availability.get_check_time(),
          .link_rate = budget_state.available_link_rate,
          .delivery_rate = budget_state.delivery_rate,
          .socket_wait = socket_wait + budget_state.reply_interval,
          .is_memory_open = budget_state.is_memory_open,
          .shard_count = budget.get_config().shard_count};
}

SenderRecord& ShardContext::find_or_create_sender(Instant now, const std::string& sender_name) {
  const auto [entry, is_new] = senders.try_emplace(sender_name);
  if (is_new) {
    entry->second.name = sender_name;
    if (const auto policy = policies.find(sender_name); policy != policies.end()) {
      entry->second.policy = policy->second;
    }
    schedule.add_sender(entry->second);
  }
  schedule.wake_sender(entry->second);
  entry->second.input_time = now;
  return entry->second;
}

ConnectionRecord* ShardContext::find_record(const ConnectionKey& key) const {
  const auto found = records.find(key);
  return found == records.end() ? nullptr : found->second.get();
}

ConnectionRecord& ShardContext::replace_record(SenderRecord& sender, const ConnectionKey& key,
                                               const Ownership& ownership) {
  const auto [entry, is_new] = records.insert_or_assign(
      key, std::make_shared<ConnectionRecord>(*this, sender, key, ownership));
  sender.use_count += is_new ? 1 : 0;
  return *entry->second;
}

std::vector<ConnectionRecord*> ShardContext::list_records(const std::string& sender_name) const {
  std::vector<ConnectionRecord*> found;
  for (auto entry = records.lower_bound({sender_name});
       entry != records.end() && entry->first.sender_name == sender_name; ++entry) {
    found.push_back(entry->second.get());
  }
  return found;
}

void ShardContext::update_hold(ConnectionRecord& record) const {
  record.set_held(is_store_durable &&
                  reports.has_report(record.get_source().key, EventKind::receipts_lost));
}

}  // namespace pullwire
