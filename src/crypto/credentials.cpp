#include "pullwire/credentials.hpp"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "crypto/tls_context.hpp"
#include "pullwire/types.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxPemFileSize = 16_MiB;

Status read_pem_file(const std::filesystem::path& path, std::string_view field, std::string& text) {
  if (path.empty()) {
    return Error{ErrorCode::invalid_argument, fmt::format("the {} path is empty", field)};
  }
  std::ifstream file(path, std::ios::binary);
  std::array<char, 4096> block{};
  while (file && text.size() <= kMaxPemFileSize) {
    file.read(block.data(), block.size());
    text.append(block.data(), static_cast<std::size_t>(file.gcount()));
  }
  if (text.size() > kMaxPemFileSize) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{}: larger than {} bytes", path.string(), kMaxPemFileSize)};
  }
  if (!file.eof()) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("{}: cannot read the {} file: {}", path.string(), field,
                             std::generic_category().message(errno))};
  }
  return {};
}

}  // namespace

Result<Credentials> Credentials::load_files(const CredentialFiles& files) {
  CredentialPem pem;
  Status status = read_pem_file(files.certificate, "certificate", pem.certificate);
  if (status) {
    status = read_pem_file(files.private_key, "private_key", pem.private_key);
  }
  if (status) {
    status = read_pem_file(files.authority, "authority", pem.authority);
  }
  if (status && !files.revocation_list.empty()) {
    status = read_pem_file(files.revocation_list, "revocation_list", pem.revocation_list);
  }
  return status ? parse_sources(pem, files) : status.error();
}

Result<Credentials> Credentials::parse_pem(const CredentialPem& pem) {
  return parse_sources(pem, {"certificate", "private_key", "authority",
                             pem.revocation_list.empty() ? "" : "revocation_list"});
}

Result<Credentials> Credentials::parse_sources(const CredentialPem& pem,
                                               const CredentialFiles& sources) {
  auto context = TlsContext::create_context(pem, sources);
  if (!context) {
    return context.error();
  }
  Credentials credentials;
  credentials.context_ = std::move(*context);
  return credentials;
}

std::string Credentials::name() const {
  return context_ ? context_->get_name() : std::string();
}

}  // namespace pullwire
