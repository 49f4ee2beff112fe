// One worker of a PostgreSQL consumer, whose transactions take time on a DatabaseServer.
#pragma once

#include "lab/sim/receiver_host.hpp"
#include "store/receipt_log/log_writer.hpp"

namespace pullwire::sim {

class BatchApplication {
 public:
  virtual ~BatchApplication() = default;
  virtual Verdict get_verdict(const Delivery& delivery) const = 0;
  /// The worker calls `apply` with `batch` for the first time.
  virtual void record_batch(const DeliveryList& batch) = 0;
  /// Returns the time for which `apply` waits on `batch`, or Duration::max().
  virtual Duration take_apply_time(const DeliveryList& batch) = 0;
  /// The transaction with the effect of `delivery` has committed.
  virtual void commit_message(const Delivery& delivery, Verdict verdict) = 0;
  /// A recall has failed the append of a batch, whose claims the worker repeats.
  virtual void handle_repeat() = 0;
};

/// Follows stores/consumer_worker.cpp, with the library's own LogWriter. Destroy it when its
/// process stops.
class BatchWorker {
 public:
  static constexpr std::uint32_t kCountPerConsumer = 2;

  BatchWorker(Environment& environment, ReceiverHost& host, BatchApplication& application,
              std::uint32_t partition_index, const lab::CostSpec& costs);

  /// Starts a batch if the worker is idle and its partition has messages.
  void poll_messages();

 private:
  void attempt_batch(bool follows_checkout = false);
  void check_out_streams(std::vector<Receipt> receipts);
  void append_and_commit(bool is_eager);
  void call_apply();
  /// Returns the messages whose `claims` are not granted.
  void release_refused_messages(std::span<const ClaimResult> claims);
  void finish_batch();
  /// Replaces the log after a database error, and tries the batch again.
  void handle_outage();
  void fold_if_due();

  Environment& environment_;
  ReceiverHost& host_;
  BatchApplication& application_;
  std::uint32_t partition_index_;
  const lab::CostSpec& costs_;
  SeededSource random_;
  std::optional<LogWriter> writer_;
  std::vector<LogId> former_log_ids_;
  DeliveryList batch_;
  /// Parallel to `batch_`.
  std::vector<Receipt> receipts_;
  /// Of `batch_`.
  std::uint32_t failed_append_count_ = 0;
  bool has_called_apply_ = false;
  bool is_busy_ = false;
  bool is_folding_ = false;
  /// These two are times since t=0.
  Duration next_batch_time_{};
  Duration fold_time_{};
};

}  // namespace pullwire::sim
