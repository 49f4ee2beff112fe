#include "tests/support/build_paths.hpp"

namespace pullwire {

std::string get_source_path(std::string_view relative_path) {
  return std::string(PULLWIRE_SOURCE_DIR "/").append(relative_path);
}

std::string get_build_path(std::string_view relative_path) {
  return std::string(PULLWIRE_BINARY_DIR "/").append(relative_path);
}

}  // namespace pullwire
