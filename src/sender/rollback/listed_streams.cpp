#include "sender/rollback/listed_streams.hpp"

#include <ranges>
#include <set>

#include "store/outbox/outbox_store.hpp"
#include "wire/parameters.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire {

void ListedStreams::extend_request(AttachRequest& request) const {
  std::vector<StreamRange>& listed = request.streams;
  request.loss_horizon = listed.front().sequences.begin;
  if (listed.size() > kMaxAttachStreams) {
    omit_finished_streams(request);
    return;
  }
  auto next = std::ranges::find(streams_, listed.front().stream_id, &Stream::stream_id);
  // An outbox with fewer streams has forgotten none, but may have lost some through damage.
  if (listed.size() <= kFinishedStreamCount || next == streams_.end()) {
    return;
  }
  const auto oldest = std::find_if(streams_.begin(), next, [&](const Stream& stream) {
    return stream.settlement_sequence >= request.loss_horizon;
  });
  while (next != oldest) {
    --next;
    listed.insert(listed.begin(),
                  {next->stream_id, {next->first_sequence, listed.front().sequences.begin}});
  }
  std::erase_if(listed, [](const StreamRange& range) { return range.stream_id == StreamId(); });
  if (listed.size() > kMaxAttachStreams) {
    omit_finished_streams(request);
  }
}

void ListedStreams::omit_finished_streams(AttachRequest& request) const {
  // The settlement sequence and the first sequence of each finished stream.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> finished;
  for (const auto& [stream_id, sequences] : request.streams) {
    if (request.confirmed.find_absent(sequences.begin) >= sequences.end) {
      const auto former =
          std::ranges::lower_bound(streams_, sequences.begin, {}, &Stream::first_sequence);
      const bool was_listed = former != streams_.end() && former->stream_id == stream_id;
      finished.emplace_back(was_listed ? former->settlement_sequence : sequences.begin,
                            sequences.begin);
    }
  }
  std::ranges::sort(finished);
  finished.resize(std::min(finished.size(), request.streams.size() - kMaxAttachStreams));
  const auto first_sequences = std::views::values(finished);
  const std::set<std::uint64_t> omitted(first_sequences.begin(), first_sequences.end());
  std::erase_if(request.streams,
                [&](const StreamRange& range) { return omitted.contains(range.sequences.begin); });
}

void ListedStreams::record_request(const AttachRequest& request) {
  const std::vector<Stream> former_streams = std::exchange(streams_, {});
  std::uint64_t end = request.streams.front().sequences.begin;
  for (const auto& [stream_id, sequences] : request.streams) {
    if (end != sequences.begin) {
      streams_.push_back({StreamId(), end});
    }
    end = sequences.end;
    Stream stream{stream_id, sequences.begin, request.streams.back().sequences.begin};
    if (request.confirmed.find_absent(sequences.begin) >= sequences.end) {
      const auto former = std::ranges::find(former_streams, stream_id, &Stream::stream_id);
      stream.settlement_sequence =
          former == former_streams.end() ? sequences.begin : former->settlement_sequence;
    }
    streams_.push_back(stream);
  }
}

std::vector<std::byte> ListedStreams::encode_streams() const {
  ValueWriter writer;
  for (const Stream& stream : streams_) {
    writer.write_id(stream.stream_id);
    writer.write_varint(stream.first_sequence);
    writer.write_varint(stream.settlement_sequence);
  }
  return writer.take_bytes();
}

void ListedStreams::decode_streams(ByteReader& reader) {
  while (reader.get_remaining() != 0) {
    streams_.push_back({reader.read_fixed<StreamId>(), reader.read_varint(), reader.read_varint()});
  }
}

}  // namespace pullwire
