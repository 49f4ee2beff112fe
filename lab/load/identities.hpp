// The certificates of a run's processes.
#pragma once

#include <filesystem>
#include <string>

#include "lab/load/names.hpp"
#include "lab/scenario/scenario.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire::lab {

/// Writes a new authority's certificate, and a certificate and key for every gateway, aggregator
/// and standby of `scenario`, under `run_directory`.
Status write_credentials(const std::filesystem::path& run_directory, const Scenario& scenario);
/// Returns the files that `write_credentials` wrote for `name`.
CredentialFiles get_credential_files(const std::filesystem::path& run_directory,
                                     const std::string& name);

}  // namespace pullwire::lab
