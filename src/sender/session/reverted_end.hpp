// Which end of a session was found to run from a snapshot of its memory.
#pragma once

#include <cstdint>

namespace pullwire {

enum class RevertedEnd : std::uint8_t { none, sender, receiver };

}  // namespace pullwire
