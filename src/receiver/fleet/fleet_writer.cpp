#include "receiver/fleet/fleet_writer.hpp"

#include "store/fleet/member_loads.hpp"

namespace pullwire {
namespace {

constexpr Duration kWriteInterval = 1s;
constexpr std::size_t kMaxRowsPerWrite = 1000;

}  // namespace

void FleetWriter::add_report(const ConnectionKey& key, bool has_durable_outbox,
                             GatewayReport report, Duration age) {
  queue_update({key.sender_name,
                key.outbox_name,
                {.receiver_name = config_.receiver_name,
                 .contact_time = config_.read_wall_clock() - age,
                 .has_durable_outbox = has_durable_outbox,
                 .report = std::move(report)}},
               true);
}

void FleetWriter::queue_update(GatewayUpdate update, bool replaces_queued) {
  const auto [entry, is_new] =
      queued_rows_.try_emplace({std::move(update.sender_name), std::move(update.outbox_name)});
  if (is_new) {
    queue_.push_back(entry->first);
  }
  if (is_new || replaces_queued) {
    entry->second = std::move(update.row);
  }
}

void FleetWriter::begin_close() {
  is_last_write_due_ |= !std::exchange(is_closing_, true);
}

std::optional<MemberLoadRow> FleetWriter::make_due_load(Instant now,
                                                        std::uint64_t connection_count) const {
  // A member that was removed from its list corrects its row a last time.
  const bool is_due = (now >= load_repeat_time_ || connection_count != stored_connection_count_) &&
                      (config_.has_joined || stored_connection_count_ != 0 ||
                       member_lists_.has_member(config_.receiver_name));
  return is_due ? std::optional(MemberLoadRow{config_.start_time, config_.read_wall_clock(),
                                              connection_count})
                : std::nullopt;
}

std::unique_ptr<StoreRequest> FleetWriter::take_request(Instant now,
                                                        std::uint64_t connection_count) {
  if (is_request_in_flight_ ||
      (is_closing_ ? !std::exchange(is_last_write_due_, false) : now < request_time_)) {
    return nullptr;
  }
  request_time_ = now + kWriteInterval;
  FleetOperation operation{.time = config_.read_wall_clock(),
                           .receiver_name = config_.receiver_name,
                           .shard_index = config_.shard_index,
                           .load = make_due_load(now, is_closing_ ? 0 : connection_count)};
  for (; !queue_.empty() && operation.gateways.size() < kMaxRowsPerWrite; queue_.pop_front()) {
    auto& [sender_name, outbox_name] = queue_.front();
    GatewayRow row = std::move(queued_rows_.extract(queue_.front()).mapped());
    operation.gateways.push_back({std::move(sender_name), std::move(outbox_name), std::move(row)});
  }
  if (operation.gateways.empty() && !operation.load) {
    return nullptr;
  }
  is_request_in_flight_ = true;
  return make_store_request(
      write_fleet_reports, std::vector{std::move(operation)},
      [this, now](Instant /*time*/, const auto& operations, const auto& result) {
        finish_request(now, operations.front(), static_cast<bool>(result));
      });
}

void FleetWriter::finish_request(Instant start_time, const FleetOperation& operation,
                                 bool has_succeeded) {
  is_request_in_flight_ = false;
  has_failed_ = !has_succeeded;
  if (has_failed_) {
    for (const GatewayUpdate& update : operation.gateways) {
      queue_update(update, false);
    }
  } else if (operation.load) {
    stored_connection_count_ = operation.load->connection_count;
    load_repeat_time_ = start_time + kLoadRepeatInterval;
  }
}

}  // namespace pullwire
