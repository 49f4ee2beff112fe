// A new directory that is removed with its contents on destruction.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>

#include "runtime/os/system.hpp"

namespace pullwire::lab {

class ScratchDirectory {
 public:
  ScratchDirectory() = default;
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  /// Creates `parent` too if it is missing. Call it once.
  Status create_in(const std::filesystem::path& parent) {
    std::error_code ignored;
    std::filesystem::create_directories(parent, ignored);
    std::string name = parent / "pullwire-lab-XXXXXX";
    if (::mkdtemp(name.data()) == nullptr) {
      return make_errno_error(fmt::format("cannot create a directory in {}", parent.native()));
    }
    path_ = name;
    return {};
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace pullwire::lab
