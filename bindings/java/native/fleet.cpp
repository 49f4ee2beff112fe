// The native methods for the member lists and the gateways of a shared store.
#include "jni_calls.hpp"
#include "structs.hpp"

namespace pullwire::java {
namespace {

template <auto kList>
std::string list_records(pullwire_receipt_store* store) {
  RecordEncoder encoder;
  check_status(kList(store, RecordEncoder::append_record, &encoder));
  return encoder.take_bytes();
}

pullwire_status add_member(pullwire_receipt_store* store, const char* group_name, Options member,
                           std::uint32_t weight) {
  const auto converted = member.decode_value<pullwire_receiver_address>();
  return pullwire_add_group_member(store, group_name, converted.name, converted.addresses,
                                   converted.address_count, weight);
}

std::uint64_t forget_gateway(pullwire_receipt_store* store, const char* sender_name,
                             const char* outbox_name) {
  std::uint64_t outbox_count = 0;
  check_status(pullwire_forget_gateway(store, sender_name, outbox_name, &outbox_count));
  return outbox_count;
}

}  // namespace

std::vector<NativeMethod> list_fleet_methods() {
  return {bind_method<list_records<pullwire_list_group_members>>("listMembers"),
          bind_method<add_member>("addMember"),
          bind_method<pullwire_drain_group_member>("drainMember"),
          bind_method<pullwire_remove_group_member>("removeMember"),
          bind_method<list_records<pullwire_list_gateways>>("listGateways"),
          bind_method<forget_gateway>("forgetGateway")};
}

}  // namespace pullwire::java
