// The constants on which the frame writer and the frame parser agree.
#pragma once

#include <array>
#include <cstdint>

#include "pullwire/receipts.hpp"
#include "pullwire/statistics.hpp"

namespace pullwire {

inline constexpr std::uint8_t kDataTypeMask = 0xc0;
inline constexpr std::uint8_t kUnorderedFlag = 1;
inline constexpr std::uint8_t kMayRepeatFlag = 2;
inline constexpr std::uint8_t kUnorderedRunFlag = 4;
inline constexpr std::uint8_t kRepairFlag = 8;
inline constexpr std::uint8_t kExtensionsFlag = 16;
inline constexpr std::uint8_t kHeadersFlag = 32;

/// The flags of the window, connection window and connection status frames.
inline constexpr std::uint64_t kCongestedFlag = 1;
inline constexpr std::uint64_t kSenderRevertedFlag = 2;
inline constexpr std::uint64_t kStoreFailingFlag = 4;
inline constexpr std::uint64_t kOpenFlag = 1;
inline constexpr std::uint64_t kThrottledFlag = 2;
inline constexpr std::uint64_t kLossReportFlag = 4;
inline constexpr std::uint64_t kDrainFlag = 1;
inline constexpr std::uint64_t kLossAcknowledgedFlag = 2;
inline constexpr std::uint64_t kWaitingUnorderedFlag = 4;
inline constexpr std::uint64_t kReplyDroppedFlag = 1;
/// Set in each of those, and never given a meaning, so that a reader must ignore unknown flags.
inline constexpr std::uint64_t kGreaseFlag = 64;

inline constexpr std::uint64_t kMaxWireRate = std::uint64_t{1} << 40U;
/// The unit of DelayReport::link_rate, in bytes per second.
inline constexpr std::uint64_t kLinkRateUnit = 1U << 16U;

/// The index of an enumerator is its wire value, so these tables may only be appended to. A value
/// without an entry, in either direction, maps to the first entry.
inline constexpr std::array kWireErrorCodes = {
    ErrorCode::closed,           ErrorCode::protocol,          ErrorCode::timeout,
    ErrorCode::authentication,   ErrorCode::unauthorized,      ErrorCode::version_mismatch,
    ErrorCode::limit_exceeded,   ErrorCode::superseded,        ErrorCode::fenced,
    ErrorCode::store_mismatch,   ErrorCode::store_unavailable, ErrorCode::storage,
    ErrorCode::corrupt_storage,  ErrorCode::storage_locked,    ErrorCode::network,
    ErrorCode::invalid_argument, ErrorCode::message_too_large};
inline constexpr std::array kWireVerdicts = {Verdict::forgotten, Verdict::consumed,
                                             Verdict::rejected, Verdict::cancelled};
inline constexpr std::array kWireLimiters = {
    Limiter::uplink,      Limiter::none,    Limiter::application, Limiter::memory,
    Limiter::link_budget, Limiter::no_path, Limiter::storage};

}  // namespace pullwire
