// An optional second base of a ReceiptTransaction, whose own virtual methods are fixed by the ABI.
#pragma once

#include <cstdint>

#include "pullwire/result.hpp"

namespace pullwire {

class LineageSource {
 public:
  virtual ~LineageSource() = default;
  /// Returns a number that two incarnations share only if the later one has every commit of the
  /// earlier, as after a clean restart; or 0 if that is not known.
  virtual Result<std::uint64_t> read_lineage() = 0;
};

}  // namespace pullwire
