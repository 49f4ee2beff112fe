// What the C++ and C test pairs share.
#pragma once

#include "pullwire/receiver.hpp"

namespace pullwire {

/// Passes the next message of `receiver` to `settle`.
Status settle_next_message(Receiver& receiver, Duration timeout,
                           const std::function<void(Message&)>& settle);

}  // namespace pullwire
