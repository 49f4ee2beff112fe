#include "handshake/handshake_server.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "handshake/server_handshake.hpp"
#include "handshake/source_table.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxFailureCount = 256;
// Each step costs about 0.4 ms.
constexpr std::size_t kTlsStepsPerPoll = 4;
// Closing handshakes hold no TLS state, so this many times `max_handshake_count` may exist.
constexpr std::size_t kTotalCountFactor = 4;
// A full server may replace a handshake that has waited this long for its client, or for
// as long as recent handshakes have taken. Busy clients would otherwise all start again.
constexpr Duration kStallTimeout = 2s;
constexpr Duration kVersionReportInterval = 100ms;

using Phase = ServerHandshake::Phase;

}  // namespace

class HandshakeServer::Implementation {
 public:
  Implementation(TlsEngine& engine, RandomSource& random, const HandshakeLimits& limits)
      : engine_(&engine), random_(&random), limits_(limits), tokens_(random) {}

  void handle_datagram(Instant now, const Datagram& datagram, TransmitQueue& output) {
    const auto packet = parse_handshake_packet(datagram.bytes);
    if (!packet || packet->type == HandshakePacketType::version_mismatch) {
      return;
    }
    if (packet->version != kProtocolVersion) {
      refuse_version(now, *packet, datagram.route, output);
    } else if (packet->type == HandshakePacketType::client_data ||
               packet->type == HandshakePacketType::client_probe) {
      handle_client_packet(now, *packet, datagram, output);
    }
  }

  Instant poll_transmit(Instant now, TransmitQueue& output) {
    while (!by_progress_.empty() && by_progress_.begin()->first + limits_.idle_timeout <= now) {
      const std::uint64_t client_id = by_progress_.begin()->second;
      if (entries_.at(client_id).handshake->has_work()) {
        update_entry(now, client_id, true);
      } else {
        erase_entry(client_id);
      }
    }
    for (std::size_t step = 0; step < kTlsStepsPerPoll && sources_.has_work(); ++step) {
      process_input(now, sources_.take_work());
    }
    for (const std::uint64_t client_id : std::exchange(transmit_ids_, {})) {
      ServerHandshake& handshake = *entries_.at(client_id).handshake;
      handshake.transmit_packets(now, output);
      if (handshake.is_finished()) {
        erase_entry(client_id);
      }
    }
    if (sources_.has_work()) {
      return now;
    }
    return by_progress_.empty() ? kNever : by_progress_.begin()->first + limits_.idle_timeout;
  }

  void send_reply(Instant now, std::uint64_t handshake_id, std::span<const std::byte> reply) {
    const auto node = awaited_replies_.extract(handshake_id);
    if (!node) {
      return;
    }
    Entry& entry = entries_.at(node.mapped());
    if (const Status status = entry.handshake->send_reply(reply); !status) {
      report_failure(entry.remote, status.error());
    }
    update_entry(now, node.mapped(), true);
  }

  std::vector<IncomingHandshake> take_incoming() { return std::exchange(incoming_, {}); }
  std::vector<HandshakeFailure> take_failures() { return std::exchange(failures_, {}); }
  std::size_t get_handshake_count() const { return entries_.size(); }
  std::size_t get_buffered_size() const { return buffered_size_; }

 private:
  // `size`, `is_validated` and `is_closing` are the values that the totals include.
  struct Entry {
    std::unique_ptr<ServerHandshake> handshake;
    Address remote;
    Instant progress_time;
    Instant start_time = progress_time;
    std::uint64_t handshake_id = 0;
    std::size_t size = 0;
    bool is_validated = false;
    bool is_closing = false;
  };

  void refuse_version(Instant now, const HandshakePacket& packet, const Route& route,
                      TransmitQueue& output) {
    queue_handshake_packet({HandshakePacketType::version_mismatch, packet.client_id}, route,
                           output);
    if (now >= version_report_time_) {
      version_report_time_ = now + kVersionReportInterval;
      report_failure(
          route.remote,
          {ErrorCode::version_mismatch,
           fmt::format("the sender uses protocol version {}; this receiver uses version {}",
                       packet.version, kProtocolVersion)});
    }
  }

  void handle_client_packet(Instant now, const HandshakePacket& packet, const Datagram& datagram,
                            TransmitQueue& output) {
    const Address& remote = datagram.route.remote;
    auto entry = entries_.find(packet.client_id);
    HandshakePacket answer{.type = HandshakePacketType::reset,
                           .client_id = packet.client_id,
                           .state_id = packet.state_id,
                           .timestamp = packet.timestamp};
    if (packet.state_id != 0 &&
        (entry == entries_.end() || entry->second.handshake->get_state_id() != packet.state_id)) {
      queue_handshake_packet(answer, datagram.route, output);
      return;
    }
    const bool is_validated = tokens_.verify_token(now, packet.client_id, remote, packet.token);
    if (entry == entries_.end()) {
      const bool is_hello = packet.fragment.index < kMaxHelloFragmentCount &&
                            !packet.fragment.bytes.empty() &&
                            datagram.bytes.size() >= kBaseDatagramSize;
      if (!is_hello || !reserve_entry(now, remote, is_validated)) {
        answer.type = HandshakePacketType::retry;
        answer.token =
            is_validated ? packet.token : tokens_.issue_token(now, packet.client_id, remote);
        queue_handshake_packet(answer, datagram.route, output);
        return;
      }
      entry = add_entry(now, packet.client_id, remote);
    }
    const bool has_progress =
        entry->second.handshake->handle_packet(now, packet, datagram, is_validated);
    update_entry(now, packet.client_id, has_progress);
  }

  // Only a validated address may replace another handshake.
  bool reserve_entry(Instant now, const Address& remote, bool is_validated) {
    const bool has_room = sources_.get_handshake_count() < limits_.max_handshake_count;
    if (!is_validated) {
      return has_room && unvalidated_count_ < limits_.retry_threshold;
    }
    if (has_room) {
      return true;
    }
    std::optional<std::uint64_t> victim_id = sources_.find_excess_handshake(remote);
    if (!victim_id) {
      const auto [progress_time, client_id] = sources_.get_oldest_handshake();
      const ServerHandshake& oldest = *entries_.at(client_id).handshake;
      if (now - progress_time < std::max(kStallTimeout, recent_duration_) || oldest.has_work() ||
          oldest.get_phase() != Phase::negotiating) {
        return false;
      }
      victim_id = client_id;
    }
    erase_entry(*victim_id);
    return true;
  }

  std::map<std::uint64_t, Entry>::iterator add_entry(Instant now, std::uint64_t client_id,
                                                     const Address& remote) {
    if (entries_.size() >= kTotalCountFactor * limits_.max_handshake_count) {
      erase_entry(closing_.begin()->second);
    }
    ++unvalidated_count_;
    by_progress_.emplace(now, client_id);
    sources_.add_handshake(remote, {now, client_id});
    const std::uint32_t state_id = random_->draw_value<std::uint32_t>() | 1U;
    auto handshake = std::make_unique<ServerHandshake>(client_id, state_id, *engine_, tokens_);
    return entries_.emplace(client_id, Entry{std::move(handshake), remote, now}).first;
  }

  // Brings the indexes and totals up to date with the handshake. It may erase any entry.
  void update_entry(Instant now, std::uint64_t client_id, bool has_progress) {
    Entry& entry = entries_.at(client_id);
    const ServerHandshake& handshake = *entry.handshake;
    const bool is_closing = handshake.get_phase() == Phase::closing;
    if (has_progress || is_closing != entry.is_closing) {
      const HandshakeKey old_key(std::exchange(entry.progress_time, now), client_id);
      by_progress_.erase(old_key);
      by_progress_.emplace(now, client_id);
      if (is_closing) {
        closing_.erase(old_key);
        closing_.emplace(now, client_id);
      } else {
        sources_.replace_key(entry.remote, old_key, {now, client_id});
      }
      if (is_closing && !std::exchange(entry.is_closing, true)) {
        sources_.remove_handshake(entry.remote, old_key);
      }
    }
    if (handshake.is_validated() && !std::exchange(entry.is_validated, true)) {
      --unvalidated_count_;
    }
    if (handshake.has_work()) {
      sources_.add_work(entry.remote, client_id, handshake.has_begun());
    }
    transmit_ids_.insert(client_id);
    buffered_size_ -= std::exchange(entry.size, handshake.get_buffered_size());
    buffered_size_ += entry.size;
    while (buffered_size_ > limits_.max_buffered_size) {
      erase_entry(std::ranges::max_element(entries_, {}, [](const auto& candidate) {
                    return candidate.second.size;
                  })->first);
    }
  }

  void erase_entry(std::uint64_t client_id) {
    const auto node = entries_.extract(client_id);
    const Entry& entry = node.mapped();
    const HandshakeKey key(entry.progress_time, client_id);
    by_progress_.erase(key);
    if (entry.is_closing) {
      closing_.erase(key);
    } else {
      sources_.remove_handshake(entry.remote, key);
    }
    awaited_replies_.erase(entry.handshake_id);
    transmit_ids_.erase(client_id);
    unvalidated_count_ -= entry.is_validated ? 0 : 1;
    buffered_size_ -= entry.size;
  }

  void process_input(Instant now, std::uint64_t client_id) {
    Entry& entry = entries_.at(client_id);
    auto result = entry.handshake->process_input();
    if (!result) {
      report_failure(entry.remote, result.error());
    } else if (std::optional<IncomingHandshake>& incoming = *result) {
      // Only an authenticated sender can raise it.
      const Duration duration = std::min(now - entry.start_time, limits_.idle_timeout);
      recent_duration_ = std::max(duration, recent_duration_ - recent_duration_ / 16);
      entry.handshake_id = ++last_handshake_id_;
      incoming->handshake_id = entry.handshake_id;
      awaited_replies_.emplace(entry.handshake_id, client_id);
      incoming_.push_back(std::move(*incoming));
    }
    update_entry(now, client_id, true);
  }

  void report_failure(const Address& remote, Error error) {
    if (failures_.size() < kMaxFailureCount) {
      failures_.push_back({remote, std::move(error)});
    }
  }

  TlsEngine* engine_;
  RandomSource* random_;
  HandshakeLimits limits_;
  AddressTokenIssuer tokens_;

  // Ordered containers, because clients choose the keys.
  std::map<std::uint64_t, Entry> entries_;
  std::set<HandshakeKey> by_progress_;
  /// Each entry is in one of these two.
  SourceTable sources_;
  std::set<HandshakeKey> closing_;
  std::set<std::uint64_t> transmit_ids_;
  /// Maps `handshake_id` to `client_id`.
  std::map<std::uint64_t, std::uint64_t> awaited_replies_;

  std::size_t unvalidated_count_ = 0;
  std::size_t buffered_size_ = 0;
  std::uint64_t last_handshake_id_ = 0;
  /// The decaying peak of the time from a hello to its request.
  Duration recent_duration_{};
  Instant version_report_time_ = Instant::min();
  std::vector<IncomingHandshake> incoming_;
  std::vector<HandshakeFailure> failures_;
};

HandshakeServer::HandshakeServer(TlsEngine& engine, RandomSource& random,
                                 const HandshakeLimits& limits)
    : implementation_(std::make_unique<Implementation>(engine, random, limits)) {
  PW_CHECK(limits.max_handshake_count > 0);
}

HandshakeServer::~HandshakeServer() = default;

void HandshakeServer::handle_datagram(Instant now, const Datagram& datagram,
                                      TransmitQueue& output) {
  implementation_->handle_datagram(now, datagram, output);
}

Instant HandshakeServer::poll_transmit(Instant now, TransmitQueue& output) {
  return implementation_->poll_transmit(now, output);
}

std::vector<IncomingHandshake> HandshakeServer::take_incoming() {
  return implementation_->take_incoming();
}

void HandshakeServer::send_reply(Instant now, std::uint64_t handshake_id,
                                 const std::vector<std::byte>& reply) {
  implementation_->send_reply(now, handshake_id, reply);
}

std::vector<HandshakeFailure> HandshakeServer::take_failures() {
  return implementation_->take_failures();
}

std::size_t HandshakeServer::get_handshake_count() const {
  return implementation_->get_handshake_count();
}

std::size_t HandshakeServer::get_buffered_size() const {
  return implementation_->get_buffered_size();
}

}  // namespace pullwire
