// The spool of a receiver that has no --directory.
#pragma once

#include "files/file_io.hpp"

namespace pullwire::tool {

/// A temporary directory that, if this process is killed, the next such receiver removes.
class TemporarySpool {
 public:
  /// It takes over the locks of running programs from the killed receivers with the same
  /// `service_key`.
  TemporarySpool(const std::filesystem::path& parent, std::string_view service_key);

  const std::filesystem::path& get_path() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
  UniqueDescriptor lock_;
};

}  // namespace pullwire::tool
