// Sender, Connection and Completion.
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
                         std::optional<int> key_log_descriptor) {
  SenderOptions options{
      .credentials = credentials,
      .outbox = Outbox{outbox_directory, outbox_name, outbox_max_size.value_or(Outbox().max_size)},
      .log = make_log_callback(log_descriptor),
      .key_log = make_key_log_callback(key_log_descriptor)};
  options.max_message_size = max_message_size.value_or(options.max_message_size);
  for (const py::handle uplink : uplinks) {
    options.uplinks.push_back(read_uplink(uplink));
  }
  return share_endpoint(
      get_value(call_without_gil([&] { return Sender::open(std::move(options)); })));
}

Connection connect_sender(Sender& sender, const std::string& name,
                          const std::vector<std::string>& addresses, const py::iterable& standbys,
                          std::optional<std::uint64_t> send_buffer) {
  ConnectOptions options{.name = name, .addresses = addresses};
  options.send_buffer = send_buffer.value_or(options.send_buffer);
  for (const py::handle standby : standbys) {
    options.standbys.push_back({standby.attr("name").cast<std::string>(),
                                standby.attr("addresses").cast<std::vector<std::string>>()});
  }
  return get_value(call_without_gil([&] { return sender.connect(options); }));
}

py::object send_payload(Connection& connection, const py::buffer& payload, std::uint64_t tag,
                        bool ordered, Timeout timeout) {
  const BufferView view(payload);
  const Duration limit = convert_timeout(timeout);
  const auto start = std::chrono::steady_clock::now();
  const auto get_remaining = [&] { return limit - (std::chrono::steady_clock::now() - start); };
  // Only the wait for space is split into intervals: a timeout of the sync withdraws the message.
  return convert_id(get_value(wait_interruptibly(
      timeout,
      [&](Duration interval) {
        return connection.send(view.get_bytes(), {tag, ordered, get_remaining()}, interval);
      },
      [&](const Result<MessageId>& id) {
        return id || id.error().code != ErrorCode::timeout || get_remaining() <= Duration();
      })));
}

py::object try_send_payload(Connection& connection, const py::buffer& payload, std::uint64_t tag,
                            bool ordered) {
  const BufferView view(payload);
  auto id = call_without_gil([&] { return connection.try_send(view.get_bytes(), {tag, ordered}); });
  if (!id && id.error().code == ErrorCode::would_block) {
    return py::none();
  }
  return convert_id(get_value(std::move(id)));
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
    entries.append(
        get_type("OutboxEntry")(convert_id(entry.id), entry.tag, entry.ordered, entry.pending,
                                payload, get_type("Outcome")(to_string(entry.outcome)),
                                entry.rejection_code, decode_text(entry.rejection_reason)));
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
      .def("acknowledge", &Completion::acknowledge);
}

void bind_connection(py::module_& module) {
  py::class_<Connection>(module, "Connection")
      .def_property_readonly("index", &Connection::index)
      .def("send", send_payload, "payload"_a, py::kw_only(), "tag"_a = 0, "ordered"_a = true,
           "timeout"_a = py::none())
      .def("try_send", try_send_payload, "payload"_a, py::kw_only(), "tag"_a = 0,
           "ordered"_a = true)
      .def(
          "announce",
          [](Connection& self, std::uint64_t size, double delay) {
            self.announce(size, convert_timeout(delay));
          },
          "size"_a, "delay"_a)
      .def(
          "flush",
          [](Connection self, Timeout timeout) {
            run_interruptibly(
                [self, limit = convert_timeout(timeout)]() mutable { return self.flush(limit); });
          },
          "timeout"_a = py::none())
      .def("get_recovered_state", [](const Connection& self) {
        const RecoveredState state = call_without_gil([&] { return self.get_recovered_state(); });
        check_status(state.error ? *state.error : Status());
        return get_type("RecoveredState")(state.pending_tags, state.last_stored_tag);
      });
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
  py::class_<Sender, SharedSender> sender(module, "Sender");
  bind_endpoint_methods(sender);
  sender.def(py::init(&open_sender))
      .def("connect", connect_sender, "name"_a, "addresses"_a, py::kw_only(),
           "standbys"_a = py::tuple(), "send_buffer"_a = py::none(), py::keep_alive<0, 1>())
      .def("get_recovered_names", &Sender::get_recovered_names)
      .def("read_outbox", read_outbox, "name"_a, "first_sequence"_a = 0)
      .def("remove_from_outbox", remove_from_outbox, "name"_a, "end_sequence"_a,
           "timeout"_a = py::none())
      .def(
          "poll_completions",
          [](Sender& self, Timeout timeout) {
            return wait_interruptibly(
                timeout, [&](Duration interval) { return self.poll_completions(interval); },
                [](const auto& completions) { return !completions.empty(); });
          },
          "timeout"_a = py::none())
      .def("release_outbox", [](Sender& self) { call_without_gil([&] { self.release_outbox(); }); })
      .def("add_uplink", change_uplink<&Sender::add_uplink>, "uplink"_a)
      .def("remove_uplink", change_uplink<&Sender::remove_uplink>, "uplink"_a)
      .def("get_statistics",
           [](const Sender& self) {
             return convert_statistics(call_without_gil([&] { return self.get_statistics(); }));
           })
      .def("flush", run_with_timeout<Sender, &Sender::flush>, "timeout"_a = py::none());
}

}  // namespace pullwire::python
