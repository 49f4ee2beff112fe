#include "files/partial_files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "crypto/peer_name.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {

IncomingPart read_incoming_part(const Message& message) {
  if (auto part = parse_file_part(message.payload())) {
    std::string key = to_string(part->transfer_id);
    return {std::move(*part), std::move(key), true};
  }
  // The padding makes name order equal send order within a stream.
  const std::string name =
      fmt::format("{}-{:012}", to_string(message.id().stream_id), message.id().sequence);
  return {{.is_last = true, .name = name, .data = message.payload()}, name, false};
}

PartialFiles::PartialFiles(const UniqueDescriptor& root, const std::string& sender_name) {
  // The handshake enforces this. A valid name has no "/" and does not start with ".".
  PW_CHECK(static_cast<bool>(validate_peer_name(sender_name)));
  directory_ = create_subdirectory(create_subdirectory(root, ".partial"), sender_name);
}

UniqueDescriptor PartialFiles::write_part(const IncomingPart& part) const {
  constexpr int kFlags = O_RDWR | O_NOFOLLOW;
  UniqueDescriptor file = part.offset == 0 ? open_file(directory_.get(), part.key, kFlags | O_CREAT)
                                           : open_if_exists(directory_.get(), part.key, kFlags);
  if (!file) {
    return {};
  }
  const auto size = static_cast<std::uint64_t>(check_call(lseek(file.get(), 0, SEEK_END), "lseek"));
  if (size < part.offset) {
    return {};
  }
  write_at(file, part.offset, part.data);
  const std::uint64_t end = part.offset + part.data.size();
  if (part.is_last && size > end) {
    check_call(ftruncate(file.get(), static_cast<off_t>(end)), "truncate");
  }
  return file;
}

void PartialFiles::remove_file(const std::string& key) const {
  unlinkat(directory_.get(), key.c_str(), 0);
}

Rejection make_missing_part_rejection(const FilePart& part) {
  return {RejectionCode::missing_part,
          fmt::format("the data before offset {} is missing; send the file again", part.offset)};
}

void consume_part(Message& message, const IncomingPart& part, const Output& output) {
  if (part.is_last) {
    const std::uint64_t size = part.offset + part.data.size();
    output.print_result({{"event", "file"},
                         {"sender", message.sender_name()},
                         {"name", part.name},
                         {"bytes", size},
                         {"redelivered", message.redelivered()}},
                        fmt::format("received {}/{} ({})", message.sender_name(), part.name,
                                    format_size(static_cast<double>(size))));
  }
  message.consume();
}

void reject_part(Message& message, const Rejection& rejection, const Output& output) {
  const auto code = static_cast<std::uint32_t>(rejection.code);
  output.print_result(
      {{"event", "rejected"},
       {"sender", message.sender_name()},
       {"rejection_code", code},
       {"reason", rejection.what()}},
      fmt::format("rejected a message of {}: {}", message.sender_name(), rejection.what()));
  message.reject(code, rejection.what());
}

}  // namespace pullwire::tool
