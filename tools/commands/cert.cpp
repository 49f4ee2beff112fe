// `pullwire cert ca`, `request`, `issue` and `revoke`. No command overwrites or deletes a key.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <cctype>
#include <map>

#include "commands/commands.hpp"
#include "common/endpoint_settings.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"
#include "crypto/certificate_authority.hpp"
#include "crypto/openssl_support.hpp"
#include "crypto/peer_name.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityKeyName = "authority_key.pem";
// No endpoint's name starts with a dot.
constexpr const char* kIssuedNamesDirectory = ".issued";
constexpr const char* kUnrecordedMark = "# An earlier certificate is not recorded.\n";
constexpr mode_t kPublicMode = 0644;
constexpr mode_t kPrivateMode = 0600;

void check_absent(std::initializer_list<fs::path> paths, std::string_view content) {
  for (const fs::path& path : paths) {
    if (exists(symlink_status(path))) {
      throw std::runtime_error(
          fmt::format("{} exists and is left as it is; pass another --directory for a new {}",
                      path.native(), content));
    }
  }
}

class CertCommand : public Command {
 protected:
  explicit CertCommand(std::uint32_t day_count) : day_count_(day_count) {
    options.add_path("directory", directory_, "The authority's directory (default: pki)");
    options.add_value("days", "COUNT", day_count_, parse_count,
                      fmt::format("Days of validity (default {})", day_count));
  }

  Validity get_validity() const {
    constexpr std::uint32_t kMaxDayCount = 36'500;
    if (day_count_ == 0 || day_count_ > kMaxDayCount) {
      throw UsageError(fmt::format("--days is {}; expected 1 to {}", day_count_, kMaxDayCount));
    }
    return {std::chrono::days(day_count_)};
  }

  CertificateAuthority load_authority() const {
    if (!exists(directory_ / kAuthorityKeyName)) {
      throw UsageError(fmt::format("{} does not exist: run `pullwire cert ca`, or pass --directory",
                                   (directory_ / kAuthorityKeyName).native()));
    }
    return get_value(
        CertificateAuthority::parse_pem(read_text_file(directory_ / kCredentialNames.authority),
                                        read_text_file(directory_ / kAuthorityKeyName)));
  }

  /// Waits for other commands that use the directory, and excludes them while the result is open.
  UniqueDescriptor lock_directory() const {
    UniqueDescriptor directory = open_file(AT_FDCWD, directory_, O_DIRECTORY);
    check_call(flock(directory.get(), LOCK_EX), "lock", directory_.native());
    return directory;
  }

  /// Returns the certificates that were issued for `name`. Earlier releases left the record empty.
  std::string read_record(const std::string& name) const {
    const fs::path record = directory_ / kIssuedNamesDirectory / name;
    const fs::path certificate = directory_ / name / kCredentialNames.certificate;
    if (exists(record) && !fs::is_empty(record)) {
      return read_text_file(record);
    }
    return exists(certificate) ? read_text_file(certificate)
           : exists(record)    ? kUnrecordedMark
                               : "";
  }

  std::string read_revocation_list() const {
    const fs::path path = directory_ / kCredentialNames.revocation_list;
    return exists(path) ? read_text_file(path) : "";
  }

  fs::path directory_ = "pki";

 private:
  std::uint32_t day_count_;
};

class CaCommand final : public CertCommand {
 public:
  CaCommand() : CertCommand(3650) {
    options.add_value("name", "NAME", name_, parse_name, "The authority's name");
  }

  int run(const Output& output) override {
    const fs::path key_path = directory_ / kAuthorityKeyName;
    const fs::path certificate_path = directory_ / kCredentialNames.authority;
    check_absent({key_path, certificate_path}, "authority");
    const auto authority = get_value(CertificateAuthority::generate_root(name_, get_validity()));
    const UniqueDescriptor directory = open_or_create_directory(directory_);
    write_new_file(key_path, authority.get_private_key(), kPrivateMode);
    write_new_file(certificate_path, authority.get_certificate(), kPublicMode);
    sync_file(directory);
    output.print_result(
        {{"certificate", certificate_path.native()}, {"private_key", key_path.native()}},
        fmt::format("created {}; keep {} off the gateways and aggregators",
                    certificate_path.native(), key_path.native()));
    return 0;
  }

 private:
  std::string name_ = "pullwire-ca";
};

/// Without a value, a certificate has both roles.
using RoleLimit = std::optional<EndpointRole>;

RoleLimit parse_role(const std::string& text) {
  for (const EndpointRole role : {EndpointRole::sender, EndpointRole::receiver}) {
    if (text == to_string(role)) {
      return role;
    }
  }
  if (text != "both") {
    throw UsageError(fmt::format("'{}' is no role; expected sender, receiver or both", text));
  }
  return std::nullopt;
}

/// Returns the role of the latest endpoint certificate in `record`, if it has one.
RoleLimit read_role(const std::string& record, const std::string& name) {
  if (record.find("BEGIN CERTIFICATE") == std::string::npos) {
    return std::nullopt;
  }
  auto chain = get_value(parse_certificates(record, name));
  std::erase_if(chain,
                [](const auto& certificate) { return X509_check_ca(certificate.get()) != 0; });
  const bool is_sender = !chain.empty() && has_role(chain.back().get(), EndpointRole::sender);
  if (chain.empty() || is_sender == has_role(chain.back().get(), EndpointRole::receiver)) {
    return std::nullopt;
  }
  return is_sender ? EndpointRole::sender : EndpointRole::receiver;
}

std::string fold_case(std::string name) {
  std::ranges::transform(name, name.begin(), [](unsigned char character) {
    return static_cast<char>(std::tolower(character));
  });
  return name;
}

class IssueCommand final : public CertCommand {
 public:
  IssueCommand() : CertCommand(365) {
    options.add_list("names", "NAME", names_, parse_name, "DNS names of senders or receivers")
        .is_positional = true;
    options.add_value("role", "ROLE", role_, parse_role,
                      "sender, receiver or both (default: as before a renewal, otherwise both)");
    options.add_flag("renew", is_renewal_, "Move existing credentials to NAME~1, NAME~2, ...");
    options.add_path("request", request_path_, "Sign this certificate request; generate no key");
  }

  int run(const Output& output) override {
    if (names_.empty()) {
      throw UsageError("name at least one endpoint, such as gw1.example");
    }
    if (!request_path_.empty() && names_.size() != 1) {
      throw UsageError(fmt::format("--request needs one name, but has {}", names_.size()));
    }
    const CertificateAuthority authority = load_authority();
    const UniqueDescriptor lock = lock_directory();
    for (const std::string& name : names_) {
      const auto status = symlink_status(directory_ / name);
      if (exists(status) && !(is_renewal_ && is_directory(status))) {
        throw std::runtime_error(
            fmt::format("{} exists and nothing was issued; --renew moves a directory aside",
                        (directory_ / name).native()));
      }
    }
    record_names();
    bool has_unlimited_certificate = false;
    for (const std::string& name : names_) {
      const fs::path previous = directory_ / name / kCredentialNames.certificate;
      const RoleLimit role =
          role_ ? *role_
                : read_role(exists(previous) ? read_text_file(previous) : read_record(name), name);
      has_unlimited_certificate |= !role_ && !role;
      issue_credentials(authority, name, role, output);
    }
    if (has_unlimited_certificate) {
      output.print_diagnostic(LogLevel::warning,
                              "without --role sender or --role receiver, a certificate can act as "
                              "both under its name");
    }
    return 0;
  }

 private:
  /// A sender matches a receiver's name without regard to case, so two such names are one identity.
  /// The record of a name outlives its directory, which is usually moved to its host.
  void record_names() const {
    const fs::path records = directory_ / kIssuedNamesDirectory;
    open_or_create_directory(records);
    std::multimap<std::string, std::string> spellings;
    for (const fs::path& directory : {directory_, records}) {
      for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
        const std::string file_name = entry.path().filename();
        const std::string name = file_name.substr(0, file_name.find('~'));
        spellings.emplace(fold_case(name), name);
      }
    }
    for (const std::string& name : names_) {
      const auto [begin, end] = spellings.equal_range(fold_case(name));
      if (begin != end &&
          std::none_of(begin, end, [&](const auto& entry) { return entry.second == name; })) {
        throw std::runtime_error(
            fmt::format("{} differs only in case from {}, and could pose as it; nothing was issued",
                        name, begin->second));
      }
      spellings.emplace(fold_case(name), name);
    }
    for (const std::string& name : names_) {
      record_certificate(name, "\n");
    }
  }

  /// Lets `cert revoke` find each certificate of a name, wherever its directory has been moved.
  void record_certificate(const std::string& name, const std::string& certificate) const {
    const fs::path records = directory_ / kIssuedNamesDirectory;
    const TemporaryDirectory staging(directory_);
    write_new_file(staging.get_path() / name, read_record(name) + certificate, kPublicMode);
    rename(staging.get_path() / name, records / name);
    sync_file(open_file(AT_FDCWD, records, O_DIRECTORY));
  }

  /// The directory appears complete or not at all.
  void issue_credentials(const CertificateAuthority& authority, const std::string& name,
                         RoleLimit role, const Output& output) const {
    const CredentialPem pem =
        get_value(request_path_.empty() ? authority.issue_leaf(name, get_validity(), role)
                                        : authority.sign_request(read_text_file(request_path_),
                                                                 name, get_validity(), role));
    record_certificate(name, pem.certificate);
    const TemporaryDirectory staging(directory_);
    const fs::path staged = staging.get_path() / name;
    const UniqueDescriptor staged_directory = open_or_create_directory(staged);
    if (!pem.private_key.empty()) {
      write_new_file(staged / kCredentialNames.private_key, pem.private_key, kPrivateMode);
    }
    write_new_file(staged / kCredentialNames.certificate, pem.certificate, kPublicMode);
    write_new_file(staged / kCredentialNames.authority, pem.authority, kPublicMode);
    if (const std::string list = read_revocation_list(); !list.empty()) {
      write_new_file(staged / kCredentialNames.revocation_list, list, kPublicMode);
    }
    sync_file(staged_directory);

    const fs::path destination = directory_ / name;
    fs::path previous;
    if (is_renewal_ && exists(destination)) {
      for (int index = 1; previous.empty() || exists(previous); ++index) {
        previous = directory_ / fmt::format("{}~{}", name, index);
      }
      rename(destination, previous);
    }
    // A rename never replaces a directory that has entries.
    rename(staged, destination);
    sync_file(open_file(AT_FDCWD, directory_, O_DIRECTORY));
    output.print_result(
        {{"name", name}, {"credentials", destination.native()}, {"previous", previous.native()}},
        fmt::format("issued {}{}", destination.native(),
                    previous.empty() ? "" : "; the previous files are in " + previous.native()));
  }

  std::vector<std::string> names_;
  std::optional<RoleLimit> role_;
  fs::path request_path_;
  bool is_renewal_ = false;
};

class RequestCommand final : public Command {
 public:
  RequestCommand() {
    options.add_value("name", "NAME", name_, parse_name, "This host's DNS name").is_positional =
        true;
    options.add_path("directory", directory_, "The new credentials directory (default: NAME)");
  }

  int run(const Output& output) override {
    if (name_.empty()) {
      throw UsageError("name this endpoint, such as gw1.example");
    }
    const fs::path destination = directory_.empty() ? fs::path(name_) : directory_;
    const fs::path key_path = destination / kCredentialNames.private_key;
    const fs::path request_path = destination / "request.pem";
    check_absent({key_path, request_path}, "key");
    const CertificateRequest generated = get_value(generate_request(name_));
    const UniqueDescriptor directory = open_or_create_directory(destination);
    write_new_file(key_path, generated.private_key, kPrivateMode);
    write_new_file(request_path, generated.request, kPublicMode);
    sync_file(directory);
    output.print_result(
        {{"request", request_path.native()}, {"private_key", key_path.native()}},
        fmt::format("created {}; sign it with `pullwire cert issue {} --role ROLE --request FILE`",
                    request_path.native(), name_));
    return 0;
  }

 private:
  std::string name_;
  fs::path directory_;
};

class RevokeCommand final : public CertCommand {
 public:
  RevokeCommand() : CertCommand(3650) {
    options
        .add_list("certificates", "NAME|FILE", targets_, std::identity(),
                  "Issued names (all their certificates) or PEM files; none signs the list again")
        .is_positional = true;
  }

  int run(const Output& output) override {
    const CertificateAuthority authority = load_authority();
    const UniqueDescriptor lock = lock_directory();
    std::vector<std::string> certificates;
    for (const std::string& target : targets_) {
      const std::vector<std::string> found = find_certificates(target, authority);
      certificates.insert(certificates.end(), found.begin(), found.end());
    }
    const TemporaryDirectory staging(directory_);
    const fs::path staged = staging.get_path() / kCredentialNames.revocation_list;
    const fs::path path = directory_ / kCredentialNames.revocation_list;
    write_new_file(staged,
                   get_value(authority.issue_revocation_list(certificates, read_revocation_list(),
                                                             get_validity())),
                   kPublicMode);
    rename(staged, path);
    sync_file(open_file(AT_FDCWD, directory_, O_DIRECTORY));
    output.print_result(
        {{"revocation_list", path.native()}, {"revoked", targets_}},
        fmt::format("wrote {}; copy it into each endpoint's credentials directory and reload",
                    path.native()));
    if (!incomplete_names_.empty()) {
      throw std::runtime_error(
          fmt::format("an earlier release issued a certificate for {} that has left {}; unless the "
                      "list has it already, revoke it by its PEM file",
                      fmt::join(incomplete_names_, ", "), directory_.native()));
    }
    return 0;
  }

 private:
  /// A name stands for all of its certificates: an open session keeps the one that it began with.
  std::vector<std::string> find_certificates(const std::string& target,
                                             const CertificateAuthority& authority) {
    // Completion in a shell appends a slash to a directory's name.
    std::string name = target.substr(0, target.find_last_not_of('/') + 1);
    if (std::error_code error; equivalent(fs::path(name).parent_path(), directory_, error) &&
                               fs::is_directory(name, error)) {
      name = fs::path(name).filename();
    }
    std::string pem = validate_peer_name(name) ? read_record(name) : "";
    if (pem.starts_with(kUnrecordedMark)) {
      incomplete_names_.push_back(name);
    }
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_)) {
      const fs::path path = entry.path() / kCredentialNames.certificate;
      if (entry.path().filename().native().starts_with(name + "~") && exists(path)) {
        pem += read_text_file(path);
      }
    }
    const Certificates parsed = get_value(parse_certificates(
        authority.get_certificate() + "\n" + pem, "the certificates of " + name));
    std::vector<std::string> certificates;
    for (const auto& certificate : parsed) {
      // The directory may have belonged to another authority before.
      if (X509_check_ca(certificate.get()) == 0 &&
          is_issued_by(certificate.get(), parsed.front().get())) {
        certificates.push_back(
            write_pem([&](BIO* stream) { return PEM_write_bio_X509(stream, certificate.get()); }));
      }
    }
    const fs::path issued = directory_ / name / kCredentialNames.certificate;
    if (exists(issued) || (certificates.empty() && fs::is_regular_file(target))) {
      certificates.push_back(read_text_file(exists(issued) ? issued : fs::path(target)));
    }
    if (certificates.empty()) {
      throw UsageError(fmt::format("neither {} nor {} is a file", issued.native(), target));
    }
    return certificates;
  }

  std::vector<std::string> targets_;
  std::vector<std::string> incomplete_names_;
};

}  // namespace

std::unique_ptr<Command> create_cert_ca_command() {
  return std::make_unique<CaCommand>();
}

std::unique_ptr<Command> create_cert_request_command() {
  return std::make_unique<RequestCommand>();
}

std::unique_ptr<Command> create_cert_issue_command() {
  return std::make_unique<IssueCommand>();
}

std::unique_ptr<Command> create_cert_revoke_command() {
  return std::make_unique<RevokeCommand>();
}

}  // namespace pullwire::tool
