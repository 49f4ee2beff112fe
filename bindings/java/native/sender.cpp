// The native methods of senders, connections and groups.
#include <endian.h>

#include <array>
#include <bit>

#include "endpoint.hpp"

namespace pullwire::java {
namespace {

/// The high and the low bits of the stream id, and the sequence.
using IdWords = std::vector<std::uint64_t>;

pullwire_message_id read_message_id(const IdWords& words) {
  return {std::bit_cast<pullwire_id>(std::array{htobe64(words[0]), htobe64(words[1])}), words[2]};
}

pullwire_sender* open_sender(Options options, Context* context) {
  auto converted = options.decode_value<pullwire_sender_options>();
  context->install_callbacks(converted);
  return create_handle<pullwire_sender>(pullwire_sender_open, &converted);
}

pullwire_connection* connect_receiver(pullwire_sender* sender, Options options) {
  const auto converted = options.decode_value<pullwire_connect_options>();
  return create_handle<pullwire_connection>(pullwire_sender_connect, sender, &converted);
}

pullwire_group* connect_group(pullwire_sender* sender, Options options) {
  const auto converted = options.decode_value<pullwire_group_options>();
  return create_handle<pullwire_group>(pullwire_sender_connect_group, sender, &converted);
}

jfieldID find_field(JNIEnv* environment, jobject object, const char* name, const char* signature) {
  jfieldID field = environment->GetFieldID(environment->GetObjectClass(object), name, signature);
  if (field == nullptr) {
    throw PendingException();
  }
  return field;
}

/// Sets the fields of a Java MessageId. Only the constructor can fail.
class MessageIdFields {
 public:
  MessageIdFields(JNIEnv* environment, jobject id)
      : stream_id_(find_field(environment, id, "streamId", "Lorg/pullwire/StreamId;")),
        sequence_(find_field(environment, id, "sequence", "J")),
        high_bits_(
            find_field(environment, environment->GetObjectField(id, stream_id_), "highBits", "J")),
        low_bits_(
            find_field(environment, environment->GetObjectField(id, stream_id_), "lowBits", "J")) {}

  void write_id(JNIEnv* environment, jobject id, const pullwire_message_id& source) const {
    const auto words = std::bit_cast<std::array<std::uint64_t, 2>>(source.stream_id);
    jobject stream_id = environment->GetObjectField(id, stream_id_);
    environment->SetLongField(stream_id, high_bits_, static_cast<jlong>(be64toh(words[0])));
    environment->SetLongField(stream_id, low_bits_, static_cast<jlong>(be64toh(words[1])));
    environment->SetLongField(id, sequence_, static_cast<jlong>(source.sequence));
  }

 private:
  jfieldID stream_id_;
  jfieldID sequence_;
  jfieldID high_bits_;
  jfieldID low_bits_;
};

/// Sets the fields of `result_id`, or returns false if the buffer is full. `rare_options` may be
/// null.
template <auto kTrySend, typename Destination>
bool try_send(Destination* destination, jbyteArray payload, std::uint64_t tag, bool has_key,
              std::uint64_t key, jbyteArray rare_options, jobject result_id) {
  JNIEnv* environment = find_environment();
  static const MessageIdFields kIdFields(environment, result_id);
  std::optional<Options> source;
  pullwire_send_options options{.struct_size = sizeof options};
  if (rare_options != nullptr) {
    options = source.emplace(read_byte_array(environment, rare_options))
                  .decode_value<pullwire_send_options>();
  }
  options.tag = tag;
  options.has_key = has_key;
  options.key = key;

  // The library packs short payloads together, and takes a long one without a second copy.
  std::array<jbyte, 4096> short_payload;
  const jsize size = environment->GetArrayLength(payload);
  jbyte* bytes = short_payload.data();
  if (std::cmp_greater(size, short_payload.size())) {
    options.release_context = bytes = new jbyte[size];
    options.release_payload = [](void* context) { delete[] static_cast<jbyte*>(context); };
  }
  environment->GetByteArrayRegion(payload, 0, size, bytes);
  pullwire_message_id id{};
  const pullwire_status status = kTrySend(destination, bytes, size, &options, &id);
  if (status == PULLWIRE_WOULD_BLOCK) {
    return false;
  }
  check_status(status);
  kIdFields.write_id(environment, result_id, id);
  return true;
}

std::string get_recovered_state(const pullwire_connection* connection) {
  const pullwire_recovered_state* state = pullwire_connection_get_recovered_state(connection);
  if (state == nullptr) {
    throw Failure{PULLWIRE_STORAGE, "cannot read the pending tags from the outbox"};
  }
  return encode_value(*state);
}

template <bool (*GetTag)(const pullwire_group*, std::uint64_t*)>
std::vector<std::uint64_t> get_last_tag(const pullwire_group* group) {
  std::uint64_t tag = 0;
  const bool has_tag = GetTag(group, &tag);
  return has_tag ? std::vector{tag} : std::vector<std::uint64_t>();
}

std::string read_outbox(const pullwire_sender* sender, const char* name,
                        std::uint64_t first_sequence) {
  RecordEncoder encoder;
  check_status(pullwire_sender_read_outbox(sender, name, first_sequence,
                                           RecordEncoder::append_record, &encoder));
  return encoder.take_bytes();
}

pullwire_status cancel_message(pullwire_sender* sender, const IdWords& id, std::int64_t timeout) {
  const pullwire_message_id converted = read_message_id(id);
  return pullwire_sender_cancel(sender, &converted, timeout);
}

pullwire_status abort_unstored_message(pullwire_sender* sender, std::uint64_t high_bits,
                                       std::uint64_t low_bits, std::uint64_t sequence) {
  const pullwire_message_id converted = read_message_id({high_bits, low_bits, sequence});
  return pullwire_sender_abort_unstored_message(sender, &converted);
}

template <auto kChange>
pullwire_status change_uplink(pullwire_sender* sender, Options uplink) {
  const auto converted = uplink.decode_value<pullwire_uplink>();
  return kChange(sender, &converted);
}

template <auto kBeginFlush, typename Handle>
pullwire_flush* begin_flush(Handle* handle) {
  return create_handle<pullwire_flush>(kBeginFlush, handle);
}

/// Returns whether each message has an outcome.
bool poll_flush(pullwire_flush* flush) {
  const pullwire_status status = pullwire_flush_poll(flush);
  check_status(status == PULLWIRE_TIMEOUT ? PULLWIRE_OK : status);
  return status == PULLWIRE_OK;
}

auto take_snapshot(const pullwire_sender* sender) {
  return std::shared_ptr<pullwire_sender_statistics>(
      create_handle<pullwire_sender_statistics>(pullwire_sender_get_statistics, sender),
      pullwire_sender_statistics_free);
}

std::string get_statistics(const pullwire_sender* sender) {
  return encode_value(*take_snapshot(sender));
}

std::string get_metrics(const pullwire_sender* sender, const Context* context) {
  return format_metrics<pullwire_metrics_format_sender>(context, take_snapshot(sender).get());
}

}  // namespace

std::vector<NativeMethod> list_sender_methods() {
  return {
      bind_method<open_sender>("openSender"),
      bind_method<connect_receiver>("connectReceiver"),
      bind_method<connect_group>("connectGroup"),
      bind_method<pullwire_sender_get_recovered_name>("getRecoveredName"),
      bind_method<read_outbox>("readOutbox"),
      bind_method<pullwire_sender_remove_from_outbox>("removeFromOutbox"),
      bind_method<cancel_message>("cancelMessage"),
      bind_method<abort_unstored_message>("abortUnstoredMessage"),
      bind_method<pullwire_sender_get_descriptor>("getSenderDescriptor"),
      bind_method<poll_events<pullwire_sender_poll_events, pullwire_sender>>("pollSenderEvents"),
      bind_method<pullwire_sender_acknowledge_reports>("acknowledgeReports"),
      bind_method<change_uplink<pullwire_sender_add_uplink>>("addUplink"),
      bind_method<change_uplink<pullwire_sender_remove_uplink>>("removeUplink"),
      bind_method<pullwire_sender_set_credentials>("setSenderCredentials"),
      bind_method<get_statistics>("getSenderStatistics"),
      bind_method<get_metrics>("getSenderMetrics"),
      bind_method<pullwire_sender_close>("closeSender"),
      bind_method<pullwire_sender_free>("freeSender"),
      bind_method<begin_flush<pullwire_sender_begin_flush, pullwire_sender>>("beginSenderFlush"),
      bind_method<begin_flush<pullwire_connection_begin_flush, pullwire_connection>>(
          "beginConnectionFlush"),
      bind_method<begin_flush<pullwire_group_begin_flush, pullwire_group>>("beginGroupFlush"),
      bind_method<poll_flush>("pollFlush"),
      bind_method<pullwire_flush_free>("freeFlush"),
      bind_method<try_send<pullwire_connection_try_send, pullwire_connection>>("sendOnConnection"),
      bind_method<pullwire_connection_reserve_tag>("reserveTag"),
      bind_method<pullwire_connection_release_tag>("releaseTag"),
      bind_method<pullwire_connection_announce>("announceMessage"),
      bind_method<pullwire_connection_set_input_backlog>("setInputBacklog"),
      bind_method<pullwire_connection_get_index>("getConnectionIndex"),
      bind_method<get_recovered_state>("getRecoveredState"),
      bind_method<try_send<pullwire_group_try_send, pullwire_group>>("sendOnGroup"),
      bind_method<pullwire_group_get_connection>("getGroupConnection"),
      bind_method<get_last_tag<pullwire_group_get_last_stored_tag>>("getLastStoredTag"),
      bind_method<get_last_tag<pullwire_group_get_last_high_priority_tag>>(
          "getLastHighPriorityTag"),
      bind_method<pullwire_group_get_member_index>("getMemberIndex")};
}

}  // namespace pullwire::java
