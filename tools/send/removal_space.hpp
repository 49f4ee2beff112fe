// A safe removal starts with a rename, which may need a block. This keeps some for a full disk.
#pragma once

#include <map>

#include "send/input_queue.hpp"

namespace pullwire::tool {

/// Blocks in unnamed files, which end with the process.
class SpaceReserve {
 public:
  /// Tries to reserve blocks on the file system of `input`, once until the next release.
  void reserve_blocks(const InputFile& input);
  /// Returns once the blocks can be allocated again, and whether there were any.
  bool release_blocks();
  /// As `release_blocks`, without the wait.
  void close_files() { files_.clear(); }

 private:
  /// By device. A descriptor is invalid if its reservation has failed.
  std::map<dev_t, UniqueDescriptor> files_;
};

}  // namespace pullwire::tool
