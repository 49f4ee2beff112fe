// Keeps one sender name from occupying the receipt store and an I/O thread with attaches.
#pragma once

#include <map>
#include <string>

#include "pullwire/result.hpp"
#include "receiver/sender_limits.hpp"

namespace pullwire {

/// Work is counted in request bytes.
class AttachLimiter {
 public:
  /// Fails while the name's recent attaches have taken too much work.
  Status check_allowance(Instant now, const std::string& sender_name);
  void charge_attach(Instant now, const std::string& sender_name, std::size_t work);
  /// Counts bytes that the name's streams have added to their receipt rows. Each attach may begin
  /// another stream, so `check_allowance` also fails while those are too many.
  void charge_row_growth(Instant now, const std::string& sender_name, std::int64_t bytes);

 private:
  std::map<std::string, DecayingSum> recent_work_;
  std::map<std::string, DecayingSum> recent_growth_;
  Instant cleanup_time_ = Instant::min();
};

}  // namespace pullwire
