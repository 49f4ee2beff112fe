// The paths of the checkout and of its build. Only build_paths.cpp is compiled with them, so that
// all other test objects are equal in every checkout, and the compiler cache can share them.
#pragma once

#include <string>
#include <string_view>

namespace pullwire {

// Returns the absolute path of `relative_path` in the source tree.
std::string get_source_path(std::string_view relative_path);

// Returns the absolute path of `relative_path` in the build tree.
std::string get_build_path(std::string_view relative_path);

}  // namespace pullwire
