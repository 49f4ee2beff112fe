// The protocol core's only access to the audit log.
#pragma once

#include "base/time.hpp"
#include "pullwire/audit.hpp"

namespace pullwire {

/// Thread-safe, and never waits for a disk.
class AuditSink {
 public:
  virtual ~AuditSink() = default;
  /// Sets the two times of `record`: `start_time`, and the present.
  virtual void add_record(AuditRecord record, Instant start_time) = 0;
  virtual Instant read_time() const = 0;
};

}  // namespace pullwire
