#include "runtime/audit_log.hpp"

#include "runtime/os/system.hpp"

namespace pullwire {
namespace {

constexpr Duration kWriteInterval = 200ms;
/// 16 MiB, or about 5 s of 40,000 messages per second.
constexpr std::size_t kMaxBufferedBlockCount = 512;

}  // namespace

Result<std::unique_ptr<AuditLog>> AuditLog::open(const AuditOptions& options, LogCallback log,
                                                 FileSystem& file_system) {
  if (options.directory.empty()) {
    return std::unique_ptr<AuditLog>();
  }
  const SystemTime now = std::chrono::system_clock::now();
  auto writer = AuditWriter::open(file_system, options, now);
  if (!writer) {
    return writer.error();
  }
  auto audit_log = std::make_unique<AuditLog>(std::move(*writer), std::move(log), now);
  try {
    audit_log->schedule_write();
  } catch (const std::system_error& error) {
    return Error{ErrorCode::limit_exceeded,
                 "cannot start the audit log's thread: " + error.code().message()};
  }
  audit_log->close_future_ = audit_log->close_promise_.get_future();
  return audit_log;
}

AuditLog::AuditLog(AuditWriter writer, LogCallback log, SystemTime now)
    : block_{{.begin_time = now}}, logger_(std::move(log)), writer_(std::move(writer)) {}

AuditLog::~AuditLog() {
  if (close_future_.valid()) {
    close(Instant());
    close_future_.wait();
  }
}

Instant AuditLog::read_time() const {
  return read_clock();
}

void AuditLog::add_record(AuditRecord record, Instant start_time) {
  const std::lock_guard lock(mutex_);
  record.end_time = std::chrono::system_clock::now();
  record.start_time = record.end_time - (read_clock() - start_time);
  if (block_.is_full()) {
    if (finished_blocks_.size() >= kMaxBufferedBlockCount) {
      block_.span.flags |= AuditSpan::kOverflowed;
      return;
    }
    finish_block(record.end_time);
  }
  block_.add_record(record);
}

void AuditLog::mark_records_lost() {
  const std::lock_guard lock(mutex_);
  block_.span.flags |= AuditSpan::kOverflowed;
}

void AuditLog::finish_block(SystemTime now) {
  block_.span.end_time = now;
  finished_blocks_.push_back(std::exchange(block_, {{.begin_time = now}}));
}

void AuditLog::write_buffer(std::uint64_t flags) {
  Status status = writer_->write_blocks(unwritten_blocks_);
  if (unwritten_blocks_.empty()) {
    std::unique_lock lock(mutex_);
    block_.span.flags |= flags;
    if (!block_.body.empty() || block_.span.flags != 0) {
      finish_block(std::chrono::system_clock::now());
    }
    unwritten_blocks_.swap(finished_blocks_);
    lock.unlock();
    if (Status next_status = writer_->write_blocks(unwritten_blocks_); !next_status) {
      status = std::move(next_status);
    }
  }
  const bool was_failing = std::exchange(is_failing_, !status);
  if (is_failing_ && !was_failing) {
    ++fault_count_;
    logger_.write_line(LogLevel::error, "audit log: " + status.error().message);
  } else if (was_failing && !is_failing_) {
    logger_.write_line(LogLevel::info, "audit log: writes succeed again");
  }
}

void AuditLog::schedule_write() {
  worker_.post_task(
      [this] {
        if (writer_) {
          write_buffer(0);
          schedule_write();
        }
      },
      make_deadline(kWriteInterval));
}

void AuditLog::close(Instant deadline, bool is_complete) {
  worker_.post_task([this, is_complete] {
    if (writer_) {
      write_buffer(is_complete ? AuditSpan::kCloses : 0);
      writer_.reset();
      close_promise_.set_value();
    }
  });
  close_future_.wait_until(deadline);
}

}  // namespace pullwire
