// What the operator's calls on a receipt store share in the C ABI.
#pragma once

#include "c_api/conversions.hpp"

namespace pullwire::c_api {

inline ReceiptStore& read_store(pullwire_receipt_store* store) {
  return *dereference(store, "store").store;
}

/// Calls `report(element, callback, context)` for each element of `list(store)`.
template <typename Element, typename Callback>
pullwire_status report_elements(Result<std::vector<Element>> (*list)(ReceiptStore&),
                                void (*report)(const Element&, Callback, void*),
                                pullwire_receipt_store* store, Callback callback, void* context) {
  return call_guarded([&]() -> Status {
    check_not_null(reinterpret_cast<const void*>(callback), "callback");
    const auto elements = list(read_store(store));
    if (!elements) {
      return elements.error();
    }
    for (const Element& element : *elements) {
      report(element, callback, context);
    }
    return {};
  });
}

/// Throws std::invalid_argument unless `mode` is to replay or to discard.
inline PromotionMode read_promotion_mode(pullwire_promotion_mode mode) {
  const auto value = std::bit_cast<unsigned>(mode);
  if (value != PULLWIRE_PROMOTION_REPLAY && value != PULLWIRE_PROMOTION_DISCARD) {
    throw std::invalid_argument("mode is " + std::to_string(value) +
                                "; expected 1 (replay) or 2 (discard)");
  }
  return value == PULLWIRE_PROMOTION_REPLAY ? PromotionMode::replay : PromotionMode::discard;
}

}  // namespace pullwire::c_api
