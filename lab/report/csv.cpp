#include "lab/report/csv.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>

#include "lab/load/group_keys.hpp"

namespace pullwire::lab {

void write_messages_csv(std::ostream& output, const Scenario& scenario,
                        std::span<const MessageRow> messages) {
  constexpr std::size_t kFlushSize = 1U << 20U;
  constexpr std::size_t kMaxRowSize = 256;
  const bool has_urgent_column = scenario.load.urgent_fraction != 0;
  output << "gateway,aggregator,index,size,due_ns,handed_ns,taken_ns,confirmed_ns,outcome,"
            "handed_count,redelivered_count,applied_count,payload_ok"
         << (scenario.aggregators.group ? ",key" : "") << (has_urgent_column ? ",urgent\n" : "\n");
  std::vector<GroupKeys> keys;
  for (std::uint32_t gateway = 0; scenario.aggregators.group && gateway < scenario.gateways.size();
       ++gateway) {
    keys.emplace_back(gateway, scenario.aggregators);
  }
  std::vector<char> buffer(kFlushSize + kMaxRowSize);
  char* end = buffer.data();
  for (const MessageRow& row : messages) {
    end = fmt::format_to(end, FMT_COMPILE("{},{},{},{},"), row.key.gateway, row.key.aggregator,
                         row.key.index, row.size);
    for (const std::int64_t time_ns : {row.due_ns, row.handed_ns, row.taken_ns, row.confirmed_ns}) {
      if (time_ns != kNoTime) {
        end = fmt::format_to(end, FMT_COMPILE("{}"), time_ns);
      }
      *end++ = ',';
    }
    end =
        fmt::format_to(end, FMT_COMPILE("{},{},{},{},{:d}"), to_string(row.outcome),
                       row.handed_count, row.redelivered_count, row.applied_count, row.payload_ok);
    if (!keys.empty()) {
      end = fmt::format_to(end, FMT_COMPILE(",{}"),
                           keys[row.key.gateway].get_key(row.key.aggregator, row.key.index));
    }
    if (has_urgent_column) {
      end = fmt::format_to(end, FMT_COMPILE(",{:d}"), scenario.is_urgent_flow(row.key.aggregator));
    }
    *end++ = '\n';
    if (std::cmp_greater_equal(end - buffer.data(), kFlushSize)) {
      output.write(buffer.data(), end - buffer.data());
      end = buffer.data();
    }
  }
  output.write(buffer.data(), end - buffer.data());
}

void write_timeline_csv(std::ostream& output, std::span<const TimelineSample> timeline) {
  output << "time_ns,aggregator,ingress_packets,ingress_bytes,ingress_drops,ingress_queue_max_us,"
            "unconsumed_bytes,rss_bytes,cpu_ns\n";
  for (const TimelineSample& sample : timeline) {
    output << fmt::format("{},{},{},{},{},{},{},{},{}\n", sample.interval * kSampleIntervalNs,
                          sample.aggregator, sample.ingress_packets, sample.ingress_bytes,
                          sample.buffer_drops + sample.socket_drops,
                          sample.ingress_queue_max_ns / 1000, sample.unconsumed_bytes,
                          sample.rss_bytes, sample.cpu_ns);
  }
}

}  // namespace pullwire::lab
