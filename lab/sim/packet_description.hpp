// Reads the frames of simulated packets, which are not encrypted.
#pragma once

#include <span>
#include <string>

#include "lab/link/access_link.hpp"

namespace pullwire::sim {

std::string describe_packet(lab::Direction direction, std::span<const std::byte> datagram);

}  // namespace pullwire::sim
