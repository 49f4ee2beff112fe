#include "wire/gateway_report.hpp"

#include "wire/backlog_report.hpp"
#include "wire/parameters.hpp"

namespace pullwire {
namespace {

enum class ReportType : std::uint64_t {
  pending_message_count = 1,
  pending_byte_count = 2,
  oldest_age = 3,
  last_stored_tag = 4,
  version = 5,
  certificate_expiry_time = 6,
  final_report = 7,
};

constexpr std::size_t kMaxVersionSize = 32;
/// The latest time that has a count of nanoseconds in 63 bits, in the year 2262.
constexpr std::uint64_t kMaxExpiryTime = Duration::max() / 1s;

/// A missing number is 0.
std::optional<std::uint64_t> omit_zero(std::uint64_t value) {
  return value == 0 ? std::nullopt : std::optional(value);
}

std::uint64_t read_clamped(ByteReader& reader, std::uint64_t maximum) {
  return std::min(reader.read_varint(), maximum);
}

}  // namespace

std::vector<std::byte> encode_gateway_report(const GatewayReport& report) {
  ParameterWriter<ReportType> writer;
  writer.add_parameter(ReportType::pending_message_count, omit_zero(report.pending_message_count));
  writer.add_parameter(ReportType::pending_byte_count, omit_zero(report.pending_byte_count));
  writer.add_parameter(ReportType::oldest_age,
                       omit_zero(to_microseconds(report.oldest_age) / 1000));
  writer.add_parameter(ReportType::last_stored_tag, report.last_stored_tag);
  writer.add_parameter(ReportType::version,
                       std::string_view(report.version).substr(0, kMaxVersionSize));
  writer.add_parameter(ReportType::certificate_expiry_time,
                       omit_zero(report.certificate_expiry_time));
  writer.add_flag(ReportType::final_report, report.is_final);
  return writer.take_bytes();
}

std::optional<GatewayReport> decode_gateway_report(std::span<const std::byte> bytes) {
  ByteReader reader(bytes);
  GatewayReport report;
  read_parameters<ReportType>(reader, [&](ReportType type, ByteReader& value) {
    switch (type) {
      case ReportType::pending_message_count:
        report.pending_message_count = read_clamped(value, kMaxBacklogCount);
        break;
      case ReportType::pending_byte_count:
        report.pending_byte_count = read_clamped(value, kMaxBacklogCount);
        break;
      case ReportType::oldest_age:
        report.oldest_age = std::chrono::milliseconds(read_clamped(value, kMaxBacklogAge / 1ms));
        break;
      case ReportType::last_stored_tag:
        report.last_stored_tag = value.read_varint();
        break;
      case ReportType::version:
        report.version = read_remaining_text(value, kMaxVersionSize);
        break;
      case ReportType::certificate_expiry_time:
        report.certificate_expiry_time = read_clamped(value, kMaxExpiryTime);
        break;
      case ReportType::final_report:
        report.is_final = true;
        break;
    }
  });
  return reader.is_valid() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace pullwire
