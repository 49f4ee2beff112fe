#include "receiver/delivery.hpp"

namespace pullwire {

void Delivery::settle(Settlement kind, Verdict new_verdict, std::uint32_t code,
                      std::string_view reason) {
  settlement = kind;
  verdict = new_verdict;
  rejection_code = code;
  rejection_reason = reason.substr(0, kMaxReasonSize);
}

Receipt Delivery::make_receipt(Verdict receipt_verdict, std::uint32_t code,
                               std::string_view reason) const {
  return {
      sender->name,    id.stream_id, stream_index, {id.sequence, id.sequence + 1},
      receipt_verdict, tag,          code,         std::string(reason.substr(0, kMaxReasonSize))};
}

}  // namespace pullwire
