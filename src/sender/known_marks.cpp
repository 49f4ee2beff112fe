#include "sender/known_marks.hpp"

#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {
namespace {

constexpr std::ptrdiff_t kMaxFormerIdCount = 64;

}  // namespace

void KnownMarks::add_reply(const AttachRequest& request, const AttachReply& reply) {
  if (reply.receipts_lost || request.streams.size() == kMaxAttachStreams) {
    displaced_end_ = request.exposed_sequence;
  } else if (displaced_end_ <= request.streams.front().sequences.begin) {
    displaced_end_.reset();
  }
  const std::ptrdiff_t free_count = std::ptrdiff_t{kMaxMarkIdCount} - std::ssize(reply.mark_ids);
  const std::ptrdiff_t max_count =
      displaced_end_ ? free_count : std::min(free_count, kMaxFormerIdCount);
  std::erase_if(ids_, [&](std::uint32_t id) { return reply.mark_ids.contains(id); });
  ids_.erase(ids_.begin(), ids_.end() - std::min(std::ssize(ids_), max_count));
  ids_.insert(ids_.end(), reply.mark_ids.begin(), reply.mark_ids.end());
  latest_mark_ = reply.latest_mark;
}

std::vector<std::byte> KnownMarks::encode_ids() const {
  ValueWriter writer;
  for (const std::uint32_t id : ids_) {
    writer.write_varint(id);
  }
  return writer.take_bytes();
}

void KnownMarks::decode_ids(ByteReader& reader) {
  while (reader.get_remaining() != 0) {
    ids_.push_back(static_cast<std::uint32_t>(reader.read_varint(UINT32_MAX)));
  }
}

}  // namespace pullwire
