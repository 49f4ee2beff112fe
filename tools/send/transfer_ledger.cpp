#include "send/transfer_ledger.hpp"

#include "files/reserved_headers.hpp"

namespace pullwire::tool {
namespace {

bool has_file_rejection(const Completion& completion, RejectionCode code) {
  return RejectionCode{completion.rejection_code()} == code &&
         is_file_rejection(code, completion.rejection_reason());
}

/// The last part's outcome is that of the file, since another attempt may have supplied a part that
/// failed. An earlier failure stands if it is a lasting refusal, or the cause of `completion`.
bool is_overridden_by_last_part(const Transfer& transfer, const Completion& completion) {
  return (transfer.outcome != "rejected" ||
          transfer.has_file_rejection(RejectionCode::missing_part)) &&
         !has_file_rejection(completion, RejectionCode::missing_part);
}

void set_outcome(Transfer& transfer, const Completion& completion) {
  const bool is_unknown = has_file_rejection(completion, RejectionCode::unknown_outcome);
  transfer.outcome = to_string(is_unknown ? Outcome::unknown : completion.outcome());
  transfer.rejection_code = completion.rejection_code();
  transfer.reason = completion.cancellation() == Cancellation::expired
                        ? "it has expired"
                        : completion.rejection_reason();
  if (completion.reply() == kDroppedOutputReply) {
    transfer.reason = completion.reply();
  }
}

}  // namespace

bool Transfer::has_file_rejection(RejectionCode code) const {
  return RejectionCode{rejection_code} == code && is_file_rejection(code, reason);
}

void Transfer::set_failure(std::string_view new_outcome, std::string_view new_reason) {
  if (outcome.empty()) {
    outcome = new_outcome;
    reason = new_reason;
  }
}

void TransferLedger::add_part(const std::shared_ptr<Transfer>& transfer, const MessageId& id,
                              std::uint64_t data_size, bool is_last) {
  parts_[id.sequence] = {transfer, id, data_size, is_last};
  if (is_last) {
    transfer->last_part_id = id;
  }
  ++transfer->pending_count;
  transfer->size += data_size;
}

void TransferLedger::close_transfer(Transfer& transfer) {
  transfer.expects_parts = false;
  if (transfer.pending_count == 0) {
    report_transfer(transfer);
  }
}

void TransferLedger::handle_completion(Completion completion) {
  const auto node = parts_.extract(completion.id().sequence);
  const std::optional<PartTag> tag = PartTag::parse_value(completion.tag());
  // Only damage can have hidden a message when the outbox was read.
  const Part part = node ? node.mapped()
                         : Part{.transfer = std::make_shared<Transfer>(
                                    Transfer{.pending_count = 1, .expects_parts = false}),
                                .is_last = tag && tag->is_last()};
  Transfer& transfer = *part.transfer;
  const bool is_delivered = completion.outcome() == Outcome::delivered;
  if (is_delivered) {
    delivered_bytes_ += part.data_size;
    const bool has_existing_copy = completion.reply() == kExistingCopyReply;
    if (!has_existing_copy && completion.reply() != kDroppedOutputReply) {
      transfer.reply += completion.reply();
    }
    if (transfer.state && part.is_last) {
      transfer.state->needs_probe = has_existing_copy || completion.reply_dropped();
      transfer.state->has_dropped_reply = completion.reply_dropped();
    }
  }
  if (part.is_last) {
    transfer.is_last_part_delivered = is_delivered;
  }
  if (transfer.outcome.empty() ? part.is_last || !is_delivered
                               : part.is_last && is_overridden_by_last_part(transfer, completion)) {
    // Only `receive` is known to check that a file is complete before it takes the last part.
    const bool may_be_incomplete = is_delivered && transfer.has_failed() &&
                                   !transfer.has_file_rejection(RejectionCode::missing_part);
    if (may_be_incomplete) {
      transfer.reason = "its last part is delivered, and an earlier one is " + transfer.outcome;
      transfer.outcome = "unknown";
    } else {
      set_outcome(transfer, completion);
    }
  }
  if (part.is_last || (transfer.pending_count == 1 && !transfer.expects_parts)) {
    transfer.deciding_completions.push_back(std::move(completion));
  } else {
    completion.acknowledge();
  }
  finish_part(part);
}

void TransferLedger::acknowledge_finished_transfers() {
  Completion::acknowledge_all(reported_completions_);
  reported_completions_.clear();
}

void TransferLedger::report_pending_files() {
  for (const auto& [sequence, part] : std::exchange(parts_, {})) {
    part.transfer->set_failure("pending", "it stays in the outbox");
    // The next run needs them too.
    part.transfer->deciding_completions.clear();
    finish_part(part);
  }
}

void TransferLedger::finish_part(const Part& part) {
  if (--part.transfer->pending_count == 0 && !part.transfer->expects_parts) {
    report_transfer(*part.transfer);
  }
}

void TransferLedger::report_transfer(Transfer& transfer) {
  transfer.set_failure("unknown", "the outbox lacks the outcome of its last part");
  finish_transfer_(transfer);
  if (transfer.retains_outcome && !transfer.is_adopted) {
    transfer.deciding_completions.clear();
  }
  std::ranges::move(std::exchange(transfer.deciding_completions, {}),
                    std::back_inserter(reported_completions_));
}

}  // namespace pullwire::tool
