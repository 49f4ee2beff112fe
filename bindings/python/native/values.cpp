// Conversions between the C++ value types and the dataclasses of pullwire.types.
#include "support.hpp"

namespace pullwire::python {
namespace {

double convert_duration(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

py::object convert_range(const SequenceRange& range) {
  return py::module_::import("builtins").attr("range")(range.begin, range.end);
}

py::list convert_connections(const std::vector<ConnectionStatistics>& connections) {
  py::list result;
  for (const ConnectionStatistics& source : connections) {
    py::list paths;
    for (const PathStatistics& path : source.paths) {
      paths.append(get_type("PathStatistics")(
          path.index, path.remote_address, path.usable, convert_duration(path.round_trip_time),
          path.rate, path.mtu, path.packets, path.bytes, path.lost_packets, path.uplink, path.tcp));
    }
    result.append(get_type("ConnectionStatistics")(
        source.peer_name, source.connected, get_type("Limiter")(to_string(source.limiter)),
        convert_duration(source.oldest_unconfirmed_age), source.buffered_bytes,
        source.pending_messages, source.delivered_messages, source.rejected_messages,
        source.delivered_bytes, source.reconnects, paths, source.pending_bytes,
        convert_duration(source.oldest_queued_age), source.receiver_name));
  }
  return result;
}

py::object convert_health(const HealthStatistics& health) {
  return get_type("HealthStatistics")(health.certificate_expiry_time, health.storage_failing,
                                      health.storage_faults, health.failing_deliveries);
}

}  // namespace

py::bytes convert_id(const UniqueId& id) {
  return {reinterpret_cast<const char*>(id.bytes.data()), id.bytes.size()};
}

UniqueId read_id(const py::handle& id) {
  const std::string bytes = py::bytes(py::reinterpret_borrow<py::object>(id));
  UniqueId result;
  if (bytes.size() != result.bytes.size()) {
    throw py::value_error("an identifier has " + std::to_string(bytes.size()) +
                          " bytes; expected 16");
  }
  std::ranges::copy(bytes, result.bytes.begin());
  return result;
}

py::object convert_id(const MessageId& id) {
  return get_type("MessageId")(convert_id(id.stream_id), id.sequence);
}

py::str decode_text(std::string_view text) {
  return py::bytes(text.data(), text.size()).attr("decode")("utf-8", "replace");
}

py::object convert_priority(Priority priority) {
  return get_type("Priority")(to_string(priority));
}

py::list convert_events(const std::vector<Event>& events) {
  py::list result;
  for (const Event& event : events) {
    py::list ranges;
    for (const StreamRange& range : event.ranges) {
      ranges.append(
          get_type("StreamRange")(convert_id(range.stream_id), convert_range(range.sequences)));
    }
    py::list settled_tags;
    for (const SettledTags& tags : event.settled_tags) {
      settled_tags.append(
          get_type("SettledTags")(convert_id(tags.stream_id), tags.through_tag, tags.later_tags));
    }
    py::object error = py::none();
    if (event.error) {
      error =
          get_type("create_error")(to_string(event.error->code), decode_text(event.error->message));
    }
    result.append(get_type("Event")(
        get_type("EventKind")(to_string(event.kind)), decode_text(event.peer_name), error, ranges,
        settled_tags, decode_text(event.receiver_name), convert_priority(event.priority)));
  }
  return result;
}

py::object convert_statistics(const SenderStatistics& statistics) {
  return get_type("SenderStatistics")(statistics.packets_sent, statistics.packets_received,
                                      statistics.invalid_packets, statistics.retransmitted_bytes,
                                      convert_connections(statistics.connections),
                                      convert_health(statistics.health));
}

py::object convert_statistics(const ReceiverStatistics& statistics) {
  const CreditStatistics& credit = statistics.credit;
  return get_type("ReceiverStatistics")(
      statistics.packets_received, statistics.packets_sent, statistics.invalid_packets,
      statistics.trimmed_packets, statistics.socket_drops, statistics.revocations,
      statistics.handshakes, statistics.failed_handshakes, statistics.consumed_messages,
      statistics.rejected_messages, statistics.connection_count, statistics.unconsumed_bytes,
      statistics.peak_unconsumed_bytes, statistics.memory_budget, statistics.link_estimate,
      get_type("CreditStatistics")(credit.granted, credit.arrived, credit.lost, credit.written_off,
                                   credit.expired, credit.outstanding, credit.late),
      convert_connections(statistics.connections), convert_health(statistics.health),
      statistics.unacknowledged_reports, statistics.unscheduled_bytes,
      statistics.lost_unscheduled_bytes, statistics.ingress_rule_failures);
}

}  // namespace pullwire::python
