// The shard's acceptance of new sessions.
#include <fmt/core.h>

#include "receiver/position_comparison.hpp"
#include "receiver/receiver_session.hpp"
#include "receiver/receiver_shard.hpp"
#include "receiver/stream_eviction.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxSessionsPerSender = 64;
constexpr std::size_t kMaxStreamsPerSender = 4 * kMaxAttachStreams;
constexpr std::size_t kMaxSupersededInstances = 8;
constexpr std::size_t kMaxQueuedCompactionsPerSender = 4 * kMaxAttachStreams;

Status limit_entries(const SenderRecord& sender, const AttachRequest& request,
                     const ReceiptWriter& writer) {
  // Renewals and evictions count against no memory budget, so a failing store must stop them here.
  if (writer.count_compactions(sender.identity->name) > kMaxQueuedCompactionsPerSender) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("more than {} changes for this sender name wait for the receipt store",
                             kMaxQueuedCompactionsPerSender)};
  }
  // Only streams that are in use can keep a name above its limit: the others are evicted.
  std::size_t entry_count = 0;
  for (const auto& [id, stream] : sender.streams) {
    entry_count += stream.is_in_use() ? stream.count_entries() : 0;
  }
  if (entry_count > kMaxEntryCount && request.confirmed.size() > kReducedWindowSize) {
    return Error{
        ErrorCode::limit_exceeded,
        fmt::format("this sender name has more than {} unmerged receipts", kMaxEntryCount)};
  }
  return {};
}

}  // namespace

std::vector<std::byte> ReceiverShard::attach_sender(Instant now, IncomingHandshake handshake,
                                                    const Result<SenderReceipts>& receipts) {
  now_ = now;
  const std::string sender_name = handshake.peer.name;
  const Result<AttachReply> reply =
      receipts ? open_session(now, std::move(handshake), *receipts) : receipts.error();
  context_->events.push_back(reply ? Event{EventKind::connected, sender_name}
                                   : Event{EventKind::connect_failed, sender_name, reply.error()});
  return encode_attach_reply(reply);
}

SenderRecord& ReceiverShard::find_or_create_sender(const std::string& sender_name) {
  std::unique_ptr<SenderRecord>& sender = senders_[sender_name];
  if (!sender) {
    sender = std::make_unique<SenderRecord>();
    sender->identity = std::make_shared<SenderIdentity>();
    sender->identity->name = sender_name;
    sender->identity->shard_index = index_;
    sender->ownership_time = start_time_;
    if (const auto policy = policies_.find(sender_name); policy != policies_.end()) {
      sender->policy = policy->second;
    }
  }
  return *sender;
}

Result<AttachReply> ReceiverShard::open_session(Instant now, IncomingHandshake handshake,
                                                const SenderReceipts& receipts) {
  const Result<AttachRequest> request = decode_attach_request(handshake.request);
  if (!request) {
    return request.error();
  }
  if (context_->is_draining) {
    return Error{ErrorCode::closed, "the receiver is closing"};
  }
  if (request->required_store_id.value_or(store_id_) != store_id_) {
    return Error{ErrorCode::store_mismatch,
                 fmt::format("this standby has receipt store {}, but the connection uses {}",
                             to_string(store_id_), to_string(*request->required_store_id))};
  }
  SenderRecord& sender = find_or_create_sender(handshake.peer.name);
  sender.active_time = now;
  if (Status status = limit_entries(sender, *request, context_->receipt_writer); !status) {
    return status.error();
  }
  if (Status status = supersede_sessions(now, sender, *request); !status) {
    return status.error();
  }
  if (Status status = limit_sessions(now, sender); !status) {
    return status.error();
  }
  SessionId id{static_cast<std::uint8_t>(index_), 0};
  do {
    id.number = context_->random.draw_value<std::uint32_t>();
  } while (sessions_.contains(id.number));
  const Result<Budget::OpenedAccount> account = context_->budget.open_account(id);
  if (!account) {
    return account.error();
  }

  if (sender.identity->epoch.exchange(receipts.epoch) != receipts.epoch) {
    take_ownership(now, sender, receipts);
  }
  sender.identity->lease_expiry =
      request->has_alternatives ? std::min(now, sender.identity->lease_expiry.load()) : kNever;
  if (request->is_first_attach) {
    // What a dead predecessor left in the network must not be handed over after newer messages.
    for (ReceiverConnection* connection : sender.connections) {
      connection->revoke_window(now);
    }
  } else {
    ++sender.reconnect_count;
  }
  const PositionComparison comparison = compare_positions(sender, *request, receipts);
  forget_evicted_messages(sender, *request, context_->receipt_writer);
  AttachReply reply{.session_id = id,
                    .store_id = store_id_,
                    .max_message_size = context_->budget.get_max_message_size(),
                    .first_window = account->first_window};
  if (!sender.has_unsettled_handover) {
    reply.exclusive_time = now - sender.ownership_time;
  }
  report_comparison(sender, *request, comparison, reply);
  auto session = std::make_unique<ReceiverSession>(
      now, *context_, sender, SessionSetup{id, *account, std::move(handshake.peer)});
  ReceiverConnection& connection = session->add_connection(std::make_unique<ReceiverConnection>(
      now, *context_, *session, 0, comparison.streams, *request));
  reply.is_open = connection.make_window(now).is_open;
  sessions_.emplace(id.number, std::move(session));
  evict_old_streams(sender, context_->kept_stream_count, context_->receipt_writer);
  renew_streams(sender, context_->kept_stream_count, context_->receipt_writer);
  return reply;
}

void ReceiverShard::fence_sessions(Instant now, SenderRecord& sender) {
  while (!sender.sessions.empty()) {
    end_session(now, *sender.sessions.back(),
                {ErrorCode::fenced, "another receiver has taken over this sender"});
  }
}

void ReceiverShard::take_ownership(Instant now, SenderRecord& sender,
                                   const SenderReceipts& receipts) {
  // Their senders do not know that another receiver may have had their messages since.
  fence_sessions(now, sender);
  sender.is_taking_over = receipts.epoch > 1 && !receipts.is_first_owner;
  sender.ownership_time = sender.is_taking_over ? now : start_time_;
  if (sender.is_taking_over) {
    takeovers_.emplace_back(now + kTakeoverDelay, sender.identity->name);
  }
}

Instant ReceiverShard::finish_takeovers(Instant now) {
  for (; !takeovers_.empty() && takeovers_.front().first <= now; takeovers_.pop_front()) {
    const auto found = senders_.find(takeovers_.front().second);
    if (found != senders_.end() && now >= found->second->ownership_time + kTakeoverDelay) {
      found->second->is_taking_over = false;
      std::ranges::for_each(found->second->sessions, &ReceiverSession::mark_changed);
    }
  }
  return takeovers_.empty() ? kNever : takeovers_.front().first;
}

Status ReceiverShard::supersede_sessions(Instant now, SenderRecord& sender,
                                         const AttachRequest& request) {
  std::vector<StreamRecord*> streams;
  for (const StreamRange& listed : request.streams) {
    const auto found = sender.streams.find(listed.stream_id);
    if (found == sender.streams.end() || found->second.owner == nullptr) {
      continue;
    }
    StreamRecord& stream = found->second;
    const ReceiverConnection& owner = *stream.owner;
    if (owner.get_instance_id() == request.instance_id) {
      if (owner.get_attach_number() >= request.attach_number) {
        return Error{ErrorCode::superseded, "a newer attach of this connection has arrived"};
      }
    } else if (owner.is_alive(now) &&
               std::ranges::count(stream.superseded_instances, request.instance_id) != 0) {
      return Error{
          ErrorCode::superseded,
          fmt::format("a sender with a copy of this outbox holds stream {}", to_string(stream.id))};
    }
    streams.push_back(&stream);
  }
  for (StreamRecord* stream : streams) {
    if (stream->owner == nullptr) {
      continue;
    }
    const UniqueId instance_id = stream->owner->get_instance_id();
    if (instance_id == request.instance_id) {
      end_session(now, stream->owner->get_session(),
                  {ErrorCode::closed, "the sender has attached again"});
      continue;
    }
    std::vector<UniqueId>& instances = stream->superseded_instances;
    if (instances.size() == kMaxSupersededInstances) {
      instances.erase(instances.begin());
    }
    instances.push_back(instance_id);
    end_session(now, stream->owner->get_session(),
                {ErrorCode::superseded,
                 fmt::format("a sender that was started later from this outbox, or from a copy "
                             "of it, has attached stream {}",
                             to_string(stream->id))});
  }
  return {};
}

Status ReceiverShard::limit_sessions(Instant now, SenderRecord& sender) {
  if (sender.sessions.size() >= kMaxSessionsPerSender) {
    ReceiverSession& quietest =
        **std::ranges::min_element(sender.sessions, {}, &ReceiverSession::get_receive_time);
    const Error error{ErrorCode::limit_exceeded,
                      fmt::format("a sender name may have {} connections", kMaxSessionsPerSender)};
    if (now < quietest.get_receive_time() + 2 * kKeepAliveInterval) {
      return error;
    }
    end_session(now, quietest, error);
  }
  if (sender.streams.size() >= kMaxStreamsPerSender) {
    evict_old_streams(sender, context_->kept_stream_count, context_->receipt_writer);
  }
  if (sender.streams.size() >= kMaxStreamsPerSender) {
    return Error{ErrorCode::limit_exceeded,
                 fmt::format("a sender name may have {} streams in use", kMaxStreamsPerSender)};
  }
  return {};
}

void ReceiverShard::report_comparison(SenderRecord& sender, const AttachRequest& request,
                                      const PositionComparison& comparison, AttachReply& reply) {
  const std::string& name = sender.identity->name;
  if (!comparison.lost_ranges.empty()) {
    context_->events.push_back(
        {.kind = EventKind::receipts_lost, .peer_name = name, .ranges = comparison.lost_ranges});
    // An in-memory store is expected to be empty after a restart.
    sender.is_held = is_store_durable_;
    if (!sender.is_held) {
      restore_lost_ranges(sender, context_->receipt_writer, is_store_durable_);
    }
  }
  reply.lost_ranges = comparison.unreported_ranges;
  reply.lost_ranges.resize(std::min(reply.lost_ranges.size(), kMaxLostRanges));
  reply.settled_tags = comparison.settled_tags;
  if (!reply.settled_tags.empty() && request.has_durable_outbox) {
    context_->events.push_back(
        {.kind = EventKind::outbox_behind, .peer_name = name, .settled_tags = reply.settled_tags});
  }
}

}  // namespace pullwire
