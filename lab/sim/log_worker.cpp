#include "lab/sim/log_worker.hpp"

#include "store/receipt_log/log_fold.hpp"

namespace pullwire::sim {

Result<ClaimResult> LogWorker::commit_transaction(std::span<const Receipt> receipts,
                                                  bool extends_receipts) {
  maintain_logs();
  if (!writer_) {
    writer_ = std::make_unique<LogWriter>(random_.draw_value<LogId>());
  }
  auto claim = store_.commit_transaction(receipts, extends_receipts, writer_.get());
  // Nothing runs between a checkout and its append, so the second append cannot fail.
  if (!claim && claim.error().code == ErrorCode::superseded) {
    claim = store_.commit_transaction(receipts, extends_receipts, writer_.get());
  }
  if (!claim) {
    abandon_log();
  }
  return claim;
}

void LogWorker::abandon_log() {
  if (writer_) {
    former_logs_.push_back(writer_->get_id());
    writer_.reset();
    fold_index_ = 0;
  }
}

void LogWorker::maintain_logs() {
  if (!former_logs_.empty() && random_.draw_chance(0.1) &&
      retire_log(store_, former_logs_.back())) {
    former_logs_.pop_back();
  }
  if (!writer_) {
    return;
  }
  if (random_.draw_chance(0.1)) {
    fold_index_ = writer_->prepare_fold();
  }
  if (random_.draw_chance(0.1)) {
    std::ignore = fold_log(store_, writer_->get_id(), fold_index_);
  }
  // Another worker has taken the log for a dead one.
  if (random_.draw_chance(0.002)) {
    std::ignore = retire_log(store_, writer_->get_id());
  }
}

}  // namespace pullwire::sim
