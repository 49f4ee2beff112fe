// The members and the senders of a store in the C ABI.
#include "c_api/conversions.hpp"

using namespace pullwire;
using namespace pullwire::c_api;

namespace {

ReceiptStore& read_store(pullwire_receipt_store* store) {
  return *dereference(store, "store").store;
}

std::int64_t convert_time(std::optional<SystemTime> time) {
  return time.value_or(SystemTime()).time_since_epoch().count();
}

void report_status(const MemberStatus& source, pullwire_member_callback callback, void* context) {
  std::vector<const char*> addresses;
  for (const std::string& address : source.member.addresses) {
    addresses.push_back(address.c_str());
  }
  const pullwire_member_status status{.group_name = source.group_name.c_str(),
                                      .name = source.member.name.c_str(),
                                      .addresses = addresses.data(),
                                      .address_count = addresses.size(),
                                      .weight = source.member.weight,
                                      .connection_count = source.connection_count,
                                      .report_time = convert_time(source.report_time)};
  callback(context, &status);
}

void report_status(const GatewayStatus& source, pullwire_gateway_callback callback, void* context) {
  const std::string outbox_name = escape_name(source.outbox_name);
  const std::string version = escape_name(source.version);
  const pullwire_gateway_status status{
      .sender_name = source.sender_name.c_str(),
      .outbox_name = outbox_name.c_str(),
      .receiver_name = source.receiver_name.c_str(),
      .version = version.c_str(),
      .online = source.online,
      .has_last_stored_tag = source.last_stored_tag.has_value(),
      .last_stored_tag = source.last_stored_tag.value_or(0),
      .lag = source.lag.count(),
      .pending_messages = source.pending_messages,
      .pending_bytes = source.pending_bytes,
      .last_contact_time = convert_time(source.last_contact_time),
      .oldest_acceptance_time = convert_time(source.oldest_acceptance_time),
      .certificate_expiry_time = convert_time(source.certificate_expiry_time)};
  callback(context, &status);
}

/// Passes each element of `list(store)` to `callback`.
pullwire_status report_statuses(const auto& list, pullwire_receipt_store* store, auto callback,
                                void* context) {
  return call_guarded([&]() -> Status {
    check_not_null(reinterpret_cast<const void*>(callback), "callback");
    const auto statuses = list(read_store(store));
    if (!statuses) {
      return statuses.error();
    }
    for (const auto& status : *statuses) {
      report_status(status, callback, context);
    }
    return {};
  });
}

pullwire_status edit_member(const auto& edit, pullwire_receipt_store* store, const char* group_name,
                            const char* member_name) {
  return call_guarded([&] {
    return edit(read_store(store), read_string(group_name, "group_name"),
                read_string(member_name, "member_name"));
  });
}

}  // namespace

pullwire_status pullwire_list_group_members(pullwire_receipt_store* store,
                                            pullwire_member_callback callback, void* context) {
  return report_statuses(list_group_members, store, callback, context);
}

pullwire_status pullwire_add_group_member(pullwire_receipt_store* store, const char* group_name,
                                          const char* member_name, const char* const* addresses,
                                          size_t address_count, uint32_t weight) {
  const auto add_member = [&](ReceiptStore& target, const std::string& group, std::string name) {
    return add_group_member(
        target, group,
        {std::move(name), read_strings(addresses, address_count, "addresses"), weight});
  };
  return edit_member(add_member, store, group_name, member_name);
}

pullwire_status pullwire_drain_group_member(pullwire_receipt_store* store, const char* group_name,
                                            const char* member_name) {
  return edit_member(drain_group_member, store, group_name, member_name);
}

pullwire_status pullwire_remove_group_member(pullwire_receipt_store* store, const char* group_name,
                                             const char* member_name) {
  return edit_member(remove_group_member, store, group_name, member_name);
}

pullwire_status pullwire_list_gateways(pullwire_receipt_store* store,
                                       pullwire_gateway_callback callback, void* context) {
  return report_statuses(list_gateways, store, callback, context);
}

pullwire_status pullwire_forget_gateway(pullwire_receipt_store* store, const char* sender_name,
                                        const char* outbox_name, uint64_t* outbox_count) {
  return call_guarded([&]() -> Status {
    check_not_null(outbox_count, "outbox_count");
    const auto count = forget_gateway(
        read_store(store), read_string(sender_name, "sender_name"),
        outbox_name != nullptr ? std::optional(unescape_name(outbox_name)) : std::nullopt);
    if (!count) {
      return count.error();
    }
    *outbox_count = *count;
    return {};
  });
}
