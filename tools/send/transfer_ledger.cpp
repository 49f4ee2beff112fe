#include "send/transfer_ledger.hpp"

namespace pullwire::tool {

void Transfer::set_failure(std::string_view new_outcome, std::string_view new_reason) {
  if (!has_failed()) {
    outcome = new_outcome;
    reason = new_reason;
  }
}

void TransferLedger::add_part(const std::shared_ptr<Transfer>& transfer, std::uint64_t sequence,
                              std::uint64_t data_size) {
  parts_[sequence] = {transfer, data_size};
  ++transfer->pending_count;
  transfer->size += data_size;
}

void TransferLedger::close_transfer(Transfer& transfer) {
  transfer.expects_parts = false;
  if (transfer.pending_count == 0) {
    finish_transfer_(transfer);
  }
}

void TransferLedger::handle_completion(const Completion& completion) {
  const auto node = parts_.extract(completion.id().sequence);
  // Only damage can have hidden a message when the outbox was read.
  const Part part =
      node ? node.mapped()
           : Part{std::make_shared<Transfer>(Transfer{.pending_count = 1, .expects_parts = false})};
  Transfer& transfer = *part.transfer;
  if (completion.outcome() == Outcome::delivered) {
    delivered_bytes_ += part.data_size;
    transfer.reply += completion.reply();
  } else if (!transfer.has_failed()) {
    transfer.rejection_code = completion.rejection_code();
    const bool is_unknown =
        RejectionCode{transfer.rejection_code} == RejectionCode::unknown_outcome;
    transfer.set_failure(to_string(is_unknown ? Outcome::unknown : completion.outcome()),
                         completion.cancellation() == Cancellation::expired
                             ? "it has expired"
                             : completion.rejection_reason());
  }
  finish_part(part);
}

void TransferLedger::report_pending_files() {
  for (const auto& [sequence, part] : std::exchange(parts_, {})) {
    part.transfer->set_failure("pending", "it stays in the outbox");
    finish_part(part);
  }
}

void TransferLedger::finish_part(const Part& part) {
  if (--part.transfer->pending_count == 0 && !part.transfer->expects_parts) {
    finish_transfer_(*part.transfer);
  }
}

}  // namespace pullwire::tool
