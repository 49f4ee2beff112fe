// What the receiving application has declared about itself, and the verdicts that follow from it.
#pragma once

#include "receiver/delivery/delivery.hpp"
#include "wire/frames.hpp"

namespace pullwire {

OutcomeRun make_size_rejection(std::uint64_t sequence, std::uint64_t size,
                               std::uint64_t max_message_size);

struct ApplicationTraits {
  /// Returns the verdict of a cancelled message that the application does not hold.
  /// `may_be_handed_over` is whether any receiver may have handed it over.
  Verdict judge_cancellation(const DeliverySource& source, bool may_be_handed_over) const {
    const bool has_receipt_for_each_effect = is_transactional && !source.had_nontransactional_owner;
    return has_receipt_for_each_effect || !may_be_handed_over ? Verdict::cancelled
                                                              : Verdict::forgotten;
  }
  /// Returns the verdict of a message that the library refuses.
  Verdict select_refusal_verdict(const DeliverySource& source, bool may_be_handed_over) const {
    return judge_cancellation(source, may_be_handed_over) == Verdict::forgotten ? Verdict::forgotten
                                                                                : Verdict::rejected;
  }
  /// Returns the rejection of a complete message that the application must not get, because of its
  /// size or its headers.
  std::optional<OutcomeRun> check_message(std::uint64_t sequence, const Delivery& delivery,
                                          std::uint64_t max_message_size) const;

  /// These two are as in ReceiverOptions.
  bool is_transactional = false;
  std::vector<std::string> known_headers;
  /// The number of a consumer's workers, each of which receives its own connections. At most 64.
  std::uint32_t partition_count = 1;
  /// Stays the same after a restart, and differs between receivers that run at the same time.
  std::string receiver_identity;
};

}  // namespace pullwire
