// The `--allow` option.
#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

namespace pullwire::tool {

/// Thread-safe. Without patterns it admits every name.
class AllowList {
 public:
  bool admit_name(std::string_view name);
  /// Returns the names that were admitted before, and no longer match.
  std::vector<std::string> set_patterns(std::vector<std::string> patterns);

 private:
  bool matches_name(const std::string& name) const;

  std::mutex mutex_;
  std::vector<std::string> patterns_;
  std::set<std::string> admitted_names_;
};

}  // namespace pullwire::tool
