// An aggregator of `pullwire cluster`.
#pragma once

#include <filesystem>

#include "common/output.hpp"
#include "process/child_process.hpp"

namespace pullwire::tool {

inline constexpr const char* kClusterGroupName = "ledger";

struct MemberSettings {
  std::string name;
  std::string address;
  std::filesystem::path credentials_directory;
};

/// Forks a process that joins the group and inserts each message into the table "messages", until
/// it gets SIGTERM. Returns once it listens, and throws if it ends before that.
ChildProcess start_member(const MemberSettings& settings, const std::string& database_uri,
                          const Output& output);

}  // namespace pullwire::tool
