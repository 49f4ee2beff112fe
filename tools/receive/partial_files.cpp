#include "receive/partial_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "crypto/peer_name.hpp"
#include "files/file_identity.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kPartialDirectory = ".partial";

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

}  // namespace

IncomingPart read_incoming_part(const Message& message) {
  const std::optional<FilePart> header = parse_file_part(message.payload());
  IncomingPart part =
      header ? IncomingPart{*header, to_string(header->transfer_id)} : wrap_raw_message(message);
  part.message_id = fmt::format("{}-{}", to_string(message.id().stream_id), message.id().sequence);
  part.file_id = part.message_id;
  const bool is_from_send = PartTag::parse_value(message.tag()).has_value();
  if (header || is_from_send) {
    const std::string identity =
        header ? part.partial_name + part.name : std::to_string(message.tag());
    part.history_key = hash_fields({message.sender_name(), identity});
    if (is_from_send) {
      part.file_id = to_string(hash_fields({identity, view_bytes(part.digest)})) + "-0";
    }
  }
  return part;
}

PartialFiles::PartialFiles(const UniqueDescriptor& root, const std::string& sender_name) {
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
  const auto size = file ? static_cast<std::uint64_t>(read_status(file).st_size) : 0;
  if (size < part.offset) {
    return {};
  }
  write_at(file, part.offset, part.data);
  if (part.is_last && size > part.get_end()) {
    check_call(ftruncate(file.get(), static_cast<off_t>(part.get_end())), "truncate");
  }
  return file;
}

UniqueDescriptor PartialFiles::open_for_reading(const IncomingPart& part) const {
  return open_file(directory_.get(), part.partial_name, O_RDONLY | O_NOFOLLOW);
}

void PartialFiles::remove_file(const IncomingPart& part) const {
  unlinkat(directory_.get(), part.partial_name.c_str(), 0);
}

void PartialFiles::sync_directories() const {
  for (const char* path : {".", "..", "../.."}) {
    sync_file(open_file(directory_.get(), path, O_DIRECTORY));
  }
}

void remove_old_partial_files(const std::filesystem::path& root, Duration age,
                              const Output& output) {
  using std::filesystem::directory_iterator;
  std::error_code error;
  for (const auto& directory : directory_iterator(root / kPartialDirectory, error)) {
    for (const auto& file : directory_iterator(directory, error)) {
      const auto write_time = file.last_write_time(error);
      if (!error && std::filesystem::file_time_type::clock::now() - write_time > age &&
          remove(file.path(), error)) {
        output.print_diagnostic(
            LogLevel::warning,
            fmt::format("removed {}, which --partial-timeout has expired", file.path().native()));
      }
    }
  }
}

}  // namespace pullwire::tool
