// The names and certificates of a run's processes.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "lab/scenario/scenario.hpp"
#include "pullwire/credentials.hpp"

namespace pullwire::lab {

std::string get_gateway_name(std::uint32_t gateway);
std::string get_aggregator_name(std::uint32_t aggregator, bool is_standby = false);
/// The inverses of the two above, except for standbys.
std::optional<std::uint32_t> parse_aggregator_name(std::string_view name);
std::optional<std::uint32_t> parse_gateway_name(std::string_view name);

/// Writes a new authority's certificate, and a certificate and key for every gateway, aggregator
/// and standby of `scenario`, under `run_directory`.
Status write_credentials(const std::filesystem::path& run_directory, const Scenario& scenario);
/// Returns the files that `write_credentials` wrote for `name`.
CredentialFiles get_credential_files(const std::filesystem::path& run_directory,
                                     const std::string& name);

}  // namespace pullwire::lab
