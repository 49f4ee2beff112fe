// How `send` splits a file into messages. See docs/contributors/file-transfer.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>

#include "crypto/openssl_support.hpp"
#include "runtime/os/system.hpp"

namespace pullwire::tool {

/// SHA-256.
using Digest = std::array<std::uint8_t, 32>;

class DigestBuilder {
 public:
  DigestBuilder();
  void add_bytes(std::span<const std::byte> bytes);
  /// Adds `text` after its length, so that consecutive fields cannot be confused.
  void add_field(std::string_view text);
  /// Adds the content from `offset` up to `end`, or to the end of the file.
  void add_file(const UniqueDescriptor& file, std::uint64_t offset = 0,
                std::uint64_t end = UINT64_MAX);
  Digest finish_digest();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

/// The rejection codes of `receive`. Those from 1 to 255 are its program's exit status.
enum class RejectionCode : std::uint32_t {
  malformed_part = 1000,
  unusable_name,
  missing_part,
  file_exists,
  same_file,
  unknown_outcome,
};

/// A message that can never be taken, as opposed to a failure that is retried.
struct Rejection : std::runtime_error {
  Rejection(RejectionCode rejection_code, const std::string& reason)
      : runtime_error(reason), code(rejection_code) {}

  RejectionCode code;
};

/// `send` acts on `missing_part`, `same_file` and `unknown_outcome`, whose numbers any application
/// may use. So `receive` ends the reason of each with a fixed text, after `subject`.
Rejection make_file_rejection(RejectionCode code, std::string_view subject);
/// Whether `make_file_rejection` can have returned `reason` for `code`.
bool is_file_rejection(RejectionCode code, std::string_view reason);

struct FilePart {
  /// See file_identity.hpp.
  UniqueId transfer_id;
  std::uint64_t offset = 0;
  bool is_last = false;
  /// The sender has given up the file. Such a part has no data.
  bool is_abort = false;
  /// Of the whole file. Set in the last part. In the abort part for an earlier run's attempt, it
  /// starts with that run's stream id.
  Digest digest{};
  std::string name;
  std::span<const std::byte> data;
};

/// Throws Rejection unless `name` is a relative path of at most 1,024 bytes, without control
/// characters, whose components have 1 to 255 bytes and are neither "." nor "..".
void check_file_name(std::string_view name);

std::size_t get_part_header_size(std::string_view name);
/// Writes everything but `part.data` to the start of `message`.
void write_part_header(const FilePart& part, std::span<std::byte> message);
/// Returns nothing if `message` does not start with the magic number. Throws Rejection.
std::optional<FilePart> parse_file_part(std::span<const std::byte> message);

}  // namespace pullwire::tool
