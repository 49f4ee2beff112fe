// The sending end of the C ABI.
#include <atomic>
#include <deque>
#include <mutex>

#include "c_api/conversions.hpp"
#include "runtime/sender/pending_flush.hpp"
#include "runtime/sender/waiting_tags.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C header names these types.
struct pullwire_connection {
  explicit pullwire_connection(pullwire::Connection source) : connection(std::move(source)) {}

  pullwire::Connection connection;
  /// Filled by the first successful request, which may read a long backlog's tags.
  mutable std::mutex mutex;
  mutable std::optional<pullwire::RecoveredState> recovered;
  mutable pullwire_recovered_state exported_state{};
};

struct pullwire_group {
  explicit pullwire_group(pullwire::Group source)
      : group(std::move(source)),
        connections(group.get_connections().begin(), group.get_connections().end()) {}

  pullwire::Group group;
  std::deque<pullwire_connection> connections;
};

struct pullwire_sender {
  pullwire::Sender sender;
  std::vector<std::string> recovered_names;
  std::mutex mutex;
  std::deque<pullwire_connection> connections;
  std::deque<pullwire_group> groups;
  /// The polled reports that their callback has yet to get.
  std::atomic<std::ptrdiff_t> undispatched_report_count = 0;
};

struct pullwire_flush {
  std::vector<pullwire::PendingFlush> parts;
};
// NOLINTEND(readability-identifier-naming)

namespace pullwire::c_api {
namespace {

struct CompletionHandle : pullwire_completion {
  explicit CompletionHandle(Completion source)
      : pullwire_completion{.id = convert_id(source.id()),
                            .tag = source.tag(),
                            .outcome = static_cast<pullwire_outcome>(source.outcome()),
                            .rejection_code = source.rejection_code(),
                            .rejection_reason_size = source.rejection_reason().size(),
                            .connection_index = source.connection_index()},
        completion(std::move(source)) {
    rejection_reason = completion.rejection_reason().c_str();
    reply = completion.reply().c_str();
    reply_size = completion.reply().size();
    reply_dropped = completion.reply_dropped();
    cancellation = static_cast<pullwire_cancellation>(completion.cancellation());
    priority = static_cast<pullwire_priority>(completion.priority());
  }

  Completion completion;
};

/// A failed allocation ends the process: the completion has left the sender.
pullwire_completion* wrap_completion(Completion completion) noexcept {
  return std::make_unique<CompletionHandle>(std::move(completion)).release();
}

template <typename Handle>
auto& read_sender(Handle* sender) {
  return dereference(sender, "sender").sender;
}

Connection& read_connection(pullwire_connection* connection) {
  return dereference(connection, "connection").connection;
}

Uplink read_uplink(const pullwire_uplink* uplink) {
  check_not_null(uplink, "uplink");
  return {read_optional_string(uplink->interface_name), read_optional_string(uplink->local_address),
          read_bool(uplink->backup)};
}

SenderOptions convert_options(const pullwire_sender_options& source) {
  if (read_bool(source.outbox_in_memory) == (source.outbox_directory != nullptr)) {
    throw std::invalid_argument("set exactly one of outbox_directory and outbox_in_memory");
  }
  Outbox outbox = source.outbox_directory == nullptr
                      ? Outbox::in_memory()
                      : Outbox::in_directory(source.outbox_directory);
  outbox.name = read_optional_string(source.outbox_name);
  assign_if_set(outbox.max_size, source.outbox_max_size);
  SenderOptions options{.credentials = read_credentials(source.credentials),
                        .outbox = std::move(outbox),
                        .log = wrap_log(source.log, source.context),
                        .key_log = wrap_key_log(source.key_log, source.context),
                        .explicit_acknowledgement = read_bool(source.explicit_acknowledgement),
                        .increasing_tags = !read_bool(source.arbitrary_tags),
                        .udp_only = read_bool(source.udp_only),
                        .wrapper_acknowledges = source.wrapper_acknowledges != 0};
  for (const pullwire_uplink& uplink : read_array(source.uplinks, source.uplink_count, "uplinks")) {
    options.uplinks.push_back(read_uplink(&uplink));
  }
  assign_if_set(options.max_message_size, source.max_message_size);
  options.audit.directory = read_optional_string(source.audit_directory);
  assign_if_set(options.audit.max_size, source.audit_max_size);
  if (source.compression > PULLWIRE_COMPRESSION_ZSTD) {
    throw std::invalid_argument("compression is " + std::to_string(source.compression) +
                                "; expected a pullwire_compression");
  }
  options.compression = static_cast<Compression>(source.compression);
  return options;
}

std::vector<ReceiverAddress> read_receivers(const pullwire_receiver_address* receivers,
                                            std::size_t count, const std::string& parameter) {
  std::vector<ReceiverAddress> result;
  for (const auto& receiver : read_array(receivers, count, parameter.c_str())) {
    result.push_back({read_string(receiver.name, (parameter + "[].name").c_str()),
                      read_strings(receiver.addresses, receiver.address_count,
                                   (parameter + "[].addresses").c_str())});
  }
  return result;
}

ConnectOptions convert_options(const pullwire_connect_options& source) {
  ConnectOptions options{
      .name = read_string(source.name, "name"),
      .addresses = read_strings(source.addresses, source.address_count, "addresses"),
      .standbys = read_receivers(source.standbys, source.standby_count, "standbys"),
      .diagnostic = read_bool(source.diagnostic)};
  assign_if_set(options.send_buffer, source.send_buffer);
  return options;
}

GroupOptions convert_options(const pullwire_group_options& source) {
  GroupOptions options{.name = read_string(source.name, "name"),
                       .members = read_receivers(source.members, source.member_count, "members"),
                       .lane_count = static_cast<std::uint32_t>(
                           std::min<std::uint64_t>(source.lane_count, UINT32_MAX))};
  assign_if_set(options.send_buffer, source.send_buffer);
  return options;
}

SendOptions convert_options(const pullwire_send_options& source) {
  SendOptions options{.tag = source.tag,
                      .ordered = !read_bool(source.unordered),
                      .key = read_bool(source.has_key) ? std::optional(source.key) : std::nullopt};
  if (source.priority > PULLWIRE_PRIORITY_HIGH) {
    throw std::invalid_argument("priority is " + std::to_string(source.priority) +
                                "; expected a pullwire_priority");
  }
  options.priority = static_cast<Priority>(source.priority);
  if (source.expires_at != 0) {
    options.expires_at.emplace(Duration(source.expires_at));
  }
  for (const pullwire_header& header : read_array(source.headers, source.header_count, "headers")) {
    options.headers.push_back({read_string(header.name, "headers[].name"),
                               read_string(header.value, "headers[].value"),
                               read_bool(header.must_understand)});
  }
  return options;
}

/// The result borrows from its arguments.
pullwire_outbox_entry convert_entry(const OutboxEntry& entry,
                                    std::span<const pullwire_header> headers) {
  const auto bytes = entry.payload ? entry.payload->bytes : std::span<const std::byte>();
  return {.id = convert_id(entry.id),
          .has_tag = entry.tag.has_value(),
          .tag = entry.tag.value_or(0),
          .unordered = !entry.ordered,
          .pending = entry.pending,
          .has_payload = entry.payload.has_value(),
          .payload = bytes.data(),
          .size = bytes.size(),
          .outcome = static_cast<pullwire_outcome>(entry.outcome),
          .rejection_code = entry.rejection_code,
          .rejection_reason = entry.rejection_reason.c_str(),
          .rejection_reason_size = entry.rejection_reason.size(),
          .reply = entry.reply.c_str(),
          .reply_size = entry.reply.size(),
          .headers = headers.data(),
          .header_count = headers.size(),
          .cancellation = static_cast<pullwire_cancellation>(entry.cancellation)};
}

/// Releases the payload if it refuses `options`.
pullwire_send_options read_send_options(const pullwire_send_options* options) {
  pullwire_send_options source{};
  try {
    read_options(options, source);
  } catch (...) {
    if (source.release_payload != nullptr) {
      source.release_payload(source.release_context);
    }
    throw;
  }
  return source;
}

/// `send` takes a span or a SharedPayload, and the SendOptions.
template <typename Send>
pullwire_status send_payload(const void* payload, std::size_t size,
                             const pullwire_send_options* options, pullwire_message_id* id,
                             Send send) {
  return call_guarded([&]() -> Status {
    const auto source = options == nullptr ? pullwire_send_options{} : read_send_options(options);
    std::shared_ptr<const void> owner;
    if (source.release_payload != nullptr) {
      owner = std::shared_ptr<void>(source.release_context, source.release_payload);
    }
    const auto bytes = read_array(static_cast<const std::byte*>(payload), size, "payload");
    const SendOptions converted = convert_options(source);
    const Result<MessageId> result = source.release_payload != nullptr
                                         ? send(SharedPayload{bytes, std::move(owner)}, converted)
                                         : send(bytes, converted);
    if (!result) {
      return result.error();
    }
    if (id != nullptr) {
      *id = convert_id(*result);
    }
    return {};
  });
}

/// `targets` are senders or connections.
template <typename Target>
void begin_flush(std::span<const Target> targets, pullwire_flush** flush) {
  pullwire_flush*& output = dereference(flush, "flush");
  output = new pullwire_flush{std::vector<PendingFlush>(targets.begin(), targets.end())};
}

bool copy_tag(std::optional<std::uint64_t> tag, std::uint64_t* output) {
  if (tag) {
    *output = *tag;
  }
  return tag.has_value();
}

}  // namespace

// GCC does not apply the visibility of the header to a definition in another namespace.
#pragma GCC visibility push(default)
extern "C" {

pullwire_status pullwire_sender_open(const pullwire_sender_options* options,
                                     pullwire_sender** sender) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(sender), "sender");
    auto result = Sender::open(convert_options(read_options(options)));
    if (!result) {
      return result.error();
    }
    auto names = result->get_recovered_names();
    *sender = new pullwire_sender{std::move(*result), std::move(names)};
    return {};
  });
}

pullwire_status pullwire_sender_connect(pullwire_sender* sender,
                                        const pullwire_connect_options* options,
                                        pullwire_connection** connection) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(connection), "connection");
    auto result = read_sender(sender).connect(convert_options(read_options(options)));
    if (!result) {
      return result.error();
    }
    // The connection exists, so a failed allocation cannot be reported as a failed call.
    [&]() noexcept {
      const std::lock_guard lock(sender->mutex);
      *connection = &sender->connections.emplace_back(*result);
    }();
    return {};
  });
}

pullwire_status pullwire_sender_connect_group(pullwire_sender* sender,
                                              const pullwire_group_options* options,
                                              pullwire_group** group) {
  return call_guarded([&]() -> Status {
    check_not_null(static_cast<const void*>(group), "group");
    auto result = read_sender(sender).connect_group(convert_options(read_options(options)));
    if (!result) {
      return result.error();
    }
    // As in pullwire_sender_connect.
    [&]() noexcept {
      const std::lock_guard lock(sender->mutex);
      *group = &sender->groups.emplace_back(std::move(*result));
    }();
    return {};
  });
}

const char* pullwire_sender_get_recovered_name(const pullwire_sender* sender, size_t index) {
  return find_string(sender->recovered_names, index);
}

pullwire_status pullwire_sender_read_outbox(const pullwire_sender* sender, const char* name,
                                            uint64_t first_sequence,
                                            pullwire_outbox_entry_callback callback,
                                            void* context) {
  return call_guarded([&]() -> Status {
    check_not_null(reinterpret_cast<const void*>(callback), "callback");
    const auto entries = read_sender(sender).read_outbox(read_string(name, "name"), first_sequence);
    if (!entries) {
      return entries.error();
    }
    for (const OutboxEntry& entry : *entries) {
      const std::vector<pullwire_header> headers = convert_headers(entry.headers);
      const pullwire_outbox_entry converted = convert_entry(entry, headers);
      callback(context, &converted);
    }
    return {};
  });
}

pullwire_status pullwire_sender_remove_from_outbox(pullwire_sender* sender, const char* name,
                                                   uint64_t end_sequence, int64_t timeout) {
  return call_guarded([&] {
    return read_sender(sender).remove_from_outbox(read_string(name, "name"), end_sequence,
                                                  read_timeout(timeout));
  });
}

pullwire_status pullwire_sender_cancel(pullwire_sender* sender, const pullwire_message_id* id,
                                       int64_t timeout) {
  return call_guarded([&] {
    check_not_null(id, "id");
    return read_sender(sender).cancel({convert_id(id->stream_id), id->sequence},
                                      read_timeout(timeout));
  });
}

pullwire_status pullwire_sender_poll_completions(pullwire_sender* sender, int64_t timeout,
                                                 pullwire_completion_callback callback,
                                                 void* context) {
  return call_guarded([&] {
    check_not_null(reinterpret_cast<const void*>(callback), "callback");
    for (Completion& completion : read_sender(sender).poll_completions(read_timeout(timeout))) {
      callback(context, wrap_completion(std::move(completion)));
    }
  });
}

pullwire_status pullwire_sender_poll_events(pullwire_sender* sender,
                                            pullwire_event_callback callback, void* context) {
  return call_guarded([&] {
    const auto is_report = [](const Event& event) {
      return event.kind == EventKind::receipts_lost || event.kind == EventKind::outbox_behind ||
             event.kind == EventKind::storage_damaged;
    };
    const std::vector<Event> events = read_sender(sender).poll_events();
    sender->undispatched_report_count += std::ranges::count_if(events, is_report);
    for (const Event& event : events) {
      sender->undispatched_report_count -= is_report(event) ? 1 : 0;
      dispatch_events({event}, callback, context);
    }
  });
}

pullwire_status pullwire_sender_acknowledge_reports(pullwire_sender* sender) {
  return call_guarded([&] {
    Sender& inner = read_sender(sender);
    if (sender->undispatched_report_count == 0) {
      inner.acknowledge_reports();
    }
  });
}

int pullwire_sender_get_descriptor(const pullwire_sender* sender) {
  return sender->sender.get_descriptor();
}

pullwire_status pullwire_sender_add_uplink(pullwire_sender* sender, const pullwire_uplink* uplink) {
  return call_guarded([&] { return read_sender(sender).add_uplink(read_uplink(uplink)); });
}

pullwire_status pullwire_sender_remove_uplink(pullwire_sender* sender,
                                              const pullwire_uplink* uplink) {
  return call_guarded([&] { return read_sender(sender).remove_uplink(read_uplink(uplink)); });
}

pullwire_status pullwire_sender_set_credentials(pullwire_sender* sender,
                                                const pullwire_credentials* credentials) {
  return call_guarded(
      [&] { return read_sender(sender).set_credentials(read_credentials(credentials)); });
}

pullwire_status pullwire_sender_get_statistics(const pullwire_sender* sender,
                                               pullwire_sender_statistics** statistics) {
  return call_guarded([&] {
    pullwire_sender_statistics*& output = dereference(statistics, "statistics");
    output = export_statistics(read_sender(sender).get_statistics());
  });
}

pullwire_status pullwire_sender_flush(pullwire_sender* sender, int64_t timeout) {
  return call_guarded([&] { return read_sender(sender).flush(read_timeout(timeout)); });
}

pullwire_status pullwire_sender_close(pullwire_sender* sender, int64_t timeout) {
  return call_guarded([&] { return read_sender(sender).close(read_timeout(timeout)); });
}

pullwire_status pullwire_sender_release_outbox(pullwire_sender* sender) {
  return call_guarded([&] { read_sender(sender).release_outbox(); });
}

void pullwire_sender_free(pullwire_sender* sender) {
  delete sender;
}

pullwire_status pullwire_connection_send(pullwire_connection* connection, const void* payload,
                                         size_t size, const pullwire_send_options* options,
                                         int64_t timeout, pullwire_message_id* id) {
  return send_payload(payload, size, options, id, [&](auto bytes, const SendOptions& converted) {
    return read_connection(connection).send(std::move(bytes), converted, read_timeout(timeout));
  });
}

pullwire_status pullwire_connection_try_send(pullwire_connection* connection, const void* payload,
                                             size_t size, const pullwire_send_options* options,
                                             pullwire_message_id* id) {
  return send_payload(payload, size, options, id, [&](auto bytes, const SendOptions& converted) {
    return read_connection(connection).try_send(std::move(bytes), converted);
  });
}

pullwire_status pullwire_connection_announce(pullwire_connection* connection, uint64_t size,
                                             int64_t delay) {
  return call_guarded([&] { read_connection(connection).announce(size, Duration(delay)); });
}

pullwire_status pullwire_connection_set_input_backlog(pullwire_connection* connection,
                                                      uint64_t message_count, uint64_t byte_count,
                                                      int64_t oldest_age) {
  return call_guarded([&] {
    read_connection(connection)
        .set_input_backlog({message_count, byte_count, Duration(oldest_age)});
  });
}

pullwire_status pullwire_connection_flush(pullwire_connection* connection, int64_t timeout) {
  return call_guarded([&] { return read_connection(connection).flush(read_timeout(timeout)); });
}

uint32_t pullwire_connection_get_index(const pullwire_connection* connection) {
  return connection->connection.index();
}

const pullwire_recovered_state* pullwire_connection_get_recovered_state(
    const pullwire_connection* connection) {
  const pullwire_status status = call_guarded([&]() -> Status {
    const std::lock_guard lock(connection->mutex);
    if (!connection->recovered) {
      RecoveredState read = connection->connection.get_recovered_state();
      if (read.error) {
        return *read.error;
      }
      const RecoveredState& state = connection->recovered.emplace(std::move(read));
      connection->exported_state = {state.pending_tags.data(),
                                    state.pending_tags.size(),
                                    state.last_stored_tag.has_value(),
                                    state.last_stored_tag.value_or(0),
                                    state.last_high_priority_tag.has_value(),
                                    state.last_high_priority_tag.value_or(0)};
    }
    return {};
  });
  return status == PULLWIRE_OK ? &connection->exported_state : nullptr;
}

pullwire_status pullwire_group_send(pullwire_group* group, const void* payload, size_t size,
                                    const pullwire_send_options* options, int64_t timeout,
                                    pullwire_message_id* id) {
  return send_payload(payload, size, options, id, [&](auto bytes, const SendOptions& converted) {
    return dereference(group, "group")
        .group.send(std::move(bytes), converted, read_timeout(timeout));
  });
}

pullwire_status pullwire_group_try_send(pullwire_group* group, const void* payload, size_t size,
                                        const pullwire_send_options* options,
                                        pullwire_message_id* id) {
  return send_payload(payload, size, options, id, [&](auto bytes, const SendOptions& converted) {
    return dereference(group, "group").group.try_send(std::move(bytes), converted);
  });
}

pullwire_status pullwire_group_flush(pullwire_group* group, int64_t timeout) {
  return call_guarded(
      [&] { return dereference(group, "group").group.flush(read_timeout(timeout)); });
}

pullwire_connection* pullwire_group_get_connection(pullwire_group* group, size_t index) {
  return index < group->connections.size() ? &group->connections[index] : nullptr;
}

bool pullwire_group_get_last_stored_tag(const pullwire_group* group, uint64_t* tag) {
  return copy_tag(group->group.get_last_stored_tag(), tag);
}

bool pullwire_group_get_last_high_priority_tag(const pullwire_group* group, uint64_t* tag) {
  return copy_tag(group->group.get_last_high_priority_tag(), tag);
}

size_t pullwire_group_get_member_index(const pullwire_group* group, uint64_t key) {
  return group->group.get_member_index(key);
}

pullwire_status pullwire_sender_begin_flush(pullwire_sender* sender, pullwire_flush** flush) {
  return call_guarded([&] { begin_flush<Sender>({&read_sender(sender), 1}, flush); });
}

pullwire_status pullwire_connection_begin_flush(pullwire_connection* connection,
                                                pullwire_flush** flush) {
  return call_guarded([&] { begin_flush<Connection>({&read_connection(connection), 1}, flush); });
}

pullwire_status pullwire_group_begin_flush(pullwire_group* group, pullwire_flush** flush) {
  return call_guarded(
      [&] { begin_flush<Connection>(dereference(group, "group").group.get_connections(), flush); });
}

pullwire_status pullwire_flush_poll(pullwire_flush* flush) {
  return call_guarded([&] {
    // Every part is polled, because a poll also keeps its backlog draining.
    Status result;
    for (const PendingFlush& part : dereference(flush, "flush").parts) {
      const Status status = part.poll_status();
      result = result ? status : result;
    }
    return result;
  });
}

void pullwire_flush_free(pullwire_flush* flush) {
  delete flush;
}

pullwire_status pullwire_sender_abort_unstored_message(pullwire_sender* sender,
                                                       const pullwire_message_id* id) {
  return call_guarded([&] {
    check_not_null(id, "id");
    return PendingFlush(read_sender(sender))
        .withdraw_unstored_message({convert_id(id->stream_id), id->sequence});
  });
}

bool pullwire_connection_reserve_tag(pullwire_connection* connection, uint64_t tag) {
  return WaitingTags(connection->connection).reserve_tag(tag);
}

void pullwire_connection_release_tag(pullwire_connection* connection, uint64_t tag) {
  WaitingTags(connection->connection).release_tag(tag);
}

pullwire_status pullwire_completion_acknowledge(pullwire_completion* completion) {
  const std::unique_ptr<CompletionHandle> handle(static_cast<CompletionHandle*>(completion));
  return call_guarded([&] { dereference(handle.get(), "completion").completion.acknowledge(); });
}

pullwire_status pullwire_completion_acknowledge_all(pullwire_completion* const* completions,
                                                    size_t count) {
  return consume_handles(completions, count, "completions", &CompletionHandle::completion,
                         Completion::acknowledge_all);
}

void pullwire_completion_free(pullwire_completion* completion) {
  delete static_cast<CompletionHandle*>(completion);
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace pullwire::c_api
