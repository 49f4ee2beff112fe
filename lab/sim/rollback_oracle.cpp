#include "lab/sim/rollback_oracle.hpp"

#include <algorithm>

#include "wire/attach.hpp"
#include "wire/protocol_limits.hpp"

namespace pullwire::sim {
namespace {

/// Above the receiver's timeout, which it checks only now and then.
constexpr Duration kMaxSessionSilence = kReceiverIdleTimeout + 1s;

std::string make_request_key(std::uint32_t aggregator, std::span<const std::byte> bytes) {
  return fmt::format("{}:{}", aggregator,
                     std::string_view(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
}

/// A forgotten verdict hides a receipt that it overlaps.
std::size_t count_tagged_streams(std::span<const Receipt> receipts) {
  std::map<StreamId, IntervalSet> forgotten;
  for (const Receipt& receipt : receipts) {
    if (receipt.verdict == Verdict::forgotten) {
      forgotten[receipt.stream_id].insert(receipt.sequences);
    }
  }
  std::set<StreamId> ids;
  for (const Receipt& receipt : receipts) {
    if (receipt.tag && receipt.verdict != Verdict::forgotten &&
        !forgotten[receipt.stream_id].contains(receipt.sequences.end - 1)) {
      ids.insert(receipt.stream_id);
    }
  }
  return ids.size();
}

}  // namespace

RollbackOracle::RollbackOracle(Environment& environment, const MessageLog& log,
                               const std::vector<SenderDescription>& senders,
                               std::uint32_t aggregator_count, std::size_t kept_stream_count)
    : environment_(environment),
      log_(log),
      kept_stream_count_(kept_stream_count),
      stores_(aggregator_count),
      replacement_times_(aggregator_count) {
  for (const SenderDescription& description : senders) {
    Sender& sender = senders_.emplace_back(Sender{.description = description});
    sender.connections.resize(aggregator_count);
    sender.requests.resize(aggregator_count);
    sender.rollback_times.resize(aggregator_count);
  }
}

std::uint32_t RollbackOracle::get_name_index(Tag tag) const {
  return senders_[log_.messages[tag].sender].description.name_index;
}

std::uint32_t RollbackOracle::get_aggregator(ReceiverProcess process) const {
  return static_cast<std::uint32_t>(process.host % stores_.size());
}

bool RollbackOracle::is_in_outbox(std::uint32_t sender, Tag tag) const {
  const Sender& state = senders_[sender];
  const MessageHistory& message = log_.messages[tag];
  return state.outbox.outcome_times.contains(tag) || state.recovered_tags.contains(tag) ||
         (message.sender == sender &&
          message.accept_time >= state.connections[0]->origin.start_time);
}

bool RollbackOracle::is_current(const Connection& connection) const {
  return senders_[connection.sender].connections[connection.aggregator].get() == &connection;
}

bool RollbackOracle::has_foreign_receipts(std::uint32_t aggregator) const {
  return stores_[aggregator].aggregators.size() > stores_[aggregator].aggregators.count(aggregator);
}

const StoredReceipt* RollbackOracle::find_receipt(Tag tag) const {
  const auto& receipts = stores_[log_.messages[tag].aggregator].receipts;
  const auto found = receipts.find(tag);
  return found == receipts.end() ? nullptr : &found->second;
}

Duration RollbackOracle::get_first_read_time(ReceiverProcess process, std::uint32_t name_index,
                                             std::uint64_t epoch) const {
  return first_read_times_.at({process, name_index}).at(epoch);
}

bool RollbackOracle::expects_attach(std::uint32_t sender) const {
  return std::ranges::any_of(senders_[sender].rollback_times,
                             [](const auto& time) { return time.has_value(); });
}

void RollbackOracle::record_process_start(std::uint32_t sender, WallTime wall_time) {
  Sender& state = senders_[sender];
  if (!state.description.is_durable) {
    state.outbox = {};
  }
  state.recovered_tags.clear();
  for (std::uint32_t aggregator = 0; aggregator < stores_.size(); ++aggregator) {
    state.connections[aggregator] =
        std::make_shared<Connection>(Connection{.sender = sender,
                                                .name_index = state.description.name_index,
                                                .aggregator = aggregator,
                                                .is_durable = state.description.is_durable,
                                                .origin = {environment_.get_elapsed(), wall_time}});
  }
  for (const auto& [tag, time] : state.outbox.outcome_times) {
    ++state.connections[log_.messages[tag].aggregator]->known_count;
  }
}

void RollbackOracle::record_recovery(std::uint32_t sender, const std::vector<Tag>& tags) {
  Sender& state = senders_[sender];
  for (const Tag tag : tags) {
    const std::uint32_t aggregator = log_.messages[tag].aggregator;
    state.recovered_tags.insert(tag);
    state.connections[aggregator]->known_count += state.outbox.outcome_times.contains(tag) ? 0 : 1;
    if (!std::exchange(states_[tag].was_stored, true)) {
      ++stored_counts_[{state.description.name_index, aggregator}];
    }
  }
}

void RollbackOracle::record_acceptance(Tag tag) {
  const MessageHistory& message = log_.messages[tag];
  const Connection& connection = *senders_[message.sender].connections[message.aggregator];
  states_.emplace_back();
  origins_.try_emplace(message.id.stream_id, connection.origin);
  if (!connection.is_durable) {
    record_storage(tag);
  }
}

void RollbackOracle::record_storage(Tag tag) {
  const MessageHistory& message = log_.messages[tag];
  ++senders_[message.sender].connections[message.aggregator]->known_count;
  if (!std::exchange(states_[tag].was_stored, true)) {
    ++stored_counts_[{get_name_index(tag), message.aggregator}];
  }
}

void RollbackOracle::record_outcome(std::uint32_t sender, Tag tag) {
  senders_[sender].outbox.outcome_times.try_emplace(tag, environment_.get_elapsed());
}

void RollbackOracle::record_attach_request(std::uint32_t sender, std::uint32_t aggregator,
                                           std::span<const std::byte> bytes) {
  Sender& state = senders_[sender];
  const Result<AttachRequest> decoded = decode_attach_request(bytes);
  if (!decoded) {
    environment_.report_violation("an invalid attach request: " + decoded.error().message);
    return;
  }
  Request& request = requests_[make_request_key(aggregator, bytes)];
  request = {.connection = state.connections[aggregator],
             .send_time = environment_.get_elapsed(),
             .streams = decoded->streams};
  origins_.try_emplace(request.streams.back().stream_id, request.connection->origin);
  state.requests[aggregator] = &request;
}

void RollbackOracle::merge_receipts(const Connection& connection, const ObservedAttach& observed) {
  const Duration previous_attach_time = get_name_model(connection).attach_time;
  // A commit that failed, or that a crash interrupted, may have taken effect.
  for (const Receipt& receipt : observed.stored.receipts) {
    for (const Tag tag : log_.list_tags({receipt.stream_id, receipt.sequences})) {
      add_receipt(connection.aggregator, tag,
                  {observed.read_time, {}, receipt.verdict != Verdict::forgotten});
      // No attach can have written it back yet, so the restored disk had it.
      if (states_[tag].loss_time > previous_attach_time &&
          log_.messages[tag].aggregator == connection.aggregator) {
        states_[tag].sender_expects_loss = states_[tag].receiver_expects_loss = false;
      }
    }
  }
}

RollbackOracle::Attach RollbackOracle::compare_with_outbox(const Request& request,
                                                           const ObservedAttach& observed) {
  const Connection& connection = *request.connection;
  Attach attach{.read_time = observed.read_time};
  if (connection.has_connected || !is_current(connection)) {
    return attach;
  }

  for (const Receipt& receipt : observed.stored.receipts) {
    for (const Tag tag : log_.list_tags({receipt.stream_id, receipt.sequences})) {
      if (!attach.missing_tag && !is_in_outbox(connection.sender, tag) &&
          get_name_model(connection)
              .can_detect_absence(request.streams, log_.messages[tag].id, origins_)) {
        attach.missing_tag = tag;
      }
    }
  }
  attach.tagged_stream_count = count_tagged_streams(observed.stored.receipts);
  return attach;
}

void RollbackOracle::record_attach(ReceiverProcess process, const ObservedAttach& observed) {
  const std::uint32_t aggregator = get_aggregator(process);
  Request& request = requests_.at(make_request_key(aggregator, observed.request));
  if (environment_.is_tracing()) {
    std::string streams;
    for (const StreamRange& listed : request.streams) {
      streams += fmt::format(" {:.6}@{}", to_string(listed.stream_id), listed.sequences.begin);
    }
    environment_.trace("R{} accepts the attach of {:.6f}:{}", process.host,
                       to_seconds(request.send_time), streams);
  }
  Connection& connection = *request.connection;
  connection.may_seem_behind |= !connection.has_connected && may_seem_behind(request);
  merge_receipts(connection, observed);
  request.attaches.push_back(compare_with_outbox(request, observed));
  const ProcessAndName key(process, connection.name_index);
  unannounced_attaches_[key].emplace_back(&request, observed.read_time);
  Duration& first_read_time =
      first_read_times_[key].try_emplace(observed.stored.epoch, observed.read_time).first->second;
  first_read_time = std::min(first_read_time, observed.read_time);
  stores_[aggregator].aggregators.insert(aggregator);
  update_sessions(process, request, observed);
  record_listed_streams(request);
}

void RollbackOracle::record_packet(ReceiverProcess process, SessionId session_id) {
  if (const auto found = sessions_.find({process, session_id}); found != sessions_.end()) {
    found->second.packet_time = environment_.get_elapsed();
  }
}

void RollbackOracle::update_sessions(ReceiverProcess process, const Request& request,
                                     const ObservedAttach& observed) {
  const Connection& connection = *request.connection;
  const Duration now = environment_.get_elapsed();
  std::erase_if(sessions_, [&](const auto& entry) {
    const OpenSession& session = entry.second;
    const Connection& other = *session.request->connection;
    if (other.name_index != connection.name_index || other.aggregator != connection.aggregator) {
      return false;
    }
    const Duration active_time = std::max(session.attach_time, session.packet_time);
    const bool is_open = entry.first.first == process && now < active_time + kMaxSessionSilence &&
                         std::ranges::find_first_of(
                             session.request->streams, request.streams, {}, &StreamRange::stream_id,
                             &StreamRange::stream_id) == session.request->streams.end();
    // Another process knows of the session only what had reached the store when it read.
    const auto& [owner, session_id] = entry.first;
    const bool is_known =
        owner == process || commit_times_[{owner, session_id.shard_index}] < observed.read_time;
    get_name_model(connection)
        .record_use(session.request->streams, is_known ? session.packet_time : Duration::min(),
                    is_open ? now : active_time);
    return !is_open;
  });
  sessions_[{process, observed.session_id}] = {&request, now};
}

NameModel& RollbackOracle::get_name_model(const Connection& connection) {
  return stores_[connection.aggregator].names[connection.name_index];
}

bool RollbackOracle::may_seem_behind(const Request& request) {
  const auto was_lost = [&](Tag tag) { return was_receipt_lost(tag) || may_be_evicted(tag); };
  // A stale outbox brings back streams that the store had lost or evicted, as if they were new.
  const Connection& connection = *request.connection;
  for (const StreamId& id : get_name_model(connection).list_later_streams(request.streams)) {
    if (std::ranges::any_of(log_.list_tags({id, {0, kMaxCounter}}), was_lost)) {
      return true;
    }
  }
  // After the clock went back, an old store's streams seem to have started after the listed ones.
  const StreamOrigin& first = origins_.at(request.streams.front().stream_id);
  const auto seems_later = [&](const auto& entry) {
    const StreamOrigin& origin = origins_.at(entry.first);
    return origin.start_time < first.start_time && origin.wall_time > first.wall_time;
  };
  return has_foreign_receipts(connection.aggregator) ||
         (std::ranges::any_of(log_.list_tags(request.streams.front()), was_lost) &&
          std::ranges::any_of(get_name_model(connection).streams, seems_later));
}

void RollbackOracle::record_listed_streams(const Request& request) {
  const Connection& connection = *request.connection;
  NameModel& name = get_name_model(connection);
  // The only outbox of a name is never affected, unless it or the store was replaced, or the
  // request has outlived its process. One in memory has no copies, so it must have had a session.
  const bool is_affected = connection.is_durable
                               ? was_rolled_back(connection.name_index) ||
                                     has_foreign_receipts(connection.aggregator) ||
                                     !is_current(connection)
                               : connection.has_connected;
  std::vector<StreamId> suspect_ids;
  for (const StreamRange& listed : request.streams) {
    if (is_affected && name.streams.size() > kept_stream_count_ &&
        name.is_suspect(listed.stream_id, origins_, kept_stream_count_)) {
      suspect_ids.push_back(listed.stream_id);
    }
  }
  name.record_attach(request.streams, origins_, environment_.get_elapsed(), kept_stream_count_);
  for (const StreamId& id : suspect_ids) {
    name.streams.at(id).is_suspect = true;
    for (const Tag tag : log_.list_tags({id, {0, kMaxCounter}})) {
      states_[tag].may_be_evicted |= log_.messages[tag].accept_time <= request.send_time;
    }
  }
}

void RollbackOracle::record_connection(std::uint32_t sender, const Request& request) {
  Connection& connection = *request.connection;
  const Duration read_time = std::ranges::min(request.attaches, {}, &Attach::read_time).read_time;
  require_receipts_lost(request, read_time);
  if (!std::exchange(connection.has_connected, true)) {
    require_outbox_behind(request);
  }
  std::optional<Duration>& rollback_time = senders_[sender].rollback_times[connection.aggregator];
  if (read_time >= rollback_time) {
    rollback_time.reset();
  }
  if (std::ranges::max(request.attaches, {}, &Attach::read_time).read_time >=
      replacement_times_[connection.aggregator]) {
    get_name_model(connection).record_session(request.streams, environment_.get_elapsed());
  }
}

void RollbackOracle::add_receipt(std::uint32_t aggregator, Tag tag, const StoredReceipt& receipt) {
  StoredReceipt& stored = stores_[aggregator].receipts.try_emplace(tag, receipt).first->second;
  if (receipt.has_verdict && !stored.has_verdict) {
    stored = receipt;
  }
  stores_[aggregator]
      .names[get_name_index(tag)]
      .streams.at(log_.messages[tag].id.stream_id)
      .has_verdict |= receipt.has_verdict;
  MessageState& state = states_[tag];
  state.was_receipt_written = true;
  // A copy of the outbox has sent the message again, so the store has lost nothing of it.
  if ((receipt.has_verdict || state.may_be_evicted) &&
      log_.messages[tag].aggregator == aggregator && state.loss_time <= receipt.write_time) {
    state.sender_expects_loss = state.receiver_expects_loss = false;
  }
}

void RollbackOracle::record_receipt(ReceiverProcess process, const Receipt& receipt,
                                    bool is_in_transaction) {
  const StoredReceipt stored{environment_.get_elapsed(),
                             is_in_transaction ? std::nullopt : std::optional(process),
                             receipt.verdict != Verdict::forgotten};
  for (const Tag tag : log_.list_tags({receipt.stream_id, receipt.sequences})) {
    environment_.trace("R{} stores the receipt of tag {} has_verdict={}", process.host, tag,
                       stored.has_verdict);
    add_receipt(get_aggregator(process), tag, stored);
  }
}

void RollbackOracle::replace_outbox(std::uint32_t sender, OutboxModel outbox) {
  Sender& state = senders_[sender];
  state.outbox = std::move(outbox);
  std::ranges::fill(state.rollback_times, environment_.get_elapsed());
  rolled_back_names_.insert(state.description.name_index);
}

void RollbackOracle::replace_store(std::uint32_t aggregator, StoreModel store) {
  const StoreModel previous = std::exchange(stores_[aggregator], std::move(store));
  const Duration now = environment_.get_elapsed();
  replacement_times_[aggregator] = now;
  std::erase_if(sessions_, [&](const auto& entry) {
    return entry.second.request->connection->aggregator == aggregator;
  });
  for (Tag tag = 0; tag < states_.size(); ++tag) {
    MessageState& state = states_[tag];
    if (log_.messages[tag].aggregator != aggregator) {
      continue;
    }
    if (find_receipt(tag) != nullptr) {
      state.sender_expects_loss = state.receiver_expects_loss = false;
    } else if (previous.receipts.contains(tag)) {
      state.loss_time = now;
      state.sender_expects_loss = state.receiver_expects_loss = true;
      for (Sender& sender : senders_) {
        if (sender.outbox.outcome_times.contains(tag)) {
          sender.rollback_times[aggregator] = now;
        }
      }
    }
  }
}

}  // namespace pullwire::sim
