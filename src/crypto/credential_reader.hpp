// Reads the files of one generation of credentials.
#pragma once

#include "pullwire/credentials.hpp"

namespace pullwire {

/// Resolves each directory on the way to the files once. The files are therefore of one generation
/// while a directory, or a symbolic link to one, is being replaced.
Result<CredentialPem> read_credential_files(const CredentialFiles& files);

}  // namespace pullwire
