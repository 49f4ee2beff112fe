// Loads bpf/trim.c, and reads the maps of a loaded copy.
#pragma once

#include <span>
#include <vector>

#include "base/address.hpp"
#include "base/unique_descriptor.hpp"
#include "ingress/bpf/rule_state.h"

namespace pullwire::tool {

struct TrimProgramMaps {
  rule_state state{};
  /// The IP address :: matches every address.
  std::vector<Address> destinations;
};

/// Returns the program's ELF file. The build generates the definition.
std::span<const unsigned char> get_trim_object();

UniqueDescriptor load_trim_program(const TrimProgramMaps& maps);
TrimProgramMaps read_trim_program_maps(std::uint32_t program_id);

}  // namespace pullwire::tool
