#include "store/fleet/fleet_reports.hpp"

#include "store/fleet/member_loads.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kRowsPerPage = 5000;

struct StoredGateway {
  std::string key;
  GatewayRow row;
};

bool is_online(const GatewayRow& row, WallTime now) {
  // A time far in the future is from a wrong clock, and does not show that the sender still runs.
  return !row.report.is_final && abs(now - row.contact_time) < kGatewayOfflineTime;
}

bool is_unnamed(const StoredGateway& gateway) {
  return decode_connection_key(gateway.key).outbox_name.starts_with(kUnnamedOutboxPrefix);
}

/// An outbox without a name gets a new id when it is created, which in memory is at each start.
/// Returns whether `gateway` has ended with nothing left to send, and such an outbox has followed.
bool is_replaced(const StoredGateway& gateway, std::span<const StoredGateway> sender_outboxes,
                 WallTime now) {
  const GatewayRow& row = gateway.row;
  return !is_online(row, now) && is_unnamed(gateway) &&
         (!row.has_durable_outbox || row.report.pending_message_count == 0) &&
         std::ranges::any_of(sender_outboxes, [&](const StoredGateway& other) {
           return other.row.first_contact_time > row.contact_time && is_unnamed(other);
         });
}

/// A damaged row is left out. Its sender's next report replaces it.
void append_gateways(const std::vector<StoredRow>& rows, std::vector<StoredGateway>& gateways) {
  for (const StoredRow& row : rows) {
    if (std::optional<RowContent> content = decode_row(row.key, row)) {
      gateways.push_back({row.key, std::get<GatewayRow>(*std::move(content))});
    }
  }
}

RowRange make_sender_range(const std::string& sender_name) {
  // Receivers that write at the same time can exceed the limit.
  return make_prefix_range(make_sender_key(RowKind::gateway, sender_name), kRowsPerPage);
}

/// Returns the keys of the `rows` that `new_count` further outboxes of their sender displace.
std::vector<std::string> select_obsolete_keys(const std::vector<StoredRow>& rows,
                                              std::size_t new_count, WallTime now) {
  std::vector<StoredGateway> outboxes;
  append_gateways(rows, outboxes);
  std::ranges::sort(outboxes, std::greater(),
                    [](const StoredGateway& outbox) { return outbox.row.contact_time; });
  std::vector<std::string> keys;
  std::size_t kept_count = new_count;
  for (const StoredGateway& outbox : outboxes) {
    if (is_replaced(outbox, outboxes, now) || ++kept_count > kMaxReportedOutboxCount) {
      keys.push_back(outbox.key);
    }
  }
  return keys;
}

void apply_update(const GatewayUpdate& update, WallTime now, CachedRow& cached) {
  const auto* stored = cached.find_content<GatewayRow>();
  // The previous receiver of the sender may write later than the next. A time in the future is from
  // a wrong clock, and must not block later reports.
  if (stored != nullptr && stored->contact_time > update.row.contact_time &&
      stored->contact_time <= now) {
    return;
  }
  const WallTime first_time = stored != nullptr ? stored->first_contact_time : WallTime::max();
  auto& row = cached.change_content<GatewayRow>();
  row = update.row;
  row.first_contact_time = std::min(first_time, row.contact_time);
}

/// `new_counts` has the number of new outboxes of each sender name.
Status delete_obsolete_rows(ReceiptTransaction& transaction, RowCache& cache,
                            const std::map<std::string, std::size_t>& new_counts, WallTime now) {
  std::vector<RowRange> ranges;
  std::ranges::transform(new_counts, std::back_inserter(ranges),
                         [](const auto& entry) { return make_sender_range(entry.first); });
  const auto listed = list_ranges(transaction, ranges);
  if (!listed) {
    return listed.error();
  }
  auto rows = listed->begin();
  for (const auto& [sender_name, new_count] : new_counts) {
    for (const std::string& key : select_obsolete_keys(*rows, new_count, now)) {
      CachedRow& obsolete = cache.add_row(*std::ranges::find(*rows, key, &StoredRow::key));
      if (!obsolete.is_changed) {
        obsolete.delete_content();
      }
    }
    ++rows;
  }
  return {};
}

Status apply_operation(const FleetOperation& operation, ReceiptTransaction& transaction,
                       RowCache& cache) {
  std::vector<CachedRow*> rows;
  for (const GatewayUpdate& update : operation.gateways) {
    rows.push_back(
        &cache.request_locked_row(make_gateway_key(update.sender_name, update.outbox_name)));
  }
  CachedRow* load =
      operation.load
          ? &cache.request_locked_row(make_load_key(
                operation.receiver_name, operation.load->start_time, operation.shard_index))
          : nullptr;
  if (Status loaded = cache.load_rows(); !loaded) {
    return loaded;
  }
  if (load != nullptr) {
    load->change_content<MemberLoadRow>() = *operation.load;
    if (Status deleted =
            delete_stale_loads(transaction, cache, operation.receiver_name, *operation.load);
        !deleted) {
      return deleted;
    }
  }
  std::map<std::string, std::size_t> new_counts;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index]->version == 0) {
      ++new_counts[operation.gateways[index].sender_name];
    }
    apply_update(operation.gateways[index], operation.time, *rows[index]);
  }
  return delete_obsolete_rows(transaction, cache, new_counts, operation.time);
}

GatewayStatus make_status(const StoredGateway& gateway, WallTime now) {
  const GatewayRow& row = gateway.row;
  const GatewayReport& report = row.report;
  ConnectionKey names = decode_connection_key(gateway.key);
  GatewayStatus status{.sender_name = std::move(names.sender_name),
                       .outbox_name = std::move(names.outbox_name),
                       .receiver_name = row.receiver_name,
                       .online = is_online(row, now),
                       .last_contact_time = row.contact_time,
                       .pending_messages = report.pending_message_count,
                       .pending_bytes = report.pending_byte_count,
                       .last_stored_tag = report.last_stored_tag,
                       .version = report.version};
  if (report.pending_message_count != 0) {
    status.oldest_acceptance_time = row.contact_time - report.oldest_age;
    status.lag = report.oldest_age;
  }
  status.lag += status.online ? Duration() : std::max<Duration>(now - row.contact_time, 0s);
  if (report.certificate_expiry_time != 0) {
    status.certificate_expiry_time =
        SystemTime(std::chrono::seconds(report.certificate_expiry_time));
  }
  return status;
}

}  // namespace

Result<std::monostate> write_fleet_reports(ReceiptStore& store,
                                           std::span<const FleetOperation> operations) {
  // A paused receiver may hold the lock of a sender that has moved.
  const Status status = run_transaction(store, TransactionKind::takeover,
                                        std::bind_front(apply_operation, std::cref(operations[0])));
  return status ? Result(std::monostate()) : status.error();
}

Result<std::vector<GatewayStatus>> read_gateways(ReceiptStore& store, WallTime now) {
  std::vector<StoredGateway> gateways;
  RowRange range = make_prefix_range({static_cast<char>(RowKind::gateway)}, kRowsPerPage);
  for (bool has_more = true; has_more;) {
    const auto transaction = store.begin_transaction(TransactionKind::read);
    const auto listed = transaction ? list_ranges(**transaction, {&range, 1}) : transaction.error();
    if (!listed) {
      return listed.error();
    }
    append_gateways(listed->front(), gateways);
    has_more = listed->front().size() == kRowsPerPage;
    range.begin = has_more ? listed->front().back().key + '\0' : "";
  }
  std::vector<GatewayStatus> statuses;
  for (auto begin = gateways.begin(); begin != gateways.end();) {
    const std::string prefix =
        make_sender_key(RowKind::gateway, decode_connection_key(begin->key).sender_name);
    const auto end = std::find_if(std::next(begin), gateways.end(), [&](const auto& gateway) {
      return !gateway.key.starts_with(prefix);
    });
    const std::span<const StoredGateway> outboxes(std::exchange(begin, end), end);
    for (const StoredGateway& outbox : outboxes) {
      if (!is_replaced(outbox, outboxes, now)) {
        statuses.push_back(make_status(outbox, now));
      }
    }
  }
  std::ranges::sort(statuses, [](const GatewayStatus& left, const GatewayStatus& right) {
    return std::tie(right.lag, left.sender_name, left.outbox_name) <
           std::tie(left.lag, right.sender_name, right.outbox_name);
  });
  return statuses;
}

Result<std::uint64_t> forget_gateway(ReceiptStore& store, const std::string& sender_name,
                                     const std::optional<std::string>& outbox_name) {
  std::uint64_t count = 0;
  const Status status = run_transaction(
      store, TransactionKind::takeover,
      [&](ReceiptTransaction& transaction, RowCache& cache) -> Status {
        const RowRange range = make_sender_range(sender_name);
        const auto listed = list_ranges(transaction, {&range, 1});
        if (!listed) {
          return listed.error();
        }
        std::vector<CachedRow*> rows;
        for (const StoredRow& row : listed->front()) {
          if (!outbox_name || row.key == make_gateway_key(sender_name, *outbox_name)) {
            rows.push_back(&cache.request_locked_row(row.key));
          }
        }
        Status loaded = cache.load_rows();
        std::ranges::for_each(rows, &CachedRow::delete_content);
        count = rows.size();
        return loaded;
      });
  return status ? Result(count) : status.error();
}

}  // namespace pullwire
