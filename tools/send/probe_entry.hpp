// Lets the receiver tell whether a source is its own copy, seen through some mount.
#pragma once

#include "send/input_queue.hpp"

namespace pullwire::tool {

/// An empty staging directory beside a source, locked until the destructor deletes it.
/// See kProbeHeader.
class ProbeEntry {
 public:
  /// Throws std::system_error.
  explicit ProbeEntry(const InputFile& input);
  ProbeEntry(const ProbeEntry&) = delete;
  ProbeEntry& operator=(const ProbeEntry&) = delete;
  ~ProbeEntry();

  const std::string& get_name() const { return name_; }
  /// If false, another process has deleted it, and the receiver may have missed it.
  bool is_present() const;

 private:
  UniqueDescriptor directory_;
  std::string name_;
  UniqueDescriptor lock_;
};

/// Whether the entry `name` of `directory` belongs to a ProbeEntry of some process.
bool is_probe_in_use(const UniqueDescriptor& directory, const std::string& name);

}  // namespace pullwire::tool
