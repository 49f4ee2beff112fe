#include "claim_writer.hpp"

#include <unistd.h>

#include <algorithm>

#include "log_folder.hpp"
#include "store/receipt_log/log_writer.hpp"

namespace pullwire::sql {
namespace {

using Clock = std::chrono::steady_clock;

/// A longer interval saves writes of stream rows, and makes each recall read more entries.
constexpr Duration kFoldInterval = 2s;
/// A fold starts early at this size of its entries, which replies can reach in much less time.
constexpr std::size_t kMaxFoldSize = 2_MiB;
/// How long a worker waits, before a transaction, for the writes that its previous one has blocked.
constexpr Duration kMaxWritePause = 2s;
/// Each recall ends a checkout, so so many failures in a row have another cause.
constexpr int kMaxAppendAttemptCount = 32;
/// Further attempts lock all connections of the batch, so that their writes cannot starve it.
constexpr int kMaxPartialCheckoutCount = 2;

bool are_all_granted(std::span<const ClaimResult> claims) {
  return std::ranges::count(claims, ClaimResult::granted) == std::ssize(claims);
}

class RowClaimWriter final : public ClaimWriter {
 public:
  Result<std::vector<ClaimResult>> claim_receipts(WorkerTransaction& rows,
                                                  std::span<const Receipt> receipts) override {
    rows.begin_apply();
    return pullwire::claim_receipts(rows, receipts);
  }
  Status store_replies(WorkerTransaction& rows, std::span<const Receipt> receipts) override {
    return pullwire::store_replies(rows, receipts);
  }
};

/// Has one log for each database connection.
class LogClaimWriter final : public ClaimWriter {
 public:
  explicit LogClaimWriter(ConsumerStore& store)
      : locks_(*store.application_locks), folder_(store) {}

  Result<std::vector<ClaimResult>> claim_receipts(WorkerTransaction& rows,
                                                  std::span<const Receipt> receipts) override {
    if (const Status status = open_log(); !status) {
      return status.error();
    }
    locks_.wait_for_writes(writer_->get_connection_keys(), kMaxWritePause);
    auto claims = append_granted_claims(rows, receipts);
    if (claims && are_all_granted(*claims) && !is_eager_) {
      rows.set_claim_renewer([this, &rows, receipts]() -> Result<bool> {
        handle_failed_claims();
        const auto renewed = append_granted_claims(rows, receipts);
        return renewed ? Result(are_all_granted(*renewed)) : renewed.error();
      });
    }
    return claims;
  }

  Status store_replies(WorkerTransaction& rows, std::span<const Receipt> receipts) override {
    return writer_->append_replies(rows, receipts);
  }

  void handle_commit() override {
    writer_->handle_commit();
    is_eager_ = false;
    maintain_claims();
  }

  void handle_failed_claims() override {
    if (writer_) {
      writer_->handle_failed_append();
    }
  }

  void handle_closed_connection() override {
    if (writer_) {
      folder_.retire_current_log();
      writer_.reset();
    }
  }

  void maintain_claims() override {
    if (const Clock::time_point now = Clock::now();
        writer_ && (now >= fold_time_ || writer_->get_unfolded_size() >= kMaxFoldSize)) {
      folder_.request_fold(writer_->prepare_fold());
      fold_time_ = now + kFoldInterval;
    }
  }

  void close(const std::function<bool()>& is_past_deadline) override {
    if (!is_past_deadline()) {
      handle_closed_connection();
      folder_.finish_retirements(is_past_deadline);
    }
    folder_.request_stop();
  }

 private:
  Status open_log() {
    if (writer_) {
      return {};
    }
    LogId log_id;
    if (::getentropy(log_id.bytes.data(), log_id.bytes.size()) != 0) {
      return Error{ErrorCode::storage, "cannot draw the id of a receipt log: getentropy failed"};
    }
    Status status = folder_.set_current_log(log_id);
    if (status) {
      writer_.emplace(log_id);
      // Workers that start together would otherwise take the CPUs for their folds together.
      const Duration phase = kFoldInterval * log_id.bytes.front() / 256;
      fold_time_ = Clock::now() + kFoldInterval + phase;
    }
    return status;
  }

  /// Unless it `locks_all_connections`, it first tries a checkout of only the streams that the
  /// writer lacks, which waits for no fold and no write of the other connections.
  Result<std::vector<ClaimResult>> decide_claims(WorkerTransaction& rows,
                                                 std::span<const Receipt> receipts,
                                                 bool locks_all_connections) {
    if (writer_->grant_claims(receipts)) {
      return std::vector(receipts.size(), ClaimResult::granted);
    }
    is_eager_ = true;
    const std::vector<Receipt> missing = writer_->list_missing_claims(receipts);
    if (!locks_all_connections && missing.size() != receipts.size()) {
      rows.begin_checkout();
      if (auto claims = writer_->check_out(rows, missing); !claims) {
        return claims;
      }
      if (writer_->grant_claims(receipts)) {
        return std::vector(receipts.size(), ClaimResult::granted);
      }
    }
    rows.begin_checkout();
    return writer_->check_out(rows, receipts);
  }

  /// Decides the claims, and appends them if all are granted.
  Result<std::vector<ClaimResult>> append_granted_claims(WorkerTransaction& rows,
                                                         std::span<const Receipt> receipts) {
    for (int attempt_count = 1;; ++attempt_count) {
      auto claims = decide_claims(rows, receipts, attempt_count > kMaxPartialCheckoutCount);
      if (!claims || !are_all_granted(*claims)) {
        return claims;
      }
      const Status appended = append_claims(rows, receipts);
      if (appended) {
        return claims;
      }
      handle_failed_claims();
      if (attempt_count == kMaxAppendAttemptCount || !rows.roll_back_apply()) {
        return Error{ErrorCode::storage, appended.error().message};
      }
    }
  }

  Status append_claims(WorkerTransaction& rows, std::span<const Receipt> receipts) {
    rows.begin_apply();
    Status status = writer_->append_claims(rows, receipts);
    rows.end_claims(writer_->get_connection_keys());
    if (!status || !is_eager_) {
      return status;
    }
    const auto result = rows.run_statements();
    return result ? Status() : result.error();
  }

  ApplicationLocks& locks_;
  LogFolder folder_;
  std::optional<LogWriter> writer_;
  Clock::time_point fold_time_;
  /// Whether the append runs before `apply`. It does from each checkout to the next commit.
  bool is_eager_ = false;
};

}  // namespace

std::unique_ptr<ClaimWriter> create_claim_writer(ConsumerStore& store) {
  if (store.get_database().dialect.has_receipt_log()) {
    return std::make_unique<LogClaimWriter>(store);
  }
  return std::make_unique<RowClaimWriter>();
}

}  // namespace pullwire::sql
