// Buffers an endpoint's audit records, and writes them on a thread of its own.
#pragma once

#include <atomic>
#include <future>

#include "audit/audit_writer.hpp"
#include "base/audit_sink.hpp"
#include "runtime/logger.hpp"
#include "runtime/os/worker.hpp"

namespace pullwire {

/// A failing disk delays no message: writes are retried, and a full buffer becomes a gap.
class AuditLog final : public AuditSink {
 public:
  /// Returns null if `options.directory` is empty.
  static Result<std::unique_ptr<AuditLog>> open(const AuditOptions& options, LogCallback log,
                                                FileSystem& file_system = get_posix_file_system());
  AuditLog(AuditWriter writer, LogCallback log, SystemTime now);
  /// Waits for the last write.
  ~AuditLog() override;

  void add_record(AuditRecord record, Instant start_time) override;
  Instant read_time() const override;
  /// Makes the present a gap with the cause `overflow`.
  void mark_records_lost();
  /// Counts the failed writes that followed a successful one.
  std::uint64_t count_faults() const { return fault_count_; }
  /// Writes the buffer and unlocks the directory. Waits for that until `deadline`.
  /// Unless `is_complete`, readers report a gap after the last record.
  void close(Instant deadline, bool is_complete = true);

 private:
  /// Requires `mutex_`.
  void finish_block(SystemTime now);
  void write_buffer(std::uint64_t flags);
  void schedule_write();

  std::mutex mutex_;
  AuditBlock block_;
  std::deque<AuditBlock> finished_blocks_;

  /// These four belong to the worker's thread.
  const Logger logger_;
  std::optional<AuditWriter> writer_;
  std::deque<AuditBlock> unwritten_blocks_;
  bool is_failing_ = false;

  std::atomic<std::uint64_t> fault_count_ = 0;
  std::promise<void> close_promise_;
  /// Valid once the thread has started.
  std::future<void> close_future_;
  Worker worker_{"pullwire-audit"};
};

}  // namespace pullwire
