// The receipt store behind ReceiptStore::in_memory.
#pragma once

#include <memory>

#include "base/random.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire {

/// Returns an empty store whose identifier is drawn from `random`.
std::shared_ptr<ReceiptStore> make_memory_receipts(RandomSource& random);

}  // namespace pullwire
