// The messages from one gateway to one aggregator, and their record.
#pragma once

#include <vector>

#include "lab/load/run_context.hpp"
#include "lab/load/send_buffer_meter.hpp"
#include "lab/load/transport.hpp"
#include "lab/record/record_file.hpp"

namespace pullwire::lab {

/// Submits each message at its due time. The record survives a kill, and a flow that is opened
/// again continues from it. Used by one thread.
class MessageFlow {
 public:
  /// `totals` receives the lateness.
  static Result<MessageFlow> open(const RunContext& context, std::uint32_t gateway,
                                  std::uint32_t aggregator, GatewayTotals& totals);

  /// Reconciles the record with the outbox. Call it once, before `submit_due_messages`.
  void resume_from(const OutboxContents& outbox);
  /// Announces and submits what is due, and returns when to call again.
  Result<Duration> submit_due_messages(GatewayTransport& transport);
  /// Generates one more payload, if few are ready and its message is due by `horizon`.
  void prepare_payload(Duration horizon);

  void handle_connected();
  void handle_outcome(std::uint64_t index, Outcome outcome);
  void handle_stored(std::uint64_t end_index);
  void handle_outbox_behind(std::uint64_t settled_index);

  bool was_connected() const { return was_connected_; }
  bool is_finished() const { return next_index_ == records_.size() && awaited_count_ == 0; }
  std::uint64_t get_unconfirmed_bytes() const { return awaited_bytes_.get_bytes(); }
  std::uint64_t get_confirmed_count() const { return confirmed_count_; }

 private:
  MessageFlow(const RunContext& context, std::uint32_t gateway, RecordFile<SendRecord> file,
              GatewayTotals& totals);

  void await_outcome(std::size_t index);
  void abandon_doubtful_messages();
  Duration announce_due_messages(GatewayTransport& transport, Duration now);
  void record_lateness(Duration due, Duration now);

  const RunContext* context_;
  GatewayTotals* totals_;
  RecordFile<SendRecord> file_;
  std::span<SendRecord> records_;
  std::vector<const Event*> pauses_;

  std::size_t next_index_ = 0;
  /// `[next_index_, doubtful_end_)` were accepted before a kill but are not in the outbox.
  std::size_t doubtful_end_ = 0;
  std::size_t announced_end_ = 0;
  std::size_t stored_end_ = 0;
  /// For the messages from `next_index_` on.
  std::vector<SharedPayload> payloads_;

  /// By index: the transport holds the message and has not reported its outcome.
  std::vector<bool> is_awaited_;
  std::size_t awaited_count_ = 0;
  SendBufferMeter awaited_bytes_;
  std::uint64_t confirmed_count_ = 0;
  /// A message due before this is late because of back-pressure or downtime.
  Duration excused_until_{};
  bool is_restart_ = false;
  bool is_blocked_ = false;
  bool was_connected_ = false;
};

}  // namespace pullwire::lab
