#include "lab/peers/subflow.hpp"

#include <algorithm>
#include <array>
#include <cstring>

namespace pullwire::lab {
namespace {

constexpr Duration kReconnectDelay = 100ms;
/// Output is written to the socket once this much is pending.
constexpr std::size_t kMaxBatchSize = 64_KiB;
/// A chunk is overdue this long after its estimated departure.
constexpr double kOverdueRoundTrips = 2;
constexpr Duration kOverdueMargin = 5ms;
/// BBR's rate estimate collapses on a mostly idle connection and takes seconds to recover. Below
/// this share of the path's rate, an idle subflow returns to BBR's startup phase
/// (journal/peers.md).
constexpr double kRestartRateFraction = 0.25;
constexpr Duration kMinRestartInterval = 1s;

}  // namespace

bool Subflow::recover_connection(Instant now) {
  if (!stream_ && now >= reconnect_time_) {
    // A failure is retried after the same delay.
    reconnect_time_ = now + kReconnectDelay;
    if (auto socket = open_tcp_connection(config_.remote, config_.options)) {
      stream_ =
          std::make_unique<TlsStream>(*std::move(socket), config_.credentials, config_.server_name);
    }
  }
  if (!stream_ || !stream_->has_failed()) {
    return false;
  }
  const bool was_established = was_established_;
  *this = Subflow(std::move(config_));
  reconnect_time_ = now + kReconnectDelay;
  return was_established;
}

pollfd Subflow::get_poll_request() const {
  if (!stream_) {
    return {.fd = -1};
  }
  const bool needs_write = stream_->get_pending_size() > 0;
  return {stream_->get_descriptor(), static_cast<short>(needs_write ? POLLIN | POLLOUT : POLLIN)};
}

void Subflow::handle_events(short events, std::span<std::byte> scratch,
                            std::vector<AckFrame>& acks) {
  if ((events & POLLOUT) != 0) {
    flush_output();
  }
  if ((events & ~POLLOUT) == 0) {
    return;
  }
  stream_->receive_input(scratch);
  was_established_ |= stream_->is_established();
  thread_local std::array<AckFrame, kMaxRecordSize / sizeof(AckFrame)> frames;
  while (const std::size_t size =
             stream_->read_plaintext(std::as_writable_bytes(std::span(frames)))) {
    acks.insert(acks.end(), frames.begin(), frames.begin() + size / sizeof(AckFrame));
  }
}

void Subflow::write_chunk(const ChunkHeader& header, std::span<const std::byte> bytes) {
  std::array<std::byte, kMaxRecordSize> record;
  std::memcpy(record.data(), &header, sizeof header);
  std::ranges::copy(bytes, record.begin() + sizeof header);
  stream_->write_plaintext(std::span(record).first(sizeof header + bytes.size()));
  const std::size_t unsent_limit = config_.options.unsent_limit;
  if (stream_->get_pending_size() >=
      (unsent_limit == 0 ? kMaxBatchSize : std::min(kMaxBatchSize, unsent_limit))) {
    flush_output();
  }
}

void Subflow::flush_output() {
  if (stream_) {
    stream_->flush_output();
    is_blocked_ = stream_->get_pending_size() > 0;
  }
}

void Subflow::refresh_state(Instant now) {
  if (!is_established()) {
    return;
  }
  state_ = read_tcp_state(stream_->get_descriptor());
  const auto path_rate = static_cast<double>(config_.options.max_pacing_rate);
  if (state_.unsent_bytes == 0 && state_.pacing_rate < path_rate * kRestartRateFraction &&
      now >= next_restart_time_) {
    next_restart_time_ = now + kMinRestartInterval;
    restart_bbr(stream_->get_descriptor());
    state_ = read_tcp_state(stream_->get_descriptor());
  }
  transmitted_offset_ =
      stream_->get_output_offset() - stream_->get_pending_size() - state_.unsent_bytes;
  for (std::deque<SentChunk>* chunks : {&overdue_chunks_, &sent_chunks_}) {
    while (!chunks->empty() && has_acknowledged(chunks->front())) {
      chunks->pop_front();
    }
  }
}

Duration Subflow::estimate_departure(std::uint64_t size) const {
  const auto backlog =
      static_cast<double>(stream_->get_output_offset() - transmitted_offset_ + size);
  const double paced_seconds = backlog / std::max(state_.pacing_rate, 1.0);
  const double excess = state_.bytes_in_flight + backlog - state_.congestion_window;
  if (excess <= 0) {
    return from_seconds(paced_seconds);
  }
  // A full window drains at one window per round trip.
  const double round_trips = excess / std::max(state_.congestion_window, 1.0);
  return from_seconds(std::max(paced_seconds, round_trips * to_seconds(state_.round_trip_time)));
}

Duration Subflow::estimate_arrival(std::uint64_t size, Instant now) const {
  const Duration stall = is_stalled() ? now - overdue_chunks_.front().departure : Duration::zero();
  return stall + estimate_departure(size) + state_.round_trip_time / 2;
}

void Subflow::track_chunk(const ChunkHeader& header, Instant now) {
  const Instant departure = now + estimate_departure(0);
  const Duration timeout = from_seconds(kOverdueRoundTrips * to_seconds(state_.round_trip_time));
  sent_chunks_.push_back(
      {header, stream_->get_output_offset(), departure, departure + timeout + kOverdueMargin});
}

}  // namespace pullwire::lab
