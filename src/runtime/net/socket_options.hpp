// Sets socket options, with errors that name them.
#pragma once

#include <sys/socket.h>

#include "runtime/os/system.hpp"

namespace pullwire {

struct SocketOption {
  const char* name = "";
  int level = 0;
  int number = 0;
  int value = 0;
  bool is_needed = true;
};

/// Sets each of `options` that is needed, until one fails.
inline Status set_socket_options(int descriptor, std::initializer_list<SocketOption> options) {
  for (const auto& [name, level, number, value, is_needed] : options) {
    if (is_needed && setsockopt(descriptor, level, number, &value, sizeof value) != 0) {
      return make_errno_error(std::string("setsockopt ") + name);
    }
  }
  return {};
}

}  // namespace pullwire
