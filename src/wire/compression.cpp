#include "wire/compression.hpp"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <mutex>

#include "base/byte_io.hpp"
#include "wire/headers.hpp"

namespace pullwire {
namespace {

constexpr int kZstdLevel = 1;
using BlockSize = std::uint32_t;

std::size_t count_blocks(std::size_t payload_size) {
  return (payload_size + kCompressionBlockSize - 1) / kCompressionBlockSize;
}

/// The trailer has the stored sizes of all blocks but the last, and the codec.
std::size_t get_trailer_size(std::size_t block_count) {
  return (block_count - 1) * sizeof(BlockSize) + sizeof(Compression);
}

template <typename Byte>
std::span<Byte> get_block(std::span<Byte> payload, std::size_t index) {
  const std::span<Byte> rest = payload.subspan(index * kCompressionBlockSize);
  return rest.first(std::min(rest.size(), kCompressionBlockSize));
}

/// Creating a zstd context takes longer than compressing a small message.
template <typename Context, Context* (*kCreate)(), std::size_t (*kFree)(Context*)>
class ContextPool {
 public:
  template <typename Function>
  std::size_t call_with_context(const Function& function) {
    std::unique_lock lock(mutex_);
    Pointer context;
    if (!contexts_.empty()) {
      context = std::move(contexts_.back());
      contexts_.pop_back();
    }
    lock.unlock();
    if (!context) {
      context.reset(kCreate());
    }
    if (!context) {
      throw std::bad_alloc();
    }
    const std::size_t result = function(context.get());
    lock.lock();
    contexts_.push_back(std::move(context));
    return result;
  }

 private:
  struct Deleter {
    void operator()(Context* context) const { kFree(context); }
  };
  using Pointer = std::unique_ptr<Context, Deleter>;

  std::mutex mutex_;
  std::vector<Pointer> contexts_;
};

}  // namespace

struct PayloadCodec::ContextPools {
  ContextPool<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx> compression;
  ContextPool<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx> decompression;
};

PayloadCodec::PayloadCodec() : pools_(std::make_unique<ContextPools>()) {}

PayloadCodec::~PayloadCodec() = default;

std::size_t PayloadCodec::compress_block(Compression compression, std::span<const std::byte> block,
                                         std::span<std::byte> output) {
  if (compression == Compression::lz4) {
    return static_cast<std::size_t>(LZ4_compress_default(
        reinterpret_cast<const char*>(block.data()), reinterpret_cast<char*>(output.data()),
        static_cast<int>(block.size()), static_cast<int>(output.size())));
  }
  const std::size_t size = pools_->compression.call_with_context([&](ZSTD_CCtx* context) {
    return ZSTD_compressCCtx(context, output.data(), output.size(), block.data(), block.size(),
                             kZstdLevel);
  });
  return ZSTD_isError(size) != 0 ? 0 : size;
}

std::optional<SharedPayload> PayloadCodec::compress_payload(Compression compression,
                                                            std::span<const std::byte> payload) {
  if (compression == Compression::none || payload.size() <= sizeof(Compression)) {
    return std::nullopt;
  }
  const std::size_t block_count = count_blocks(payload.size());
  const auto buffer = std::make_shared_for_overwrite<std::byte[]>(payload.size());
  std::span<std::byte> output(buffer.get(), payload.size() - get_trailer_size(block_count) - 1);
  std::vector<BlockSize> stored_sizes;
  for (std::size_t index = 0; index < block_count; ++index) {
    const std::span<const std::byte> block = get_block(payload, index);
    std::size_t size =
        compress_block(compression, block, output.first(std::min(output.size(), block.size() - 1)));
    if (size == 0 && block.size() > output.size()) {
      return std::nullopt;
    }
    if (size == 0) {
      size = block.size();
      std::memcpy(output.data(), block.data(), size);
    }
    output = output.subspan(size);
    if (index + 1 < block_count) {
      stored_sizes.push_back(static_cast<BlockSize>(size));
    }
  }
  const std::span trailer(output.data(), get_trailer_size(block_count));
  ByteWriter writer(trailer);
  writer.write_bytes(std::as_bytes(std::span(stored_sizes)));
  writer.write_fixed(compression);
  return SharedPayload{{buffer.get(), std::to_address(trailer.end())}, {buffer, buffer.get()}};
}

bool PayloadCodec::decompress_block(Compression compression, std::span<const std::byte> block,
                                    std::span<std::byte> output) {
  if (compression == Compression::lz4) {
    const auto size = static_cast<int>(output.size());
    return LZ4_decompress_safe(reinterpret_cast<const char*>(block.data()),
                               reinterpret_cast<char*>(output.data()),
                               static_cast<int>(block.size()), size) == size;
  }
  // zstd also decodes several frames in a row, and legacy formats, for which it allocates memory.
  return ByteReader(block).read_fixed<std::uint32_t>() == ZSTD_MAGICNUMBER &&
         ZSTD_findFrameCompressedSize(block.data(), block.size()) == block.size() &&
         pools_->decompression.call_with_context([&](ZSTD_DCtx* context) {
           return ZSTD_decompressDCtx(context, output.data(), output.size(), block.data(),
                                      block.size());
         }) == output.size();
}

bool PayloadCodec::decompress_payload(std::span<std::byte> payload, std::size_t compressed_size) {
  const std::size_t block_count = count_blocks(payload.size());
  const std::size_t trailer_size = get_trailer_size(block_count);
  if (compressed_size < trailer_size) {
    return false;
  }
  std::size_t end_offset = compressed_size - trailer_size;
  ByteReader trailer(payload.subspan(end_offset, trailer_size));
  // No block is stored longer than its original, so none begins after its original's offset.
  std::vector<std::size_t> end_offsets(block_count - 1);
  std::size_t offset = 0;
  for (std::size_t& block_end_offset : end_offsets) {
    const std::size_t size = trailer.read_fixed<BlockSize>();
    if (size > std::min(kCompressionBlockSize, end_offset - offset)) {
      return false;
    }
    block_end_offset = offset += size;
  }
  const auto compression = trailer.read_fixed<Compression>();
  if (compression != Compression::lz4 && compression != Compression::zstd) {
    return false;
  }
  // From the last block to the first, no output overwrites a block that has yet to be read.
  for (std::size_t index = block_count; index-- != 0; end_offset = offset) {
    offset = index == 0 ? 0 : end_offsets[index - 1];
    std::span<const std::byte> block = payload.subspan(offset, end_offset - offset);
    const std::span<std::byte> output = get_block(payload, index);
    if (block.size() == output.size()) {
      std::memmove(output.data(), block.data(), block.size());
      continue;
    }
    if (block.empty() || block.size() > output.size()) {
      return false;
    }
    std::vector<std::byte> copy;
    if (end_offset > index * kCompressionBlockSize) {
      copy.assign(block.begin(), block.end());
      block = copy;
    }
    if (!decompress_block(compression, block, output)) {
      return false;
    }
  }
  return true;
}

bool PayloadCodec::decompress_in_place(std::span<std::byte> message, std::size_t saved_size,
                                       bool has_headers) {
  if (saved_size == 0 || saved_size >= message.size()) {
    return false;
  }
  const std::span<const std::byte> stored = message.first(message.size() - saved_size);
  const std::size_t compressed_size = has_headers ? strip_headers(stored).size() : stored.size();
  const std::span<const std::byte> headers = stored.subspan(compressed_size);
  std::memmove(message.last(headers.size()).data(), headers.data(), headers.size());
  return decompress_payload(message.first(compressed_size + saved_size), compressed_size);
}

std::optional<SharedPayload> PayloadCodec::decompress_copy(std::span<const std::byte> message,
                                                           std::size_t saved_size,
                                                           bool has_headers) {
  const auto buffer = std::make_shared_for_overwrite<std::byte[]>(message.size() + saved_size);
  const std::span bytes(buffer.get(), message.size() + saved_size);
  std::ranges::copy(message, bytes.begin());
  if (!decompress_in_place(bytes, saved_size, has_headers)) {
    return std::nullopt;
  }
  return SharedPayload{bytes, {buffer, bytes.data()}};
}

}  // namespace pullwire
