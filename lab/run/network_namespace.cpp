#include "lab/run/network_namespace.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/check.hpp"
#include "lab/run/child_process.hpp"

namespace pullwire::lab {
namespace {

constexpr Duration kCommandTimeout = 60s;
/// The index of the transmit `drop` column among the numbers of a /proc/net/dev line.
constexpr int kTransmitDropColumn = 11;

Status write_kernel_file(const std::string& path, const std::string& text) {
  std::ofstream file(path);
  file << text << std::flush;
  return file ? Status() : make_errno_error(fmt::format("cannot write {}", path));
}

Status enter_user_namespace() {
  const std::vector<std::pair<std::string, std::string>> files = {
      {"setgroups", "deny"},
      {"uid_map", fmt::format("0 {} 1", ::geteuid())},
      {"gid_map", fmt::format("0 {} 1", ::getegid())}};
  if (::unshare(CLONE_NEWUSER) != 0) {
    return make_errno_error("cannot create a user namespace (run as root, or use --direct)");
  }
  for (const auto& [name, text] : files) {
    if (Status status = write_kernel_file("/proc/self/" + name, text); !status) {
      return status;
    }
  }
  return {};
}

Status run_batch(const std::string& program, const std::string& commands) {
  const UniqueDescriptor script(::memfd_create("commands", 0));
  const std::string path = fmt::format("/proc/self/fd/{}", script.get());
  if (Status status = write_kernel_file(path, commands); !status) {
    return status;
  }
  Result<ChildProcess> child = ChildProcess::start_program({}, program, {"-batch", path});
  const Status status =
      child ? child->wait_for_exit(read_clock() + kCommandTimeout) : child.error();
  if (!status) {
    return Error{ErrorCode::network,
                 fmt::format("{} (package iproute2) {}", program, status.error().message)};
  }
  return {};
}

}  // namespace

Result<UniqueDescriptor> enter_new_network_namespace() {
  if (::geteuid() != 0) {
    if (const Status status = enter_user_namespace(); !status) {
      return status.error();
    }
  }
  if (::unshare(CLONE_NEWNET) != 0) {
    return make_errno_error("cannot create a network namespace (--direct needs none)");
  }
  UniqueDescriptor descriptor(::open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC));
  if (descriptor.get() < 0) {
    return make_errno_error("cannot open /proc/self/ns/net");
  }
  return descriptor;
}

Status configure_network_namespace(const NamespaceSettings& settings) {
  for (const auto& [name, value] : settings.sysctls) {
    if (Status status = write_kernel_file("/proc/sys/net/" + name, value); !status) {
      return status;
    }
  }
  if (Status status = run_batch("/sbin/tc", settings.tc_commands); !status) {
    return status;
  }
  return run_batch("/sbin/ip", settings.ip_commands);
}

std::uint64_t count_transmit_drops(const UniqueDescriptor& network_namespace) {
  PW_CHECK(::setns(network_namespace.get(), CLONE_NEWNET) == 0);
  std::ifstream file("/proc/self/net/dev");
  std::uint64_t drop_count = 0;
  for (std::string line; std::getline(file, line);) {
    // The heading lines have no number to read and add 0.
    std::istringstream columns(line.substr(line.find(':') + 1));
    std::uint64_t value = 0;
    for (int column = 0; column <= kTransmitDropColumn; ++column) {
      columns >> value;
    }
    drop_count += value;
  }
  return drop_count;
}

}  // namespace pullwire::lab
