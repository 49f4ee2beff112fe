// The fields of the C structs. A result's fields are in the order of its Java record's components.
#pragma once

#include <pullwire/sql_driver.h>

#include "encoding.hpp"

namespace pullwire::java {

void encode_fields(RecordEncoder& encoder, const pullwire_id& source);
void encode_fields(RecordEncoder& encoder, const pullwire_message_id& source);
void encode_fields(RecordEncoder& encoder, const pullwire_header& source);
void encode_fields(RecordEncoder& encoder, const pullwire_stream_range& source);
void encode_fields(RecordEncoder& encoder, const pullwire_settled_tags& source);
void encode_fields(RecordEncoder& encoder, const pullwire_event& source);
void encode_fields(RecordEncoder& encoder, const pullwire_completion& source);
void encode_fields(RecordEncoder& encoder, const pullwire_recovered_state& source);
void encode_fields(RecordEncoder& encoder, const pullwire_outbox_entry& source);
void encode_fields(RecordEncoder& encoder, const pullwire_message& source);
void encode_fields(RecordEncoder& encoder, const pullwire_path_statistics& source);
void encode_fields(RecordEncoder& encoder, const pullwire_connection_statistics& source);
void encode_fields(RecordEncoder& encoder, const pullwire_health_statistics& source);
void encode_fields(RecordEncoder& encoder, const pullwire_sender_statistics& source);
void encode_fields(RecordEncoder& encoder,
                   const decltype(pullwire_receiver_statistics::credit)& source);
void encode_fields(RecordEncoder& encoder, const pullwire_receiver_statistics& source);
void encode_fields(RecordEncoder& encoder, const pullwire_member_status& source);
void encode_fields(RecordEncoder& encoder, const pullwire_gateway_status& source);

void decode_fields(Options& options, pullwire_header& target);
void decode_fields(Options& options, pullwire_uplink& target);
void decode_fields(Options& options, pullwire_receiver_address& target);
void decode_fields(Options& options, pullwire_sender_options& target);
void decode_fields(Options& options, pullwire_connect_options& target);
void decode_fields(Options& options, pullwire_group_options& target);
void decode_fields(Options& options, pullwire_send_options& target);
void decode_fields(Options& options, pullwire_receiver_options& target);
void decode_fields(Options& options, pullwire_sender_policy& target);
void decode_fields(Options& options, pullwire_consumer_options& target);
void decode_fields(Options& options, pullwire_sql_driver& target);
void decode_fields(Options& options, pullwire_sql_error& target);

}  // namespace pullwire::java
