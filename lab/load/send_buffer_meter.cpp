#include "lab/load/send_buffer_meter.hpp"

#include <utility>

#include "wire/compression.hpp"

namespace pullwire::lab {

void SendBufferMeter::add_message(const SendRecord& record) {
  sizes_.emplace_hint(sizes_.end(), record.key.index, record.size);
  bytes_ += record.size;
  const LoadSpec& load = scenario_->load;
  if (load.compression == Compression::none) {
    return;
  }
  for (auto entry = sizes_.lower_bound(measured_end_);
       entry != sizes_.end() && bytes_ > get_max_pending_bytes(*scenario_, record.key.gateway);
       ++entry) {
    auto& [index, size] = *entry;
    const SharedPayload payload = generate_payload(
        seed_, {record.key.gateway, record.key.aggregator, index}, size, load.payload);
    const auto stored_size =
        static_cast<std::uint32_t>(PayloadCodec()
                                       .compress_payload(load.compression, payload.bytes)
                                       .value_or(payload)
                                       .bytes.size());
    bytes_ -= std::exchange(size, stored_size) - stored_size;
    measured_end_ = index + 1;
  }
}

void SendBufferMeter::remove_message(const SendRecord& record) {
  if (const auto node = sizes_.extract(record.key.index)) {
    bytes_ -= node.mapped();
  }
}

}  // namespace pullwire::lab
