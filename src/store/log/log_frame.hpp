// The unit of writing and checksumming in a log file. docs/contributors/storage-formats.md
// describes the format.
#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "base/byte_io.hpp"
#include "pullwire/types.hpp"
#include "store/log/file_system.hpp"

namespace pullwire {

/// Frames start at multiples of this, so that no write touches a sector of an earlier frame.
inline constexpr std::uint64_t kLogBlockSize = kFileBlockSize;

/// From this format version on, the block after a checkpoint is reserved for the seal.
inline constexpr std::uint16_t kFixedSealVersion = 2;

/// A log of this generation can only be appended to.
inline constexpr std::uint64_t kLastLogGeneration = UINT64_MAX;

/// Tells the logs of different stores apart.
struct LogFormat {
  /// The files are `<name>.0.log` and `<name>.1.log`.
  std::string_view name;
  std::array<char, 4> magic;
  /// Of new checkpoints. Every version from 1 up to it can be read.
  std::uint16_t version;

  std::string get_file_name(std::size_t index) const;
};

/// The values are stored and must not change.
enum class FrameKind : std::uint16_t {
  /// At offset 0: the whole state.
  checkpoint = 1,
  /// Changes to the state.
  commit = 2,
  /// States that the frames before an offset are durable: the one in its body, or else its own.
  seal = 3,
  /// At offset 0: states that the other file's checkpoint of `generation` is durable.
  retirement = 4,
};

/// Every format version keeps this layout.
struct FrameHeader {
  std::array<char, 4> magic{};
  std::uint16_t version = 0;
  FrameKind kind = FrameKind::commit;
  UniqueId log_id;
  std::uint64_t generation = 0;
  /// The frame's own offset in its file.
  std::uint64_t offset = 0;
  std::uint64_t body_size = 0;
  std::uint32_t body_checksum = 0;
  /// Covers the fields above.
  std::uint32_t header_checksum = 0;

  /// Returns the size with header and padding.
  std::uint64_t get_frame_size() const;
  std::uint64_t get_end_offset() const { return offset + get_frame_size(); }
  /// Returns the offset of the commit that follows this checkpoint or commit.
  std::uint64_t get_next_offset() const;
};
static_assert(sizeof(FrameHeader) == 56);

/// Accumulates a frame's body without copying payloads.
class FrameBody {
 public:
  FrameBody() { bytes_.reserve(kInitialCapacity); }

  template <typename T>
  void write_fixed(const T& value) {
    copy_bytes(std::as_bytes(std::span(&value, 1)));
  }
  void write_varint(std::uint64_t value);
  void write_optional(const std::optional<std::uint64_t>& value);
  void write_string(std::string_view text);
  /// Writes a varint length and `payload`, which must stay valid until the frame is written.
  void write_payload(ByteSpan payload);

  /// Like `write_payload`, without the length.
  void refer_to_bytes(ByteSpan bytes) { payloads_.push_back({bytes_.size(), bytes}); }
  void copy_bytes(ByteSpan bytes) { bytes_.insert(bytes_.end(), bytes.begin(), bytes.end()); }

  void append_pieces(std::vector<ByteSpan>& pieces) const;

 private:
  /// Holds the records of a typical commit.
  static constexpr std::size_t kInitialCapacity = 1000;

  struct PayloadReference {
    /// The payload follows this many of `bytes_`.
    std::size_t offset;
    ByteSpan payload;
  };

  std::vector<std::byte> bytes_;
  std::vector<PayloadReference> payloads_;
};

/// Reads what `FrameBody::write_optional` wrote.
std::optional<std::uint64_t> read_optional(ByteReader& reader);

/// Sets the body size and the checksums of `header`, and returns the frame's bytes, which refer to
/// `header` and `body`.
std::vector<ByteSpan> encode_frame(FrameHeader& header, std::span<const ByteSpan> body);

/// Writes the frame at `header.offset`, without a sync.
Status write_frame(File& file, FrameHeader& header, std::span<const ByteSpan> body);

/// Durably writes zeros between two multiples of kLogBlockSize.
Status write_zero_blocks(File& file, std::uint64_t begin, std::uint64_t end);

/// Returns the header that `bytes` begin with, if it is intact and was written at `offset`.
std::optional<FrameHeader> parse_frame_header(ByteSpan bytes, std::uint64_t offset);

}  // namespace pullwire
