#include "lab/load/identities.hpp"

#include <fmt/format.h>

#include <charconv>
#include <fstream>

#include "crypto/certificate_authority.hpp"
#include "lab/load/launch.hpp"

namespace pullwire::lab {
namespace {

constexpr std::string_view kGatewayPrefix = "gateway-";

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

std::optional<std::uint32_t> parse_index(std::string_view prefix, std::string_view name) {
  if (!name.starts_with(prefix)) {
    return std::nullopt;
  }
  std::uint32_t index = 0;
  const auto [end, error] = std::from_chars(name.begin() + prefix.size(), name.end(), index);
  return error == std::errc() && end == name.end() ? std::optional(index) : std::nullopt;
}

}  // namespace

std::string get_gateway_name(std::uint32_t gateway) {
  return fmt::format("{}{}", kGatewayPrefix, gateway);
}

std::string get_aggregator_name(std::uint32_t aggregator, bool is_standby) {
  return fmt::format("{}-{}", is_standby ? "standby" : "aggregator", aggregator);
}

std::optional<std::uint32_t> parse_gateway_name(std::string_view name) {
  return parse_index(kGatewayPrefix, name);
}

std::optional<std::uint32_t> parse_aggregator_name(std::string_view name) {
  return parse_index("aggregator-", name);
}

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
