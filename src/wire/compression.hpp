// Compressed payloads. See docs/contributors/wire-protocol.md.
#pragma once

#include <memory>
#include <optional>

#include "pullwire/types.hpp"

namespace pullwire {

/// A payload is compressed in independent blocks of this size. It bounds the memory that a
/// decompression needs besides the message's own buffer.
inline constexpr std::size_t kCompressionBlockSize = 256_KiB;

/// Thread-safe. It keeps one zstd context for each call that has run concurrently.
class PayloadCodec {
 public:
  PayloadCodec();
  ~PayloadCodec();

  /// Returns nothing unless the result is shorter than `payload`. Its allocation has the size of
  /// `payload`, so a caller that keeps it should copy it.
  std::optional<SharedPayload> compress_payload(Compression compression,
                                                std::span<const std::byte> payload);

  /// `message` has the original size, and begins with a compressed payload that is `saved_size`
  /// bytes shorter than its original. With `has_headers`, the encoded headers follow that payload.
  /// Returns false, and leaves `message` unspecified, unless the payload expands to exactly its
  /// original size.
  [[nodiscard]] bool decompress_in_place(std::span<std::byte> message, std::size_t saved_size,
                                         bool has_headers);
  /// As `decompress_in_place`, on a copy of the compressed `message`.
  std::optional<SharedPayload> decompress_copy(std::span<const std::byte> message,
                                               std::size_t saved_size, bool has_headers);

 private:
  struct ContextPools;

  /// Returns the bytes written, or 0 if they do not fit `output`.
  std::size_t compress_block(Compression compression, std::span<const std::byte> block,
                             std::span<std::byte> output);
  bool decompress_block(Compression compression, std::span<const std::byte> block,
                        std::span<std::byte> output);
  bool decompress_payload(std::span<std::byte> payload, std::size_t compressed_size);

  const std::unique_ptr<ContextPools> pools_;
};

}  // namespace pullwire
