#include "lab/load/identities.hpp"

#include <fmt/format.h>

#include <fstream>

#include "crypto/certificate_authority.hpp"
#include "lab/load/launch.hpp"

namespace pullwire::lab {
namespace {

std::filesystem::path get_credential_directory(const std::filesystem::path& run_directory) {
  return run_directory / "credentials";
}

Status write_text(const std::filesystem::path& path, const std::string& text) {
  if (!(std::ofstream(path) << text << std::flush)) {
    return Error{ErrorCode::storage, fmt::format("cannot write {}", path.string())};
  }
  return {};
}

Status write_leaf(const CertificateAuthority& authority, const CredentialFiles& files,
                  const std::string& name) {
  const auto pem = authority.issue_leaf(name);
  if (!pem) {
    return pem.error();
  }
  const Status status = write_text(files.certificate, pem->certificate);
  return status ? write_text(files.private_key, pem->private_key) : status;
}

}  // namespace

Status write_credentials(const std::filesystem::path& run_directory, const Scenario& scenario) {
  std::vector<std::string> names;
  for (std::uint32_t aggregator = 0; aggregator < scenario.aggregators.count; ++aggregator) {
    names.push_back(get_aggregator_name(aggregator, false));
    names.push_back(get_aggregator_name(aggregator, true));
  }
  for (std::uint32_t gateway = 0; gateway < scenario.gateways.size(); ++gateway) {
    names.push_back(get_gateway_name(gateway));
  }
  const auto authority = CertificateAuthority::generate_root("pullwire-lab");
  if (!authority) {
    return authority.error();
  }
  Status status = create_directory_tree(get_credential_directory(run_directory));
  if (status) {
    status = write_text(get_credential_files(run_directory, names.front()).authority,
                        authority->get_certificate());
  }
  for (auto name = names.begin(); status && name != names.end(); ++name) {
    status = write_leaf(*authority, get_credential_files(run_directory, *name), *name);
  }
  return status;
}

CredentialFiles get_credential_files(const std::filesystem::path& run_directory,
                                     const std::string& name) {
  const std::filesystem::path directory = get_credential_directory(run_directory);
  return {.certificate = directory / (name + ".crt"),
          .private_key = directory / (name + ".key"),
          .authority = directory / "authority.crt"};
}

}  // namespace pullwire::lab
