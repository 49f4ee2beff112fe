#include "lab/sim/application_store.hpp"

#include <fmt/core.h>

#include "lab/sim/log_store.hpp"
#include "store/receipts/store_requests.hpp"

namespace pullwire::sim {
namespace {

std::vector<Receipt> extend_receipts(std::span<const Receipt> receipts) {
  const auto is_plain = [](const Receipt& receipt) {
    return receipt.verdict == Verdict::consumed && receipt.reply.empty();
  };
  std::vector<Receipt> extended;
  for (Receipt receipt : receipts) {
    if (!extended.empty() && is_plain(extended.back()) && is_plain(receipt) &&
        extended.back().ownership == receipt.ownership &&
        extended.back().stream_id == receipt.stream_id &&
        extended.back().sequences.end == receipt.sequences.begin) {
      receipt.sequences.begin = extended.back().sequences.begin;
      extended.pop_back();
    }
    extended.push_back(std::move(receipt));
  }
  return extended;
}

/// The effect is a row beside the receipts, so that a backup has both or neither.
Status apply_message(ReceiptTransaction& transaction, const Receipt& receipt) {
  // A move to a new stream keeps the sequence, the tag and the second half of the stream's id, so
  // the second key finds a message that takes effect under two ids. That half has only 32 random
  // bits, which collide between the senders of a large fleet.
  const std::string stream_id = to_string(receipt.stream_id);
  for (const std::string& key :
       {fmt::format("effect {}:{}", stream_id, receipt.sequences.begin),
        fmt::format("effect of tag {} of {} at {}:{}", receipt.tag.value_or(0), receipt.sender_name,
                    stream_id.substr(stream_id.size() / 2), receipt.sequences.begin)}) {
    if (!transaction.write_rows({{key, 1, "applied"}})) {
      return Error{ErrorCode::invalid_argument, "the database already has the " + key};
    }
  }
  return {};
}

}  // namespace

ApplicationStore::ApplicationStore(const SeededSource& random)
    : ApplicationStore(random, std::make_shared<MemoryReceiptStore>(
                                   SeededSource(random).draw_value<UniqueId>(), true, true)) {}

ApplicationStore::ApplicationStore(SeededSource random, std::shared_ptr<MemoryReceiptStore> memory)
    : ObservedStore(std::make_shared<LogStore>(memory)),
      random_(std::move(random)),
      memory_(std::move(memory)) {}

Result<std::unique_ptr<ReceiptTransaction>> ApplicationStore::begin_transaction(
    TransactionKind kind) {
  if (random_.draw_chance(faults_.refusal)) {
    return make_store_error();
  }
  CommitFault fault = CommitFault::none;
  if (kind != TransactionKind::read && random_.draw_chance(faults_.rollback)) {
    fault = CommitFault::rollback;
  } else if (kind != TransactionKind::read && random_.draw_chance(faults_.commit_in_doubt)) {
    fault = CommitFault::lost_reply;
  }
  if (fault != CommitFault::none && !has_failed_commit()) {
    replica_ = take_backup();
  }
  return begin_with_fault(kind, fault);
}

Result<std::vector<ClaimResult>> ApplicationStore::claim_in_log(
    LogWriter& log, std::span<const Receipt> receipts,
    std::unique_ptr<ReceiptTransaction>& transaction) {
  Result<std::vector<ClaimResult>> claims = std::vector(receipts.size(), ClaimResult::granted);
  if (!log.grant_claims(receipts)) {
    claims = log.check_out(*transaction, receipts);
    transaction.reset();
    if (!claims || std::ranges::count(*claims, ClaimResult::granted) != std::ssize(receipts)) {
      return claims;
    }
    auto next = begin_transaction(TransactionKind::write);
    if (!next) {
      return next.error();
    }
    transaction = std::move(*next);
  }
  if (!log.append_claims(*transaction, receipts) || !log.append_replies(*transaction, receipts)) {
    log.handle_failed_append();
    return Error{ErrorCode::superseded, "the append has failed"};
  }
  return claims;
}

Result<ClaimResult> ApplicationStore::commit_transaction(std::span<const Receipt> receipts,
                                                         bool extends_receipts, LogWriter* log) {
  const std::vector<Receipt> claimed =
      extends_receipts ? extend_receipts(receipts) : std::vector(receipts.begin(), receipts.end());
  auto transaction = begin_transaction(TransactionKind::write);
  if (!transaction) {
    return transaction.error();
  }
  const auto claims = log != nullptr ? claim_in_log(*log, claimed, *transaction)
                                     : claim_receipts(**transaction, claimed);
  if (!claims) {
    return claims.error();
  }
  for (const ClaimResult claim : *claims) {
    if (claim != ClaimResult::granted) {
      return claim;
    }
  }
  for (const Receipt& receipt : receipts) {
    if (const Status applied = apply_message(**transaction, receipt); !applied) {
      return applied.error();
    }
  }
  const Status status = (*transaction)->commit();
  transaction->reset();
  if (status && log != nullptr) {
    log->handle_commit();
    std::vector<StoredRow> streams;
    for (const Receipt& receipt : claimed) {
      streams.push_back({make_stream_key(receipt.stream_id)});
    }
    observe_rows(std::move(streams), false);
  }
  return status ? Result(ClaimResult::granted) : status.error();
}

bool ApplicationStore::is_fenced(const ConnectionKey& key, const Ownership& ownership) const {
  const CheckOperation operation{key, ownership};
  return check_ownerships(*memory_, {&operation, 1})->front().is_fenced;
}

void ApplicationStore::promote_replica() {
  if (has_failed_commit()) {
    restore_backup(std::move(replica_));
  }
  restart();
}

void ApplicationStore::restore_backup(RowMap rows) {
  memory_->restore_rows(std::move(rows));
  end_lineage();
  acknowledge_all_rows();
}

}  // namespace pullwire::sim
