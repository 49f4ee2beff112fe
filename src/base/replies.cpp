// The limit on a reply.
#include <fmt/core.h>

#include "pullwire/types.hpp"

namespace pullwire {

Status validate_reply(std::string_view reply) {
  if (reply.size() > kMaxReplySize) {
    return Error{ErrorCode::invalid_argument, fmt::format("reply has {} bytes; expected at most {}",
                                                          reply.size(), kMaxReplySize)};
  }
  return {};
}

}  // namespace pullwire
