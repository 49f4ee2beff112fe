// The audit log's options and reader.
#include "support.hpp"

namespace pullwire::python {
namespace {

py::tuple read_log(const std::filesystem::path& directory, std::optional<std::string> sender_name,
                   std::optional<std::uint64_t> tag) {
  py::list records;
  const auto append_record = [&](const AuditRecord& record) {
    records.append(get_type("AuditRecord")(
        decode_text(record.sender_name), decode_text(record.connection_name), convert_id(record.id),
        record.tag, record.size, get_type("Outcome")(to_string(record.outcome)),
        record.rejection_code, record.delivery_count, convert_time(record.start_time),
        convert_time(record.end_time)));
  };
  py::list gaps;
  for (const AuditGap& gap :
       get_value(read_audit_log(directory, {std::move(sender_name), tag}, append_record))) {
    gaps.append(get_type("AuditGap")(to_string(gap.cause), convert_time(gap.begin_time),
                                     convert_time(gap.end_time)));
  }
  return py::make_tuple(records, gaps);
}

}  // namespace

AuditOptions read_audit_options(const py::handle& audit) {
  if (audit.is_none()) {
    return {};
  }
  if (!py::isinstance(audit, get_type("AuditOptions"))) {
    throw py::type_error("audit must be an AuditOptions or None");
  }
  try {
    return {audit.attr("directory").cast<std::filesystem::path>(),
            audit.attr("max_size").cast<std::uint64_t>()};
  } catch (const py::cast_error&) {
    throw py::value_error("audit needs a path as its directory, and a non-negative max_size");
  }
}

void bind_audit(py::module_& module) {
  module.def("read_audit_log", read_log, "directory"_a, "sender_name"_a = py::none(),
             "tag"_a = py::none(), "Returns the matching records, and all gaps of the log.");
}

}  // namespace pullwire::python
