#include "common/allow_list.hpp"

#include <fnmatch.h>

#include <algorithm>

namespace pullwire::tool {

bool AllowList::admit_name(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const bool is_admitted = matches_name(std::string(name));
  if (is_admitted) {
    admitted_names_.emplace(name);
  }
  return is_admitted;
}

std::vector<std::string> AllowList::set_patterns(std::vector<std::string> patterns) {
  const std::lock_guard lock(mutex_);
  patterns_ = std::move(patterns);
  std::vector<std::string> refused_names;
  std::ranges::copy_if(admitted_names_, std::back_inserter(refused_names),
                       [&](const std::string& name) { return !matches_name(name); });
  for (const std::string& name : refused_names) {
    admitted_names_.erase(name);
  }
  return refused_names;
}

bool AllowList::matches_name(const std::string& name) const {
  return patterns_.empty() || std::ranges::any_of(patterns_, [&](const std::string& pattern) {
           return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
         });
}

}  // namespace pullwire::tool
