#include "lab/sim/batch_worker.hpp"

#include <set>
#include <utility>

#include "store/receipt_log/log_fold.hpp"

namespace pullwire::sim {
namespace {

// These are as in a Consumer with default options.
constexpr std::uint32_t kMaxPartialCheckoutCount = 2;
constexpr Duration kCommitInterval = 3ms;
constexpr Duration kFoldInterval = 2s;
constexpr Duration kFencedDelay = 10ms;
constexpr Duration kOutageRetryInterval = 100ms;

}  // namespace

BatchWorker::BatchWorker(Environment& environment, ReceiverHost& host,
                         BatchApplication& application, std::uint32_t partition_index,
                         const lab::CostSpec& costs)
    : environment_(environment),
      host_(host),
      application_(application),
      partition_index_(partition_index),
      costs_(costs),
      random_(environment.make_random()),
      writer_(random_.draw_value<LogId>()),
      fold_time_(environment.get_elapsed() +
                 random_.draw_duration(kFoldInterval, 2 * kFoldInterval)) {}

void BatchWorker::poll_messages() {
  if (is_busy_) {
    return;
  }
  host_.receive_messages(costs_.max_batch_size, batch_, false, partition_index_);
  if (batch_.empty()) {
    return;
  }
  is_busy_ = true;
  failed_append_count_ = 0;
  has_called_apply_ = false;
  receipts_.clear();
  for (const std::unique_ptr<Delivery>& delivery : batch_) {
    receipts_.push_back(delivery->make_receipt(application_.get_verdict(*delivery)));
  }
  const bool is_paced = batch_.size() > 1 && batch_.size() < costs_.max_batch_size;
  next_batch_time_ = environment_.get_elapsed() + (is_paced ? kCommitInterval : Duration());
  if (const Duration apply_time = application_.take_apply_time(batch_);
      apply_time != Duration::max()) {
    host_.get_process().post(apply_time, [this] {
      host_.run_computation(costs_.message_cost * std::ssize(batch_), [this] { attempt_batch(); });
    });
  }
}

void BatchWorker::attempt_batch(bool follows_checkout) {
  if (batch_.empty()) {
    finish_batch();
  } else if (writer_->grant_claims(receipts_)) {
    append_and_commit(follows_checkout);
  } else if (!follows_checkout && failed_append_count_ < kMaxPartialCheckoutCount) {
    check_out_streams(writer_->list_missing_claims(receipts_));
  } else {
    check_out_streams(receipts_);
  }
}

void BatchWorker::check_out_streams(std::vector<Receipt> receipts) {
  const bool is_partial = receipts.size() != receipts_.size();
  const auto claims = std::make_shared<Result<std::vector<ClaimResult>>>(Error{});
  host_.run_transaction(
      [this, claims, receipts = std::move(receipts)](ReceiptStore& store) {
        const auto transaction = store.begin_transaction(TransactionKind::write);
        *claims = transaction ? writer_->check_out(**transaction, receipts) : transaction.error();
        return 0;
      },
      [this, claims, is_partial] {
        if (!*claims) {
          handle_outage();
          return;
        }
        if (!is_partial) {
          release_refused_messages(**claims);
        }
        attempt_batch(true);
      });
}

void BatchWorker::release_refused_messages(std::span<const ClaimResult> claims) {
  DeliveryList batch = std::exchange(batch_, {});
  std::vector<Receipt> receipts = std::exchange(receipts_, {});
  std::set<const DeliverySource*> fenced_sources;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    const DeliverySource* source = batch[index]->source.get();
    if (claims[index] == ClaimResult::fenced) {
      fenced_sources.insert(source);
      host_.release_message(std::move(batch[index]), kFencedDelay);
    } else if (claims[index] == ClaimResult::already_settled || fenced_sources.contains(source)) {
      host_.release_message(std::move(batch[index]), Duration::zero());
    } else {
      batch_.push_back(std::move(batch[index]));
      receipts_.push_back(std::move(receipts[index]));
    }
  }
}

void BatchWorker::call_apply() {
  if (!std::exchange(has_called_apply_, true)) {
    application_.record_batch(batch_);
  }
}

void BatchWorker::append_and_commit(bool is_eager) {
  // After a checkout, `apply` runs only once the append has succeeded.
  if (!is_eager) {
    call_apply();
  }
  enum class Attempt : std::uint8_t { outage, recalled, committed };
  const auto attempt = std::make_shared<Attempt>(Attempt::outage);
  host_.run_transaction(
      [this, attempt](ReceiptStore& store) -> std::size_t {
        auto transaction = store.begin_transaction(TransactionKind::write);
        if (transaction && !writer_->append_claims(**transaction, receipts_)) {
          *attempt = Attempt::recalled;
        } else if (transaction && (*transaction)->commit()) {
          *attempt = Attempt::committed;
          // The store runs one transaction at a time, and the application may read it.
          transaction->reset();
          writer_->handle_commit();
          call_apply();
          for (std::size_t index = 0; index < batch_.size(); ++index) {
            application_.commit_message(*batch_[index], receipts_[index].verdict);
          }
          return batch_.size();
        }
        return 0;
      },
      [this, attempt] {
        if (*attempt == Attempt::committed) {
          finish_batch();
        } else if (*attempt == Attempt::recalled) {
          application_.handle_repeat();
          ++failed_append_count_;
          writer_->handle_failed_append();
          attempt_batch();
        } else {
          handle_outage();
        }
      });
}

void BatchWorker::finish_batch() {
  for (std::size_t index = 0; index < batch_.size(); ++index) {
    batch_[index]->settle_committed(receipts_[index]);
    host_.settle_message(std::move(batch_[index]));
  }
  batch_.clear();
  fold_if_due();
  host_.get_process().post(next_batch_time_ - environment_.get_elapsed(), [this] {
    is_busy_ = false;
    host_.wake_application();
  });
}

void BatchWorker::handle_outage() {
  former_log_ids_.push_back(writer_->get_id());
  writer_.emplace(random_.draw_value<LogId>());
  fold_time_ = environment_.get_elapsed();
  host_.get_process().post(kOutageRetryInterval, [this] { attempt_batch(); });
}

void BatchWorker::fold_if_due() {
  if (is_folding_ || environment_.get_elapsed() < fold_time_) {
    return;
  }
  is_folding_ = true;
  fold_time_ = environment_.get_elapsed() + kFoldInterval;
  host_.run_transaction(
      [this, log_id = writer_->get_id(),
       last_index = writer_->prepare_fold()](ReceiptStore& store) {
        std::erase_if(former_log_ids_,
                      [&](const LogId& id) { return static_cast<bool>(retire_log(store, id)); });
        std::ignore = fold_log(store, log_id, last_index);
        return 0;
      },
      [this] { is_folding_ = false; });
}

}  // namespace pullwire::sim
