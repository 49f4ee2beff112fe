// Sender, Connection and Completion.
#include "pollable_flag.hpp"
#include "runtime/sender/pending_flush.hpp"
#include "runtime/sender/send_turns.hpp"
#include "runtime/sender/waiting_tags.hpp"
#include "support.hpp"

namespace pullwire::python {
namespace {

using SharedSender = std::shared_ptr<Sender>;

/// Locks the contiguous bytes of an object that supports the buffer protocol.
class BufferView {
 public:
  explicit BufferView(const py::buffer& object) {
    if (PyObject_GetBuffer(object.ptr(), &view_, PyBUF_SIMPLE) != 0) {
      throw py::error_already_set();
    }
  }
  BufferView(const BufferView&) = delete;
  BufferView& operator=(const BufferView&) = delete;
  ~BufferView() { PyBuffer_Release(&view_); }

  std::span<const std::byte> get_bytes() const {
    return {static_cast<const std::byte*>(view_.buf), static_cast<std::size_t>(view_.len)};
  }

 private:
  Py_buffer view_{};
};

Uplink read_uplink(const py::handle& uplink) {
  return {uplink.attr("interface").cast<std::string>(),
          uplink.attr("local_address").cast<std::string>(), uplink.attr("backup").cast<bool>()};
}

SharedSender open_sender(const Credentials& credentials,
                         const std::optional<std::filesystem::path>& outbox_directory,
                         const std::string& outbox_name,
                         std::optional<std::uint64_t> outbox_max_size, const py::iterable& uplinks,
                         std::optional<std::uint64_t> max_message_size, int log_descriptor,
                         std::optional<int> key_log_descriptor, bool explicit_acknowledgement,
                         bool increasing_tags, bool udp_only, const py::object& audit,
                         std::uint8_t compression) {
  SenderOptions options{
      .credentials = credentials,
      .outbox = Outbox{outbox_directory, outbox_name, outbox_max_size.value_or(Outbox().max_size)},
      .log = make_log_callback(log_descriptor),
      .key_log = make_key_log_callback(key_log_descriptor),
      // The package decides when a report is acknowledged.
      .explicit_acknowledgement = true,
      .increasing_tags = increasing_tags,
      .udp_only = udp_only,
      .compression = Compression(compression),
      .wrapper_acknowledges = !explicit_acknowledgement};
  options.audit = read_audit_options(audit);
  options.max_message_size = max_message_size.value_or(options.max_message_size);
  for (const py::handle uplink : uplinks) {
    options.uplinks.push_back(read_uplink(uplink));
  }
  return share_endpoint(
      get_value(call_without_gil([&] { return Sender::open(std::move(options)); })));
}

std::vector<ReceiverAddress> read_receivers(const py::iterable& receivers) {
  std::vector<ReceiverAddress> result;
  for (const py::handle receiver : receivers) {
    result.push_back({receiver.attr("name").cast<std::string>(),
                      receiver.attr("addresses").cast<std::vector<std::string>>()});
  }
  return result;
}

Connection connect_sender(Sender& sender, const std::string& name,
                          const std::vector<std::string>& addresses, const py::iterable& standbys,
                          std::optional<std::uint64_t> send_buffer, bool diagnostic) {
  ConnectOptions options{.name = name,
                         .addresses = addresses,
                         .standbys = read_receivers(standbys),
                         .diagnostic = diagnostic};
  options.send_buffer = send_buffer.value_or(options.send_buffer);
  return get_value(call_without_gil([&] { return sender.connect(options); }));
}

Group connect_group(Sender& sender, const std::string& name, const py::iterable& members,
                    std::optional<std::uint64_t> send_buffer, std::uint32_t lane_count) {
  GroupOptions options{.name = name, .members = read_receivers(members), .lane_count = lane_count};
  options.send_buffer = send_buffer.value_or(options.send_buffer);
  return get_value(call_without_gil([&] { return sender.connect_group(options); }));
}

/// The first is a Unix time in seconds. A pullwire.Header is a tuple.
using ExpiryTime = std::optional<double>;
using Headers = std::vector<std::tuple<std::string, std::string, bool>>;

SendOptions make_send_options(std::uint64_t tag, bool ordered, ExpiryTime expires_at,
                              const Headers& headers, std::string_view priority,
                              std::optional<std::uint64_t> key = {}) {
  constexpr double kMaxUnixTime = 9e9;
  SendOptions options{.tag = tag, .ordered = ordered, .key = key};
  if (priority == to_string(Priority::high)) {
    options.priority = Priority::high;
  } else if (priority != to_string(Priority::normal)) {
    throw py::value_error("priority is '" + std::string(priority) + "'; expected a Priority");
  }
  if (expires_at) {
    if (std::isnan(*expires_at) || *expires_at < 0 || *expires_at > kMaxUnixTime) {
      throw py::value_error("expires_at is " + std::to_string(*expires_at) +
                            "; expected a Unix time in seconds");
    }
    options.expires_at.emplace(
        std::chrono::duration_cast<Duration>(std::chrono::duration<double>(*expires_at)));
  }
  for (const auto& [name, value, must_understand] : headers) {
    options.headers.push_back({name, value, must_understand});
  }
  return options;
}

/// Appends the fields of `id` to `accepted` before any Python code, and so a signal handler, runs.
py::object record_acceptance(py::list& accepted, const MessageId& id) {
  accepted.append(convert_id(id.stream_id));
  accepted.append(id.sequence);
  return convert_id(id);
}

/// `Target` is Connection or Group. Only the latter takes a `key`.
template <typename Target, typename... Key>
py::object send_payload(Target& target, py::list& accepted, const py::buffer& payload,
                        std::uint64_t tag, bool ordered, Timeout timeout, ExpiryTime expires_at,
                        const Headers& headers, std::string_view priority, Key... key) {
  SendOptions options = make_send_options(tag, ordered, expires_at, headers, priority, key...);
  const BufferView view(payload);
  const Duration limit = convert_timeout(timeout);
  const auto start = std::chrono::steady_clock::now();
  const auto get_remaining = [&] { return limit - (std::chrono::steady_clock::now() - start); };
  // Only the wait for space is split into intervals: a timeout of the sync withdraws the message.
  const auto send_within = [&](Duration interval) {
    // Between two intervals, this thread waits for the GIL.
    constexpr std::chrono::milliseconds kMaxGilWait{500};
    Duration& retention_time = get_turn_retention_time();
    const Duration previous_retention_time = retention_time;
    const Duration remaining = get_remaining();
    retention_time = remaining > interval ? kMaxGilWait : retention_time;
    options.sync_timeout = remaining;
    auto id = target.send(view.get_bytes(), options, interval);
    retention_time = previous_retention_time;
    return id;
  };
  const auto is_final = [&](const Result<MessageId>& id) {
    return id || id.error().code != ErrorCode::timeout || get_remaining() <= Duration();
  };
  return record_acceptance(accepted, get_value(wait_interruptibly(timeout, send_within, is_final)));
}

template <typename Target, typename... Key>
py::object try_send_payload(Target& target, py::list& accepted, const py::buffer& payload,
                            std::uint64_t tag, bool ordered, ExpiryTime expires_at,
                            const Headers& headers, std::string_view priority, Key... key) {
  const SendOptions options =
      make_send_options(tag, ordered, expires_at, headers, priority, key...);
  const BufferView view(payload);
  auto id = call_without_gil([&] { return target.try_send(view.get_bytes(), options); });
  if (!id && id.error().code == ErrorCode::would_block) {
    return py::none();
  }
  return record_acceptance(accepted, get_value(std::move(id)));
}

py::list read_outbox(const Sender& sender, const std::string& name, std::uint64_t first_sequence) {
  py::list entries;
  for (const OutboxEntry& entry :
       get_value(call_without_gil([&] { return sender.read_outbox(name, first_sequence); }))) {
    py::object payload = py::none();
    if (entry.payload) {
      const std::span<const std::byte> bytes = entry.payload->bytes;
      payload = py::bytes(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    }
    entries.append(get_type("OutboxEntry")(
        convert_id(entry.id), entry.tag, entry.ordered, entry.pending, payload,
        get_type("Outcome")(to_string(entry.outcome)), entry.rejection_code,
        decode_text(entry.rejection_reason), py::bytes(entry.reply), convert_headers(entry.headers),
        get_type("Cancellation")(to_string(entry.cancellation))));
  }
  return entries;
}

void remove_from_outbox(SharedSender sender, std::string name, std::uint64_t end_sequence,
                        Timeout timeout) {
  run_interruptibly([sender = std::move(sender), name = std::move(name), end_sequence,
                     limit = convert_timeout(timeout)] {
    return sender->remove_from_outbox(name, end_sequence, limit);
  });
}

/// Sets `closed_flag` when the sender has closed, also if a signal has ended the wait for that.
void close_sender(SharedSender sender, Timeout timeout, std::shared_ptr<PollableFlag> closed_flag) {
  run_interruptibly([sender = std::move(sender), limit = convert_timeout(timeout),
                     closed_flag = std::move(closed_flag)] {
    Status status = sender->close(limit);
    closed_flag->set_value(true);
    return status;
  });
}

MessageId read_message_id(const py::object& id) {
  return {read_id(id.attr("stream_id")), id.attr("sequence").cast<std::uint64_t>()};
}

void cancel_message(Sender& sender, const py::object& id, Timeout timeout) {
  const MessageId converted = read_message_id(id);
  check_status(wait_interruptibly(
      timeout, [&](Duration interval) { return sender.cancel(converted, interval); },
      [](const Status& status) { return status || status.error().code != ErrorCode::timeout; }));
}

template <typename Target>
void flush_target(Target target, Timeout timeout) {
  run_interruptibly([target = std::move(target), limit = convert_timeout(timeout)]() mutable {
    return target.flush(limit);
  });
}

void acknowledge_all(const std::vector<std::reference_wrapper<Completion>>& completions) {
  std::vector<Completion> batch;
  batch.reserve(completions.size());
  for (Completion& completion : completions) {
    batch.push_back(std::move(completion));
  }
  Completion::acknowledge_all(batch);
  // In reverse, so that an object that is listed twice gets the value of its first entry.
  for (std::size_t index = batch.size(); index-- != 0;) {
    completions[index].get() = std::move(batch[index]);
  }
}

void bind_completion(py::module_& module) {
  py::class_<Completion>(module, "Completion")
      .def_property_readonly("id", [](const Completion& self) { return convert_id(self.id()); })
      .def_property_readonly("tag", &Completion::tag)
      .def_property_readonly(
          "outcome",
          [](const Completion& self) { return get_type("Outcome")(to_string(self.outcome())); })
      .def_property_readonly("rejection_code", &Completion::rejection_code)
      .def_property_readonly(
          "rejection_reason",
          [](const Completion& self) { return decode_text(self.rejection_reason()); })
      .def_property_readonly("connection_index", &Completion::connection_index)
      .def_property_readonly("reply",
                             [](const Completion& self) { return py::bytes(self.reply()); })
      .def_property_readonly("reply_dropped", &Completion::reply_dropped)
      .def_property_readonly("cancellation",
                             [](const Completion& self) {
                               return get_type("Cancellation")(to_string(self.cancellation()));
                             })
      .def_property_readonly(
          "priority", [](const Completion& self) { return convert_priority(self.priority()); })
      .def("acknowledge", &Completion::acknowledge);
  module.def("acknowledge_all", acknowledge_all, "completions"_a);
}

void bind_connection(py::module_& module) {
  py::class_<Connection>(module, "Connection")
      .def_property_readonly("index", &Connection::index)
      .def("send", send_payload<Connection>, "accepted"_a, "payload"_a, py::kw_only(), "tag"_a = 0,
           "ordered"_a = true, "timeout"_a = py::none(), "expires_at"_a = py::none(),
           "headers"_a = py::tuple(), "priority"_a = "normal")
      .def("try_send", try_send_payload<Connection>, "accepted"_a, "payload"_a, py::kw_only(),
           "tag"_a = 0, "ordered"_a = true, "expires_at"_a = py::none(), "headers"_a = py::tuple(),
           "priority"_a = "normal")
      .def(
          "announce",
          [](Connection& self, std::uint64_t size, double delay) {
            self.announce(size, convert_timeout(delay));
          },
          "size"_a, "delay"_a)
      .def(
          "set_input_backlog",
          [](Connection& self, std::uint64_t message_count, std::uint64_t byte_count,
             double oldest_age) {
            self.set_input_backlog({message_count, byte_count, convert_timeout(oldest_age)});
          },
          "message_count"_a, "byte_count"_a, "oldest_age"_a)
      .def("flush", flush_target<Connection>, "timeout"_a = py::none())
      .def("get_recovered_state", [](const Connection& self) {
        const RecoveredState state = call_without_gil([&] { return self.get_recovered_state(); });
        check_status(state.error ? *state.error : Status());
        return get_type("RecoveredState")(state.pending_tags, state.last_stored_tag,
                                          state.last_high_priority_tag);
      });
}

void bind_pending_flush(py::module_& module) {
  py::class_<PendingFlush>(module, "PendingFlush")
      .def(py::init<const Sender&>())
      .def(py::init<const Connection&>())
      .def("withdraw_unstored_message",
           [](const PendingFlush& self, const py::object& id) {
             const MessageId converted = read_message_id(id);
             check_status(
                 call_without_gil([&] { return self.withdraw_unstored_message(converted); }));
           })
      .def("has_finished", [](const PendingFlush& self) {
        const Status status = call_without_gil([&] { return self.poll_status(); });
        if (!status && status.error().code != ErrorCode::timeout) {
          raise_error(status.error());
        }
        return static_cast<bool>(status);
      });
}

void bind_waiting_tags(py::module_& module) {
  py::class_<WaitingTags>(module, "WaitingTags")
      .def(py::init<const Connection&>())
      .def("reserve_tag", &WaitingTags::reserve_tag)
      .def("release_tag", [](const WaitingTags& self, std::uint64_t tag) {
        call_without_gil([&] { self.release_tag(tag); });
      });
}

void bind_group(py::module_& module) {
  using Key = std::optional<std::uint64_t>;
  py::class_<Group>(module, "Group")
      .def("send", send_payload<Group, Key>, "accepted"_a, "payload"_a, py::kw_only(), "tag"_a = 0,
           "ordered"_a = true, "timeout"_a = py::none(), "expires_at"_a = py::none(),
           "headers"_a = py::tuple(), "priority"_a = "normal", "key"_a = py::none())
      .def("try_send", try_send_payload<Group, Key>, "accepted"_a, "payload"_a, py::kw_only(),
           "tag"_a = 0, "ordered"_a = true, "expires_at"_a = py::none(), "headers"_a = py::tuple(),
           "priority"_a = "normal", "key"_a = py::none())
      .def("get_connections", &Group::get_connections, py::return_value_policy::reference_internal)
      .def(
          "get_member_index",
          [](const Group& self, std::uint64_t key) {
            return call_without_gil([&] { return self.get_member_index(key); });
          },
          "key"_a)
      .def("get_last_stored_tag", &Group::get_last_stored_tag)
      .def("get_last_high_priority_tag", &Group::get_last_high_priority_tag)
      .def("flush", flush_target<Group>, "timeout"_a = py::none());
}

template <Status (Sender::*Method)(const Uplink&)>
void change_uplink(Sender& sender, const py::object& uplink) {
  const Uplink converted = read_uplink(uplink);
  check_status(call_without_gil([&] { return (sender.*Method)(converted); }));
}

}  // namespace

void bind_sender(py::module_& module) {
  bind_completion(module);
  bind_connection(module);
  bind_group(module);
  py::class_<Sender, SharedSender> sender(module, "Sender");
  bind_endpoint_methods(sender);
  sender.def(py::init(&open_sender))
      .def("connect", connect_sender, "name"_a, "addresses"_a, py::kw_only(),
           "standbys"_a = py::tuple(), "send_buffer"_a = py::none(), "diagnostic"_a = false,
           py::keep_alive<0, 1>())
      .def("connect_group", connect_group, "name"_a, "members"_a, py::kw_only(),
           "send_buffer"_a = py::none(), "lane_count"_a = 0, py::keep_alive<0, 1>())
      .def("acknowledge_reports",
           [](Sender& self) { call_without_gil([&] { self.acknowledge_reports(); }); })
      .def("cancel", cancel_message, "id"_a, "timeout"_a = py::none())
      .def("get_recovered_names", &Sender::get_recovered_names)
      .def("read_outbox", read_outbox, "name"_a, "first_sequence"_a = 0)
      .def("remove_from_outbox", remove_from_outbox, "name"_a, "end_sequence"_a,
           "timeout"_a = py::none())
      .def("_append_completions",
           [](Sender& self, py::list& output, Timeout timeout) {
             append_items(
                 output,
                 wait_interruptibly(
                     timeout, [&](Duration interval) { return self.poll_completions(interval); },
                     [](const auto& completions) { return !completions.empty(); }));
           })
      .def("_close_and_set_flag", close_sender)
      .def("release_outbox", [](Sender& self) { call_without_gil([&] { self.release_outbox(); }); })
      .def("add_uplink", change_uplink<&Sender::add_uplink>, "uplink"_a)
      .def("remove_uplink", change_uplink<&Sender::remove_uplink>, "uplink"_a)
      .def("get_statistics",
           [](const Sender& self) {
             return convert_statistics(call_without_gil([&] { return self.get_statistics(); }));
           })
      .def("flush", run_with_timeout<Sender, &Sender::flush>, "timeout"_a = py::none());
  bind_pending_flush(module);
  bind_waiting_tags(module);
}

}  // namespace pullwire::python
