#include "crypto/credential_reader.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <map>
#include <system_error>

#include "base/standard_descriptors.hpp"
#include "base/unique_descriptor.hpp"
#include "crypto/private_key.hpp"
#include "pullwire/types.hpp"

namespace pullwire {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxPemFileSize = 16_MiB;
// A generation may be deleted between the opening of its directory and that of its files.
constexpr int kMaxAttemptCount = 4;

struct CredentialField {
  std::string_view name;
  fs::path CredentialFiles::*path;
  std::string CredentialPem::*text;
};

constexpr std::array<CredentialField, 4> kFields = {{
    {"certificate", &CredentialFiles::certificate, &CredentialPem::certificate},
    {"private_key", &CredentialFiles::private_key, &CredentialPem::private_key},
    {"authority", &CredentialFiles::authority, &CredentialPem::authority},
    {"revocation_list", &CredentialFiles::revocation_list, &CredentialPem::revocation_list},
}};

/// By the index in kFields.
using OpenFiles = std::array<UniqueDescriptor, kFields.size()>;

class DirectorySnapshot {
 public:
  UniqueDescriptor open_file(fs::path path) {
    // A link may lead into the directory that is replaced, as in a Kubernetes secret. The target
    // of a link to a pipe, as in /dev/fd, is no file.
    std::error_code error;
    while (fs::is_symlink(path, error)) {
      fs::path target = path.parent_path() / fs::read_symlink(path, error);
      if (!fs::exists(target, error)) {
        break;
      }
      path = std::move(target);
    }
    return open_entry(path, O_RDONLY);
  }

 private:
  // NOLINTNEXTLINE(misc-no-recursion): one level for each component of `path`.
  UniqueDescriptor open_entry(const fs::path& path, int flags) {
    const fs::path parent = path.parent_path();
    if (!parent.has_relative_path() || !path.has_filename()) {
      return UniqueDescriptor(raise_descriptor(open(path.c_str(), flags | O_CLOEXEC)));
    }
    UniqueDescriptor& directory = directories_[parent];
    if (!directory) {
      directory = open_entry(parent, O_PATH | O_DIRECTORY);
    }
    return UniqueDescriptor(
        directory
            ? raise_descriptor(openat(directory.get(), path.filename().c_str(), flags | O_CLOEXEC))
            : -1);
  }

  std::map<fs::path, UniqueDescriptor> directories_;
};

Error make_read_error(const CredentialFiles& files, const CredentialField& field) {
  const std::string cause = std::generic_category().message(errno);
  return {ErrorCode::invalid_argument,
          fmt::format("{}: cannot read the {} file: {}", (files.*field.path).string(), field.name,
                      cause)};
}

// Stops at the first failure.
Status open_files(const CredentialFiles& files, OpenFiles& descriptors) {
  DirectorySnapshot snapshot;
  descriptors = {};
  for (std::size_t index = 0; index < kFields.size(); ++index) {
    const CredentialField& field = kFields[index];
    if (field.path == &CredentialFiles::private_key && is_key_uri(files.private_key)) {
      continue;
    }
    if (!(files.*field.path).empty()) {
      descriptors[index] = snapshot.open_file(files.*field.path);
      if (!descriptors[index]) {
        return make_read_error(files, field);
      }
    } else if (field.path != &CredentialFiles::revocation_list) {
      return Error{ErrorCode::invalid_argument, fmt::format("the {} path is empty", field.name)};
    }
  }
  return {};
}

Status read_file(const CredentialFiles& files, const CredentialField& field,
                 const UniqueDescriptor& descriptor, std::string& text) {
  std::array<char, 4096> block{};
  while (text.size() <= kMaxPemFileSize) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor.get(), block.data(), block.size()));
    if (size <= 0) {
      return size == 0 ? Status() : make_read_error(files, field);
    }
    text.append(block.data(), static_cast<std::size_t>(size));
  }
  return Error{
      ErrorCode::invalid_argument,
      fmt::format("{}: larger than {} bytes", (files.*field.path).string(), kMaxPemFileSize)};
}

}  // namespace

Result<CredentialPem> read_credential_files(const CredentialFiles& files) {
  OpenFiles descriptors;
  Status status = open_files(files, descriptors);
  for (int attempt_count = 1; !status && attempt_count < kMaxAttemptCount; ++attempt_count) {
    status = open_files(files, descriptors);
  }
  CredentialPem pem;
  for (std::size_t index = 0; index < kFields.size(); ++index) {
    const CredentialField& field = kFields[index];
    if (!descriptors[index]) {
      continue;
    }
    if (const Status result = read_file(files, field, descriptors[index], pem.*field.text);
        !result) {
      return result.error();
    }
  }
  if (!status) {
    return status.error();
  }
  return pem;
}

}  // namespace pullwire
