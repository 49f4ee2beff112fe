// Parsers for option values. Each throws UsageError with the value and the expected form.
#pragma once

#include <string>

#include "pullwire/sender.hpp"

namespace pullwire::tool {

/// "600"
std::uint32_t parse_count(const std::string& text);
/// "4096", "64 KiB", "1.5MB"
std::uint64_t parse_size(const std::string& text);
/// "8 Gbit", "100Mbit/s", "1 GB/s". Returns bytes per second. The unit is required.
std::uint64_t parse_rate(const std::string& text);
/// "250ms", "10 s", "5min", "2h", "365d". A number alone is seconds.
Duration parse_duration(const std::string& text);
/// "eth0", "192.0.2.7", "eth0,192.0.2.7", "wwan0,backup"
Uplink parse_uplink(const std::string& text);
std::string format_uplink(const Uplink& uplink);
/// "none", "lz4", "zstd"
Compression parse_compression(const std::string& text);
/// "host:port"
std::string parse_address(const std::string& text);
/// "name=host:port,host:port"
ReceiverAddress parse_standby(const std::string& text);
/// A DNS name.
std::string parse_name(const std::string& text);

}  // namespace pullwire::tool
