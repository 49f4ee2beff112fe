#include "receive/partial_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "common/errors.hpp"
#include "crypto/peer_name.hpp"
#include "files/file_identity.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kPartialDirectory = ".partial";
constexpr const char* kCopyPrefix = ".pullwire-";
/// Follows a partial file's name in that of the file which has the name of its destination.
constexpr const char* kCopyRecordSuffix = ".copy";

bool is_expired(const FileVersion& version, Duration age) {
  return std::chrono::system_clock::now().time_since_epoch() - Duration(version.modification_time) >
         age;
}

/// Deletes the copy of `partial_name` and its record, unless one was written within `min_age`.
void remove_copy(const UniqueDescriptor& root, const std::string& sender_name,
                 const std::string& partial_name, std::optional<Duration> min_age) {
  const auto is_in_use = [&](const std::optional<FileVersion>& version) {
    return version && min_age && !is_expired(*version, *min_age);
  };
  const auto record_path =
      std::filesystem::path(kPartialDirectory) / sender_name / (partial_name + kCopyRecordSuffix);
  const UniqueDescriptor record(openat(root.get(), record_path.c_str(), O_NOFOLLOW | O_CLOEXEC));
  std::array<char, PATH_MAX> name{};
  if (!record || is_in_use(FileVersion::read_version(root.get(), record_path)) ||
      read(record.get(), name.data(), name.size() - 1) < 0) {
    return;
  }
  try {
    const UniqueDescriptor directory =
        open_descendant(open_file(root.get(), sender_name, O_DIRECTORY | O_NOFOLLOW),
                        std::filesystem::path(name.data()).parent_path());
    const std::string copy_name = kCopyPrefix + partial_name;
    if (is_in_use(FileVersion::read_version(directory.get(), copy_name))) {
      return;
    }
    check_call(unlinkat(directory.get(), copy_name.c_str(), 0), "unlink");
  } catch (const std::system_error& error) {
    if (error.code().value() != ENOENT) {
      // The record stays for the next expiry.
      return;
    }
  }
  unlinkat(root.get(), record_path.c_str(), 0);
}

/// A failure only delays the expiry.
void restore_write_time(const UniqueDescriptor& file, const struct stat& status) {
  const std::array times = {status.st_atim, status.st_mtim};
  futimens(file.get(), times.data());
}

IncomingPart wrap_raw_message(const Message& message) {
  // The padding makes name order equal send order within a stream.
  const std::string name =
      fmt::format("{}-{:012}", to_string(message.id().stream_id), message.id().sequence);
  DigestBuilder digest;
  digest.add_bytes(message.payload());
  return {
      {.is_last = true, .digest = digest.finish_digest(), .name = name, .data = message.payload()},
      name};
}

/// `identity` is the transfer identifier and the name, or the tag of a raw file.
FileKeys make_file_keys(const Message& message, std::string_view identity, const Digest& digest) {
  return {hash_fields({message.sender_name(), identity}),
          to_string(hash_fields({identity, view_bytes(digest)})) + "-0"};
}

}  // namespace

IncomingPart read_incoming_part(const Message& message) {
  const std::optional<FilePart> header = parse_tagged_part(message.payload(), message.tag());
  IncomingPart part =
      header ? IncomingPart{*header, to_string(header->transfer_id)} : wrap_raw_message(message);
  part.message_id = fmt::format("{}-{}", to_string(message.id().stream_id), message.id().sequence);
  part.file_id = part.message_id;
  const std::vector<Header> headers = message.headers();
  part.source = parse_source_header(headers);
  part.keeps_existing = std::ranges::count(headers, kKeepExistingHeader, &Header::name) > 0;
  part.has_repeat_header = std::ranges::count(headers, kRepeatHeader, &Header::name) > 0;
  if (const auto probe = std::ranges::find(headers, kProbeHeader, &Header::name);
      probe != headers.end() && part.is_abort) {
    part.probe_name = std::filesystem::path(probe->value).filename();
    check_file_name(part.probe_name);
  }
  part.is_retry = message.delivery_count() > 1;
  const bool is_from_send = PartTag::parse_value(message.tag()).has_value();
  if (header || is_from_send) {
    const FileKeys keys = make_file_keys(
        message, header ? part.partial_name + part.name : std::to_string(message.tag()),
        part.digest);
    part.history_key = keys.history_key;
    if (is_from_send) {
      part.file_id = keys.file_id;
    }
  }
  if (is_from_send && part.is_last && part.source && part.source->legacy_id) {
    const UniqueId& id = *part.source->legacy_id;
    const PartTag raw_tag =
        PartTag::from_part({.transfer_id = id, .is_last = true, .digest = part.digest});
    part.legacy_keys = make_file_keys(
        message, header ? to_string(id) + part.name : std::to_string(raw_tag.get_value()),
        part.digest);
  }
  return part;
}

PartialFiles::PartialFiles(const UniqueDescriptor& root, const std::string& sender_name)
    : root_(root), sender_name_(sender_name) {
  // The handshake enforces this. A valid name has no "/" and does not start with ".".
  PW_CHECK(static_cast<bool>(validate_peer_name(sender_name)));
  directory_ = create_subdirectory(create_subdirectory(root, kPartialDirectory), sender_name);
}

UniqueDescriptor PartialFiles::write_part(const IncomingPart& part) const {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW;
  UniqueDescriptor file = open_if_exists(directory_.get(), part.partial_name, kFlags);
  if (file && read_status(file).st_nlink > 1) {
    // A crash inside `rename_without_replacing` has left a link to the published file.
    check_call(unlinkat(directory_.get(), part.partial_name.c_str(), 0), "unlink");
    file = {};
  }
  if (!file && part.offset == 0) {
    file = open_file(directory_.get(), part.partial_name, kFlags | O_CREAT);
  }
  if (!file) {
    return {};
  }
  const struct stat status = read_status(file);
  const auto size = static_cast<std::uint64_t>(status.st_size);
  if (size < part.offset) {
    return {};
  }
  // The modification time is that of the last new data. Even a write that fails changes it.
  try {
    write_at(file, part.offset, part.data);
  } catch (const std::system_error&) {
    restore_write_time(file, status);
    throw;
  }
  if (part.is_retry && size >= part.get_end()) {
    restore_write_time(file, status);
  }
  if (part.is_last && size > part.get_end()) {
    check_call(ftruncate(file.get(), static_cast<off_t>(part.get_end())), "truncate");
  }
  return file;
}

UniqueDescriptor PartialFiles::open_for_reading(const IncomingPart& part) const {
  return open_file(directory_.get(), part.partial_name, O_RDONLY | O_NOFOLLOW);
}

void PartialFiles::renew_file(const IncomingPart& part) const {
  utimensat(directory_.get(), part.partial_name.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
}

std::string PartialFiles::record_copy(const IncomingPart& part) const {
  try {
    const UniqueDescriptor record = open_file(
        directory_.get(), part.partial_name + kCopyRecordSuffix, O_WRONLY | O_CREAT | O_NOFOLLOW);
    // The NUL ends the name, so that an existing record needs no truncation.
    write_at(record, 0, std::as_bytes(std::span(part.name.c_str(), part.name.size() + 1)));
    sync_file(record);
    sync_file(directory_);
  } catch (const std::system_error& error) {
    // Only the copy can free the space that the record needs.
    if (error.code().value() != ENOSPC && error.code().value() != EDQUOT) {
      throw;
    }
  }
  return kCopyPrefix + part.partial_name;
}

std::string PartialFiles::find_file(std::uint64_t tag) const {
  for (const std::string& name : list_entry_names(directory_)) {
    const std::optional<UniqueId> id = parse_transfer_id(name);
    if (id && PartTag::from_part({.transfer_id = *id, .is_abort = true}).get_value() == tag) {
      return name;
    }
  }
  return {};
}

void PartialFiles::remove_file(const IncomingPart& part) const {
  remove_copy(root_, sender_name_, part.partial_name, std::nullopt);
  unlinkat(directory_.get(), part.partial_name.c_str(), 0);
}

void PartialFiles::sync_directories() const {
  for (const char* path : {".", "..", "../.."}) {
    sync_file(open_file(directory_.get(), path, O_DIRECTORY));
  }
}

bool is_spool_full(const std::filesystem::path& root) {
  std::error_code error;
  return space(root / kPartialDirectory, error).available < 1_MiB;
}

void remove_partial_file(const std::filesystem::path& root, const std::string& sender_name,
                         const std::string& partial_name) {
  unlink((root / kPartialDirectory / sender_name / partial_name).c_str());
}

void remove_old_partial_files(const std::filesystem::path& root, Duration age,
                              const Output& output) {
  using std::filesystem::directory_iterator;
  std::error_code error;
  for (const auto& directory : directory_iterator(root / kPartialDirectory, error)) {
    for (const auto& file : directory_iterator(directory, error)) {
      const auto version = FileVersion::read_version(AT_FDCWD, file.path());
      if (file.path().extension() == kCopyRecordSuffix) {
        remove_copy(open_file(AT_FDCWD, root, O_DIRECTORY), directory.path().filename(),
                    file.path().stem(), age);
      } else if (version && is_expired(*version, age) && remove(file.path(), error)) {
        output.print_diagnostic(
            LogLevel::warning,
            fmt::format("removed {}, which --partial-timeout has expired", file.path().native()));
      }
    }
  }
}

}  // namespace pullwire::tool
