// What the receiving application has declared about itself, and the verdicts that follow from it.
#pragma once

#include "receiver/delivery.hpp"
#include "wire/frames.hpp"

namespace pullwire {

/// The fields are those of ReceiverOptions.
struct ApplicationTraits {
  /// Returns the verdict of a cancelled message that the application does not hold.
  /// `may_be_handed_over` is whether any receiver may have handed it over.
  Verdict judge_cancellation(bool may_be_handed_over) const {
    return is_transactional || !may_be_handed_over ? Verdict::cancelled : Verdict::forgotten;
  }
  /// Returns the rejection of a complete message whose headers the application must not get.
  std::optional<OutcomeRun> check_headers(std::uint64_t sequence, const Delivery& delivery) const;

  bool is_transactional = false;
  std::vector<std::string> known_headers;
};

}  // namespace pullwire
