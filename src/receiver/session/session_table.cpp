#include "receiver/session/session_table.hpp"

#include <fmt/core.h>

#include <bit>

#include "base/prefetch.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxSessionsPerSender = 64;
constexpr std::size_t kCacheEntriesPerSession = 2;

}  // namespace

ReceiverSession* SessionTable::find_session(std::uint32_t number) {
  CacheEntry& entry = get_cache_entry(number);
  if (entry.session == nullptr || entry.number != number) {
    const auto found = sessions_.find(number);
    if (found == sessions_.end()) {
      return nullptr;
    }
    entry = {number, found->second.get()};
  }
  return entry.session;
}

Status SessionTable::limit_sessions(Instant now, SenderRecord& sender) {
  if (sender.sessions.size() < kMaxSessionsPerSender) {
    return {};
  }
  ReceiverSession& quietest =
      **std::ranges::min_element(sender.sessions, {}, &ReceiverSession::get_receive_time);
  const Error error{ErrorCode::limit_exceeded,
                    fmt::format("a sender name may have {} sessions", kMaxSessionsPerSender)};
  if (now < quietest.get_receive_time() + 2 * kKeepAliveInterval) {
    return error;
  }
  end_session(now, quietest, error);
  return {};
}

Result<SessionTable::OpenedSession> SessionTable::open_session(Instant now, SenderRecord& sender,
                                                               AuthenticatedPeer peer) {
  if (const Status status = limit_sessions(now, sender); !status) {
    return status.error();
  }
  SessionId id{static_cast<std::uint8_t>(context_.shard_index), 0,
               context_.reset_tokens.get_server_id()};
  do {
    id.number = context_.random.draw_value<std::uint32_t>();
  } while (sessions_.contains(id.number));
  const Result<Budget::OpenedAccount> account = context_.budget.open_account(
      id,
      static_cast<double>(sender.policy.rate_cap) / static_cast<double>(sender.sessions.size() + 1),
      sender.rate_cap_time);
  if (!account) {
    return account.error();
  }
  auto& session = sessions_[id.number];
  session = std::make_unique<ReceiverSession>(now, context_, sender,
                                              SessionSetup{id, *account, std::move(peer)});
  if (cache_.size() < kCacheEntriesPerSession * sessions_.size()) {
    cache_.assign(std::bit_ceil(kCacheEntriesPerSession * sessions_.size()), {});
  }
  return OpenedSession{session.get(), account->first_window};
}

void SessionTable::end_session(Instant now, ReceiverSession& session, const Error& error) {
  session.send_close(now, error, close_packets_);
  remove_session(now, session);
}

void SessionTable::remove_session(Instant now, ReceiverSession& session) {
  session.get_sender().active_time = now;
  get_cache_entry(session.get_id().number) = {};
  sessions_.erase(session.get_id().number);
}

void SessionTable::check_sessions(Instant now,
                                  const std::function<Status(ReceiverSession&)>& check) {
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    ReceiverSession& session = *(entry++)->second;
    if (const Status status = check(session); !status) {
      end_session(now, session, status.error());
    }
  }
}

void SessionTable::prefetch_sessions(std::span<const Datagram> datagrams) {
  prefetched_sessions_.clear();
  std::optional<std::uint32_t> previous_number;
  for (const Datagram& datagram : datagrams) {
    if (get_packet_kind(datagram.bytes) != PacketKind::protected_packet) {
      continue;
    }
    const std::uint32_t number = read_packet_header(datagram.bytes).session_id.number;
    if (std::exchange(previous_number, number) == number) {
      continue;
    }
    if (const ReceiverSession* session = find_session(number)) {
      prefetch_objects(prefetched_sessions_.emplace_back(session));
    }
  }
  std::ranges::for_each(prefetched_sessions_, &ReceiverSession::prefetch_state);
}

}  // namespace pullwire
