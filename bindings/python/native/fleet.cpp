// The members and the senders of a shared receipt store.
#include "support.hpp"

namespace pullwire::python {
namespace {

py::list list_members(const py::object& store) {
  py::list result;
  for (const MemberStatus& status : get_value(call_with_store(store, list_group_members))) {
    result.append(get_type("MemberStatus")(
        decode_text(status.group_name), status.member.name, status.member.addresses,
        status.member.weight, status.connection_count, convert_time(status.report_time)));
  }
  return result;
}

void add_member(const py::object& store, const std::string& group_name, std::string name,
                std::vector<std::string> addresses, std::uint32_t weight) {
  const GroupMember member{std::move(name), std::move(addresses), weight};
  check_status(call_with_store(
      store, [&](ReceiptStore& opened) { return add_group_member(opened, group_name, member); }));
}

template <auto kEdit>
void edit_member(const py::object& store, const std::string& group_name, const std::string& name) {
  check_status(call_with_store(
      store, [&](ReceiptStore& opened) { return kEdit(opened, group_name, name); }));
}

py::list list_senders(const py::object& store) {
  py::list result;
  for (const GatewayStatus& status : get_value(call_with_store(store, list_gateways))) {
    result.append(get_type("GatewayStatus")(
        decode_text(status.sender_name), py::bytes(status.outbox_name),
        decode_text(status.receiver_name), status.online, convert_time(status.last_contact_time),
        std::chrono::duration<double>(status.lag).count(), status.pending_messages,
        status.pending_bytes, convert_time(status.oldest_acceptance_time), status.last_stored_tag,
        decode_text(status.version), convert_time(status.certificate_expiry_time)));
  }
  return result;
}

std::uint64_t forget_sender(const py::object& store, const std::string& sender_name,
                            const std::optional<std::string>& outbox_name) {
  return get_value(call_with_store(store, [&](ReceiptStore& opened) {
    return forget_gateway(opened, sender_name, outbox_name);
  }));
}

}  // namespace

MemberOptions read_member_options(const py::handle& member) {
  if (member.is_none()) {
    return {};
  }
  if (!py::isinstance(member, get_type("MemberOptions"))) {
    throw py::type_error("member must be a MemberOptions or None");
  }
  try {
    return {member.attr("group_name").cast<std::string>(),
            member.attr("addresses").cast<std::vector<std::string>>(),
            member.attr("weight").cast<std::uint32_t>()};
  } catch (const py::cast_error&) {
    throw py::value_error(
        "member needs a str as its group_name, a list of str as its addresses, and a non-negative "
        "weight");
  }
}

void bind_fleet(py::module_& module) {
  module.def("list_group_members", list_members, "store"_a,
             "Returns the members of all groups, by group name and member name.");
  module.def("add_group_member", add_member, "store"_a, "group_name"_a, "name"_a,
             "addresses"_a = std::vector<std::string>(), "weight"_a = 1,
             "Adds a member, or sets the weight and any addresses of a listed one.");
  module.def("drain_group_member", edit_member<drain_group_member>, "store"_a, "group_name"_a,
             "name"_a, "Sets the member's weight to 0, so that its lanes move to the others.");
  module.def("remove_group_member", edit_member<remove_group_member>, "store"_a, "group_name"_a,
             "name"_a);
  module.def("list_gateways", list_senders, "store"_a,
             "Returns the last report of every outbox, the furthest behind first.");
  module.def("forget_gateway", forget_sender, "store"_a, "sender_name"_a,
             "outbox_name"_a = py::none(), "Deletes a sender's reports, and returns their number.");
}

}  // namespace pullwire::python
