// The audit log's reader in the C ABI.
#include "c_api/conversions.hpp"

using namespace pullwire;
using namespace pullwire::c_api;

pullwire_status pullwire_read_audit_log(const char* directory, const char* sender_name,
                                        const uint64_t* tag,
                                        pullwire_audit_record_callback record_callback,
                                        pullwire_audit_gap_callback gap_callback, void* context) {
  const auto visit = [&](const AuditRecord& source) {
    const std::string sender(source.sender_name);
    const std::string connection(source.connection_name);
    const pullwire_audit_record record{sender.c_str(),
                                       connection.c_str(),
                                       convert_id(source.id),
                                       source.tag,
                                       source.size,
                                       static_cast<pullwire_outcome>(source.outcome),
                                       source.rejection_code,
                                       source.delivery_count,
                                       source.start_time.time_since_epoch().count(),
                                       source.end_time.time_since_epoch().count()};
    if (record_callback != nullptr) {
      record_callback(context, &record);
    }
  };
  return call_guarded([&]() -> Status {
    AuditQuery query{.tag = tag != nullptr ? std::optional(*tag) : std::nullopt};
    if (sender_name != nullptr) {
      query.sender_name = sender_name;
    }
    const auto gaps = read_audit_log(read_string(directory, "directory"), query, visit);
    for (std::size_t index = 0; gaps && gap_callback != nullptr && index < gaps->size(); ++index) {
      const AuditGap& source = (*gaps)[index];
      const std::string cause(to_string(source.cause));
      const pullwire_audit_gap gap{
          cause.c_str(), source.begin_time.value_or(SystemTime::min()).time_since_epoch().count(),
          source.end_time.value_or(SystemTime::max()).time_since_epoch().count()};
      gap_callback(context, &gap);
    }
    return gaps ? Status() : gaps.error();
  });
}
