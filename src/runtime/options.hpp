// Checks of the options that senders and receivers have in common.
#pragma once

#include "crypto/tls_context.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire {

inline Status validate_credentials(const Credentials& credentials, EndpointRole role) {
  if (!credentials.context()) {
    return Error{ErrorCode::invalid_argument,
                 "credentials holds no identity; use Credentials::load_files or parse_pem"};
  }
  return credentials.context()->check_role(role);
}

}  // namespace pullwire
