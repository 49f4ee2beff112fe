#include "receiver/delivery/delivery.hpp"

#include "budget/memory_ledger.hpp"

namespace pullwire {

void Delivery::settle(Settlement kind, Verdict new_verdict, std::uint32_t code,
                      std::string_view reason) {
  settlement = kind;
  verdict = new_verdict;
  rejection_code = code;
  rejection_reason = reason.substr(0, kMaxReasonSize);
}

bool Delivery::has_pending_cancellation() const {
  if (id.sequence >= source->cancelled_end) {
    return false;
  }
  const std::scoped_lock lock(source->cancelled_ids_mutex);
  return source->cancelled_ids.contains(id);
}

Receipt Delivery::make_receipt(Verdict receipt_verdict, std::uint32_t code,
                               std::string_view reason) {
  is_in_doubt = true;
  return {.sender_name = source->key.sender_name,
          .outbox_name = source->key.outbox_name,
          .connection_name = source->key.connection_name,
          .ownership = source->ownership,
          .stream_id = id.stream_id,
          .first_sequence = first_sequence,
          .min_watermark = min_watermark,
          .completed_sequence = completed_sequence,
          .sequences = {id.sequence, id.sequence + 1},
          .verdict = receipt_verdict,
          .tag = tag,
          .rejection_code = code,
          .rejection_reason = std::string(reason.substr(0, kMaxReasonSize)),
          .fingerprint = {id.sequence, fingerprint.value, fingerprint.previous_value}};
}

bool Delivery::settle_committed(const Receipt& receipt) {
  if (receipt.sender_name != source->key.sender_name || receipt.stream_id != id.stream_id ||
      receipt.sequences != SequenceRange{id.sequence, id.sequence + 1} ||
      receipt.reply.size() > kMaxReplySize ||
      (receipt.verdict != Verdict::consumed && receipt.verdict != Verdict::rejected)) {
    return false;
  }
  reply = receipt.verdict == Verdict::consumed ? std::string_view(receipt.reply) : "";
  settle(Settlement::committed, receipt.verdict, receipt.rejection_code, receipt.rejection_reason);
  return true;
}

std::uint64_t Delivery::get_charge() const {
  return get_memory_charge(payload.get_bytes().size());
}

}  // namespace pullwire
