#include "structs.hpp"

#include <endian.h>

#include <array>
#include <bit>

#define WRITE(field) encoder.write_field(#field, source.field)
#define WRITE_OPTIONAL(field) \
  encoder.write_field(#field, OptionalValue<std::uint64_t>{source.has_##field, source.field})
#define WRITE_OPTIONAL_TIME(field) \
  encoder.write_field(#field, OptionalValue<Time>{source.field != 0, {.nanoseconds = source.field}})
#define WRITE_ARRAY(field, count) encoder.write_field(#field, std::span(source.field, source.count))
#define WRITE_BYTES(field, size) \
  encoder.write_field(#field, std::string_view(source.field, source.size))
#define READ(field) options.read_field(#field, target.field)
#define READ_ARRAY(field, count) options.read_array(#field, target.field, target.count)

namespace pullwire::java {

void encode_fields(RecordEncoder& encoder, const pullwire_id& source) {
  const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(source.bytes);
  encoder.write_field("high_bits", be64toh(words[0]));
  encoder.write_field("low_bits", be64toh(words[1]));
}

void encode_fields(RecordEncoder& encoder, const pullwire_message_id& source) {
  WRITE(stream_id);
  WRITE(sequence);
}

void encode_fields(RecordEncoder& encoder, const pullwire_header& source) {
  WRITE(name);
  WRITE(value);
  WRITE(must_understand);
}

void encode_fields(RecordEncoder& encoder, const pullwire_stream_range& source) {
  WRITE(stream_id);
  WRITE(begin);
  WRITE(end);
}

void encode_fields(RecordEncoder& encoder, const pullwire_settled_tags& source) {
  WRITE(stream_id);
  WRITE_OPTIONAL(through_tag);
  WRITE_ARRAY(later_tags, later_tag_count);
}

void encode_fields(RecordEncoder& encoder, const pullwire_event& source) {
  WRITE(kind);
  WRITE(peer_name);
  WRITE(receiver_name);
  encoder.write_field("error_code", OptionalValue<pullwire_status>{source.error_code != PULLWIRE_OK,
                                                                   source.error_code});
  WRITE(error_message);
  WRITE_ARRAY(ranges, range_count);
  WRITE_ARRAY(settled_tags, settled_tags_count);
  WRITE(priority);
}

void encode_fields(RecordEncoder& encoder, const pullwire_completion& source) {
  WRITE(id);
  WRITE(tag);
  WRITE(outcome);
  WRITE(rejection_code);
  WRITE_BYTES(rejection_reason, rejection_reason_size);
  WRITE_BYTES(reply, reply_size);
  WRITE(reply_dropped);
  WRITE(cancellation);
  WRITE(connection_index);
  WRITE(priority);
}

void encode_fields(RecordEncoder& encoder, const pullwire_recovered_state& source) {
  WRITE_ARRAY(pending_tags, pending_tag_count);
  WRITE_OPTIONAL(last_stored_tag);
  WRITE_OPTIONAL(last_high_priority_tag);
}

void encode_fields(RecordEncoder& encoder, const pullwire_outbox_entry& source) {
  WRITE(id);
  WRITE_OPTIONAL(tag);
  encoder.write_field("ordered", !source.unordered);
  WRITE(pending);
  encoder.write_field(
      "payload", OptionalValue<std::string_view>{
                     source.has_payload, {static_cast<const char*>(source.payload), source.size}});
  WRITE_ARRAY(headers, header_count);
  WRITE(outcome);
  WRITE(rejection_code);
  WRITE_BYTES(rejection_reason, rejection_reason_size);
  WRITE_BYTES(reply, reply_size);
  WRITE(cancellation);
}

void encode_fields(RecordEncoder& encoder, const pullwire_message& source) {
  WRITE(id);
  WRITE(sender_name);
  WRITE(connection_name);
  WRITE(tag);
  encoder.write_field("payload", BorrowedBytes{source.payload, source.size});
  WRITE_ARRAY(headers, header_count);
  WRITE(ordered);
  WRITE(redelivered);
  WRITE(delivery_count);
  WRITE(epoch);
  WRITE(priority);
}

void encode_fields(RecordEncoder& encoder, const pullwire_path_statistics& source) {
  WRITE(index);
  WRITE(remote_address);
  WRITE(uplink);
  WRITE(usable);
  WRITE(tcp);
  WRITE(round_trip_time);
  WRITE(rate);
  WRITE(mtu);
  WRITE(packets);
  WRITE(bytes);
  WRITE(lost_packets);
}

void encode_fields(RecordEncoder& encoder, const pullwire_connection_statistics& source) {
  WRITE(peer_name);
  WRITE(receiver_name);
  WRITE(connected);
  WRITE(limiter);
  WRITE(oldest_unconfirmed_age);
  WRITE(oldest_queued_age);
  WRITE(buffered_bytes);
  WRITE(pending_messages);
  WRITE(pending_bytes);
  WRITE(delivered_messages);
  WRITE(rejected_messages);
  WRITE(delivered_bytes);
  WRITE(reconnects);
  WRITE_ARRAY(paths, path_count);
}

void encode_fields(RecordEncoder& encoder, const pullwire_health_statistics& source) {
  encoder.write_field("certificate_expiry_time", Time{.seconds = source.certificate_expiry_time});
  WRITE(storage_failing);
  WRITE(storage_faults);
  WRITE(failing_deliveries);
}

void encode_fields(RecordEncoder& encoder, const pullwire_sender_statistics& source) {
  WRITE(packets_sent);
  WRITE(packets_received);
  WRITE(invalid_packets);
  WRITE(retransmitted_bytes);
  WRITE_ARRAY(connections, listed_connection_count);
  WRITE(health);
}

void encode_fields(RecordEncoder& encoder,
                   const decltype(pullwire_receiver_statistics::credit)& source) {
  WRITE(granted);
  WRITE(arrived);
  WRITE(lost);
  WRITE(written_off);
  WRITE(expired);
  WRITE(outstanding);
  WRITE(late);
}

void encode_fields(RecordEncoder& encoder, const pullwire_receiver_statistics& source) {
  WRITE(packets_received);
  WRITE(packets_sent);
  WRITE(invalid_packets);
  WRITE(trimmed_packets);
  WRITE(socket_drops);
  WRITE(revocations);
  WRITE(handshakes);
  WRITE(failed_handshakes);
  WRITE(consumed_messages);
  WRITE(rejected_messages);
  WRITE(connection_count);
  WRITE(unconsumed_bytes);
  WRITE(peak_unconsumed_bytes);
  WRITE(memory_budget);
  WRITE(link_estimate);
  WRITE(unacknowledged_reports);
  WRITE(unscheduled_bytes);
  WRITE(lost_unscheduled_bytes);
  WRITE(ingress_rule_failures);
  WRITE(credit);
  WRITE_ARRAY(connections, listed_connection_count);
  WRITE(health);
}

void encode_fields(RecordEncoder& encoder, const pullwire_member_status& source) {
  WRITE(group_name);
  WRITE(name);
  WRITE_ARRAY(addresses, address_count);
  WRITE(weight);
  WRITE(connection_count);
  WRITE_OPTIONAL_TIME(report_time);
}

void encode_fields(RecordEncoder& encoder, const pullwire_gateway_status& source) {
  WRITE(sender_name);
  WRITE(outbox_name);
  WRITE(receiver_name);
  WRITE(version);
  WRITE(online);
  WRITE_OPTIONAL(last_stored_tag);
  WRITE(lag);
  WRITE(pending_messages);
  WRITE(pending_bytes);
  encoder.write_field("last_contact_time", Time{.nanoseconds = source.last_contact_time});
  WRITE_OPTIONAL_TIME(oldest_acceptance_time);
  WRITE_OPTIONAL_TIME(certificate_expiry_time);
}

void decode_fields(Options& options, pullwire_header& target) {
  READ(name);
  READ(value);
  READ(must_understand);
}

void decode_fields(Options& options, pullwire_uplink& target) {
  READ(interface_name);
  READ(local_address);
  READ(backup);
}

void decode_fields(Options& options, pullwire_receiver_address& target) {
  READ(name);
  READ_ARRAY(addresses, address_count);
}

void decode_fields(Options& options, pullwire_sender_options& target) {
  READ(credentials);
  READ_ARRAY(uplinks, uplink_count);
  READ(outbox_directory);
  READ(outbox_in_memory);
  READ(outbox_name);
  READ(outbox_max_size);
  READ(max_message_size);
  READ(explicit_acknowledgement);
  READ(arbitrary_tags);
  READ(udp_only);
  READ(audit_directory);
  READ(audit_max_size);
  READ(compression);
  READ(wrapper_acknowledges);
}

void decode_fields(Options& options, pullwire_connect_options& target) {
  READ(name);
  READ_ARRAY(addresses, address_count);
  READ_ARRAY(standbys, standby_count);
  READ(send_buffer);
  READ(diagnostic);
}

void decode_fields(Options& options, pullwire_group_options& target) {
  READ(name);
  READ_ARRAY(members, member_count);
  READ(send_buffer);
  READ(lane_count);
}

void decode_fields(Options& options, pullwire_send_options& target) {
  READ(unordered);
  READ(expires_at);
  READ(priority);
  READ_ARRAY(headers, header_count);
}

void decode_fields(Options& options, pullwire_receiver_options& target) {
  READ(credentials);
  READ_ARRAY(listen, listen_count);
  READ(receipts);
  READ(link_rate);
  READ(link_buffer);
  READ(memory_budget);
  READ(max_message_size);
  READ(has_standing_credit);
  READ(standing_credit);
  READ(io_threads);
  READ(max_connections);
  READ(max_delivery_count);
  READ(explicit_acknowledgement);
  READ(server_id);
  READ_ARRAY(known_headers, known_header_count);
  READ(udp_only);
  READ(audit_directory);
  READ(audit_max_size);
  READ(ingress_rule);
  READ(member_group_name);
  READ_ARRAY(member_addresses, member_address_count);
  READ(member_weight);
}

void decode_fields(Options& options, pullwire_sender_policy& target) {
  READ(weight);
  READ(rate_cap);
  READ(memory_quota);
  READ(paused);
}

void decode_fields(Options& options, pullwire_consumer_options& target) {
  READ_ARRAY(schema, schema_count);
  READ(max_batch_size);
  READ(worker_count);
}

void decode_fields(Options& options, pullwire_sql_driver& target) {
  READ(statement_timeout);
  READ(takeover_timeout);
}

void decode_fields(Options& options, pullwire_sql_error& target) {
  READ(sqlstate);
  READ(message);
  READ(detail);
  READ(schema_name);
  READ(table_name);
  READ(constraint_name);
  READ(source_file);
  READ(source_function);
}

}  // namespace pullwire::java
