#include "lab/emulator/packet_writer.hpp"

namespace pullwire::lab {

Instant PacketWriter::get_deadline() const {
  const Instant time = queue_.get_next_time();
  return time == kNever ? kNever : time - time.time_since_epoch() % window_ + window_;
}

void PacketWriter::write_next_window(Instant origin) {
  const Instant window_end = get_deadline();
  while (queue_.get_next_time() < window_end) {
    packets_.push_back(queue_.pop_packet());
  }
  const std::size_t batch_count = coalesce_packets();
  for (std::size_t index = 0; index < batch_count; ++index) {
    write_batch(batches_[index], origin);
  }
  packets_.clear();
}

std::size_t PacketWriter::coalesce_packets() {
  batches_.resize(std::max(batches_.size(), packets_.size()));
  auto used_end = batches_.begin();
  for (const Packet& packet : packets_) {
    // Only the flow's latest batch may grow, which keeps the flow in order.
    const auto latest =
        std::find_if(std::make_reverse_iterator(used_end), batches_.rend(),
                     [&](const PacketBatch& batch) { return batch.is_same_flow(packet); });
    if (latest == batches_.rend() || (packet.is_udp && !device_.has_udp_segmentation) ||
        !latest->try_append(packet)) {
      (used_end++)->reset(packet);
    }
  }
  return static_cast<std::size_t>(used_end - batches_.begin());
}

void PacketWriter::write_batch(PacketBatch& batch, Instant origin) {
  const std::span<const iovec> pieces = batch.build_frame();
  const Instant start = read_clock();
  if (::writev(device_.descriptor.get(), pieces.data(), static_cast<int>(pieces.size())) < 0) {
    statistics_.failed_packets += batch.get_packets().size();
  }
  if (start < origin) {
    return;
  }
  statistics_.write_time += read_clock() - start;
  ++statistics_.write_count;
  statistics_.written_packets += batch.get_packets().size();
  for (const Packet* packet : batch.get_packets()) {
    statistics_.lateness.add_value((start - packet->time).count());
  }
}

}  // namespace pullwire::lab
