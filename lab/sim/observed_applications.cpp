#include "lab/sim/observed_applications.hpp"

#include <fmt/core.h>

#include "lab/load/flow_tags.hpp"
#include "lab/load/names.hpp"
#include "lab/sim/host_configs.hpp"

namespace pullwire::sim {
namespace {

lab::MessageKey make_payload_key(Tag tag) {
  return {.index = static_cast<std::uint32_t>(tag)};
}

std::string describe_event(const Event& event) {
  std::string text = fmt::format("event {} {}", to_string(event.kind), event.peer_name);
  for (const StreamRange& range : event.ranges) {
    text += fmt::format(" {:.6}[{},{})", to_string(range.stream_id), range.sequences.begin,
                        range.sequences.end);
  }
  return event.error ? fmt::format("{}: {}", text, event.error->message) : text;
}

/// Returns how long after its expiry `receiver` may hand over a message that is `age` old.
Duration compute_expiry_tolerance(const Process& receiver, Duration age) {
  // docs/message-options.md allows one second, and no host can know of time that it has not
  // counted.
  const Duration since_acceptance = receiver.compute_uncounted_time(age);
  // A status shows an earlier stop of the clocks, unless a round trip and the threshold of
  // SenderSessionClock cover it. Such a stop adds at most the one-way delay of the status.
  constexpr Duration kMaxStatusDelay = 500ms;
  constexpr Duration kMaxHiddenStop = 2 * kMaxStatusDelay + 100ms;
  const Duration earlier = receiver.compute_uncounted_time(Duration::max(), kMaxHiddenStop) -
                           receiver.compute_uncounted_time(age, kMaxHiddenStop);
  return 1001ms + since_acceptance + std::min(earlier, kMaxStatusDelay);
}

}  // namespace

ObservedSender::ObservedSender(Environment& environment, const lab::Scenario& scenario,
                               SenderHostConfig config, Oracle& oracle,
                               const PayloadSource& payloads)
    : environment_(environment),
      scenario_(scenario),
      oracle_(oracle),
      payloads_(payloads),
      random_(environment.make_random()),
      host_(environment, std::move(config), *this),
      connections_(scenario.count_flows()) {}

std::uint32_t ObservedSender::find_base_index(std::uint32_t flow) const {
  return sim::find_base_index(scenario_, host_.get_core(), flow);
}

void ObservedSender::send_message(const PlannedMessage& message) {
  Connection& connection =
      connections_.at(scenario_.get_flow(message.aggregator, message.priority));
  connection.backlog.push_back(message);
  host_.get_process().post({}, [this, &connection] { submit_backlog(connection); });
}

void ObservedSender::submit_backlog(Connection& connection) {
  const auto flow = static_cast<std::uint32_t>(&connection - connections_.data());
  if (find_base_index(flow) >= host_.count_members()) {
    connection.backlog.clear();
  }
  while (!connection.is_blocked && !connection.backlog.empty()) {
    const PlannedMessage message = connection.backlog.front();
    const Tag tag = oracle_.get_next_tag();
    SharedPayload payload = payloads_.get_payload(make_payload_key(tag), message.size);
    bool is_malformed = false;
    if (payloads_.is_compressible() && message.size != 0) {
      lab::SeededRandom random(tag, {0, 2});
      const bool is_truncated = random.draw_chance(0.05);
      if (auto compressed = environment_.get_codec().compress_payload(
              static_cast<Compression>(random.draw_below(3)),
              payload.bytes.first(message.size - (is_truncated ? 1 : 0)))) {
        payload = *std::move(compressed);
        is_malformed = is_truncated;
      }
    }
    const auto saved_size = static_cast<std::uint32_t>(message.size - payload.bytes.size());
    if (!message.headers.empty()) {
      payload = append_headers(payload.bytes, message.headers);
    }
    SendOptions options{.tag = message.batch_number.value_or(tag),
                        .ordered = message.is_ordered,
                        .headers = message.headers,
                        .priority = lab::get_flow_priority(scenario_, flow)};
    std::optional<Duration> expiry_time;
    if (message.lifetime) {
      options.expires_at = host_.read_true_wall_clock() + *message.lifetime;
      expiry_time = environment_.get_elapsed() + *message.lifetime - 1us;
    }
    const Result<MessageId> id = host_.access_core().submit_message(
        host_.read_clock(), find_queue_index(host_.get_core(), find_base_index(flow)),
        std::move(payload), options, saved_size);
    if (!id) {
      connection.is_blocked = true;
      if (id.error().code != ErrorCode::would_block && id.error().code != ErrorCode::closed) {
        environment_.report_violation("submit_message failed: " + id.error().message);
      }
      return;
    }
    environment_.trace("S{} accepts tag {} for A{} as {:.6}:{} size={} ordered={}", get_index(),
                       tag, flow, to_string(id->stream_id), id->sequence, message.size,
                       message.is_ordered);
    oracle_.record_acceptance({.sender = get_index(),
                               .aggregator = flow,
                               .size = message.size,
                               .is_ordered = message.is_ordered,
                               .id = *id,
                               .batch_number = options.tag,
                               .headers = message.headers,
                               .expiry_time = expiry_time,
                               .saved_size = saved_size,
                               .is_malformed = is_malformed});
    if (message.cancel_delay) {
      schedule_cancellation(tag, *message.cancel_delay);
    }
    connection.backlog.pop_front();
  }
}

void ObservedSender::schedule_cancellation(Tag tag, Duration delay) {
  // It outlives the process, so that recovered messages are cancelled too.
  environment_.schedule_at(environment_.get_elapsed() + delay, [this, tag] {
    host_.get_process().post({}, [this, tag] {
      if (!host_.is_closing() && !oracle_.get_messages()[tag].outcome &&
          !oracle_.is_discarded(get_index(), tag) &&
          host_.access_core().cancel_message(host_.read_clock(), oracle_.get_messages()[tag].id)) {
        environment_.trace("S{} cancels tag {}", get_index(), tag);
        oracle_.record_cancellation(tag);
      }
    });
  });
}

std::optional<std::string> ObservedSender::find_unfinished_work() const {
  if (auto work = oracle_.find_unfinished_work(get_index())) {
    return work;
  }
  if (std::ranges::all_of(connections_, [](const auto& other) { return other.backlog.empty(); })) {
    return std::nullopt;
  }
  return host_.get_process().is_alive() ? "P7: no writable event followed would_block"
                                        : "P8: the sender did not start";
}

void ObservedSender::handle_start() {
  std::vector<Tag> pending_tags;
  std::optional<std::uint64_t> last_stored_tag;
  for (std::uint32_t index = 0; index < host_.count_connections(); ++index) {
    const std::map<std::uint64_t, Tag> batches = oracle_.get_reports().list_batches(get_index());
    const RecoveredState state =
        host_.get_core().get_recovered_state(find_queue_index(host_.get_core(), index));
    if (state.last_stored_tag &&
        scenario_.is_urgent_flow(oracle_.get_messages().at(*state.last_stored_tag).aggregator)) {
      environment_.report_violation("P5: last_stored_tag is the tag of a high-priority message");
    }
    last_stored_tag =
        std::max({last_stored_tag, state.last_stored_tag, state.last_high_priority_tag});
    for (const std::uint64_t batch_number : state.pending_tags) {
      // An unknown one is its own Tag, which the oracle then judges.
      const auto batch = batches.find(batch_number);
      pending_tags.push_back(batch != batches.end() ? batch->second : batch_number);
    }
  }
  std::vector<Completion::Data> outcomes;
  host_.access_core().take_completions(outcomes);
  environment_.trace("S{} starts with {} pending messages and {} outcomes", get_index(),
                     pending_tags.size(), outcomes.size());
  if (host_.get_config().has_increasing_tags && last_stored_tag) {
    oracle_.check_last_stored_tag(get_index(), *last_stored_tag, pending_tags, outcomes);
  }
  oracle_.record_sender_start(get_index(), pending_tags, outcomes);
  for (const Completion::Data& completion : outcomes) {
    handle_completion(completion);
  }
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    plan_resubmissions(index);
    connections_[index].is_blocked = false;
    submit_backlog(connections_[index]);
  }
}

void ObservedSender::plan_resubmissions(std::uint32_t aggregator) {
  std::deque<PlannedMessage>& backlog = connections_[aggregator].backlog;
  std::erase_if(backlog,
                [](const PlannedMessage& message) { return message.batch_number.has_value(); });
  const std::set<std::uint64_t> batch_numbers =
      oracle_.get_reports().list_missing_batches(get_index(), aggregator);
  auto batch_number = batch_numbers.rbegin();
  for (auto count = std::min(resubmission_count_, batch_numbers.size()); count > 0; --count) {
    const MessageHistory& original = oracle_.get_messages()[*batch_number];
    backlog.push_front({.size = original.size,
                        .is_ordered = original.is_ordered,
                        .batch_number = *batch_number++});
  }
}

void ObservedSender::handle_completion(const Completion::Data& reported) {
  Completion::Data completion = reported;
  completion.tag = oracle_.find_tag(reported.id, reported.tag);
  completion.connection_index = scenario_.get_flow(reported.connection_index, reported.priority);
  if (find_base_index(completion.connection_index) != reported.connection_index) {
    environment_.report_violation("P2: an urgent message's outcome has another connection");
  }
  environment_.trace("S{} hears {} for tag {}", get_index(), to_string(completion.outcome),
                     completion.tag);
  outcome_time_ = environment_.get_elapsed();
  if (completion.outcome == Outcome::delivered) {
    connections_[completion.connection_index].delivery_time = outcome_time_;
  }
  oracle_.record_completion(get_index(), completion);
  schedule_acknowledgement(completion.tag);
}

void ObservedSender::schedule_acknowledgement(Tag tag) {
  host_.get_process().post(random_.draw_duration({}, max_acknowledgement_delay_), [this, tag] {
    const MessageHistory& message = oracle_.get_messages().at(tag);
    oracle_.record_acknowledgement(get_index(), tag);
    SenderCore& core = host_.access_core();
    const std::uint32_t index = find_queue_index(core, find_base_index(message.aggregator));
    core.acknowledge_outcome(
        host_.read_clock(),
        scenario_.is_urgent_flow(message.aggregator) ? core.find_urgent_lane(index).value() : index,
        message.id.sequence);
  });
}

void ObservedSender::schedule_submission(Connection& connection) {
  host_.get_process().post({}, [this, &connection] {
    connection.is_blocked = false;
    submit_backlog(connection);
  });
}

void ObservedSender::handle_revert(const std::vector<Tag>& answered_tags) {
  for (const Tag tag : answered_tags) {
    schedule_acknowledgement(tag);
  }
  host_.get_process().post({},
                           [this] { host_.access_core().acknowledge_reports(host_.read_clock()); });
  for (Connection& connection : connections_) {
    schedule_submission(connection);
  }
}

void ObservedSender::handle_event(const Event& event) {
  if (event.error && event.error->message.find("memory was reverted") != std::string::npos &&
      !oracle_.is_reverted(get_index())) {
    environment_.report_violation("no fault reverts memory, but: " + event.error->message);
  }
  environment_.trace("S{} {}", get_index(), describe_event(event));
  ++event_counts_[event.kind];
  if (event.kind == EventKind::disconnected &&
      (event.error->code == ErrorCode::store_unavailable ||
       event.error->message.starts_with("no path answered"))) {
    ++failover_count_;
  }
  if (event.kind == EventKind::receipts_lost) {
    lost_ranges_ = event.ranges;
  }
  // Corruption may fail a handshake, which TLS cannot tell from a protocol error.
  if (event.kind == EventKind::connect_failed) {
    last_handshake_error_ = event.error->message;
  } else if (event.error && event.error->code == ErrorCode::protocol &&
             event.error->message != last_handshake_error_ && !environment_.has_greedy_sender()) {
    environment_.report_violation("a protocol error between correct peers: " +
                                  event.error->message);
  }
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (host_.get_config().connections[find_base_index(index)].get_name() != event.peer_name ||
        lab::get_flow_priority(scenario_, index) != event.priority) {
      continue;
    }
    // A durable outbox reports an outcome only after a sync, which can take any time.
    if (event.error && event.error->message.find("makes no progress") != std::string::npos &&
        !scenario_.durable &&
        connections_[index].delivery_time > environment_.get_elapsed() - 900ms) {
      environment_.report_violation("a takeover from a receiver that makes progress");
    }
    oracle_.record_sender_event(get_index(), index, event, host_.is_recovering());
    if (event.kind == EventKind::receipts_lost || event.kind == EventKind::outbox_behind) {
      host_.get_process().post(
          report_delay_, [this] { host_.access_core().acknowledge_reports(host_.read_clock()); });
    }
    if (event.kind == EventKind::writable) {
      // The completions of the same iteration come first.
      schedule_submission(connections_[index]);
    }
  }
}

ObservedReceiver::ObservedReceiver(Environment& environment, const lab::Scenario& scenario,
                                   ReceiverHostConfig config, std::uint32_t aggregator,
                                   Oracle& oracle, const PayloadSource& payloads,
                                   ApplicationStore* store)
    : environment_(environment),
      scenario_(scenario),
      aggregator_(aggregator),
      oracle_(oracle),
      payloads_(payloads),
      store_(store),
      random_(environment.make_random()),
      host_(environment, add_store_observer(std::move(config)), *this) {}

ReceiverHostConfig ObservedReceiver::add_store_observer(ReceiverHostConfig config) {
  config.traits = {.is_transactional = store_ != nullptr,
                   .known_headers = {"known", kNewerHeader},
                   .receiver_identity = config.name};
  if (store_ != nullptr) {
    oracle_.set_transactional();
  }
  config.store_observer =
      std::bind_front(&StoreOracle::record_rows, &oracle_.get_store(aggregator_), config.index);
  return config;
}

ConsumerBehavior& ObservedReceiver::access_behavior() {
  host_.wake_application();
  return behavior_;
}

Duration ObservedReceiver::process_messages() {
  const Duration now = environment_.get_elapsed();
  if (behavior_.is_receiving && now >= next_batch_time_) {
    receive_batch();
  }
  while (behavior_.is_settling && !held_.empty() && held_.begin()->first <= now) {
    do {
      settle_message(std::move(held_.extract(held_.begin()).mapped()));
    } while (!claims_.empty() && claims_.size() < behavior_.transaction_size && !held_.empty());
    commit_claims();
  }
  return std::min(now < next_batch_time_ ? next_batch_time_ : Duration::max(),
                  behavior_.is_settling && !held_.empty() ? held_.begin()->first : Duration::max());
}

void ObservedReceiver::receive_batch() {
  const Duration now = environment_.get_elapsed();
  DeliveryList handed;
  call_deadline_ = call_deadline_.value_or(now + behavior_.receive_timeout);
  call_begin_index_ = call_begin_index_.value_or(oracle_.get_hand_over_count());
  const bool is_last_attempt = now >= *call_deadline_;
  host_.receive_messages(behavior_.batch_size, handed, is_last_attempt);
  if (is_last_attempt || !handed.empty()) {
    call_deadline_.reset();
  }
  const std::uint64_t begin_index = *call_begin_index_;
  for (std::unique_ptr<Delivery>& delivery : handed) {
    call_begin_index_.reset();
    const Tag tag = oracle_.find_tag(delivery->id, delivery->tag);
    const DeliverySource& source = *delivery->source;
    environment_.trace("R{} is handed tag {} redelivered={} epoch={}", get_index(), tag,
                       delivery->is_redelivered, source.ownership.epoch);
    const HandOver hand_over{
        tag,
        delivery->id,
        source.key.sender_name,
        lab::parse_flow_name(scenario_, source.key.connection_name).value_or(0),
        source.ownership.owner_token,
        delivery->is_redelivered,
        begin_index,
        oracle_.get_hand_over_count(),
        store_ != nullptr && store_->is_fenced(source.key, source.ownership)};
    if (!oracle_.record_hand_over(hand_over)) {
      return;
    }
    if (const MessageHistory& message = oracle_.get_messages()[tag];
        message.expiry_time &&
        now > *message.expiry_time +
                  compute_expiry_tolerance(host_.get_process(), now - message.accept_time)) {
      environment_.report_violation(
          fmt::format("P2: handed over more than a second after its expiry (tag {})", tag));
    }
    if (oracle_.get_messages()[tag].is_malformed ||
        !payloads_.is_payload_of(make_payload_key(tag), oracle_.get_messages()[tag].size,
                                 delivery->get_payload()) ||
        delivery->get_headers() != oracle_.get_messages()[tag].headers) {
      environment_.report_violation(fmt::format("P1: the payload differs (tag {})", tag));
    }
    held_bytes_ += delivery->payload.get_bytes().size();
    held_.emplace(now + random_.draw_duration(behavior_.hold_time.low, behavior_.hold_time.high),
                  HeldMessage{std::move(delivery), hand_over});
    next_batch_time_ = now + std::max<Duration>(behavior_.batch_interval, 1ns);
  }
  if (held_bytes_ > host_.get_config().budget.memory_budget) {
    environment_.report_violation("P7: the application holds more than memory_budget");
  }
}

void ObservedReceiver::settle_message(HeldMessage held) {
  std::unique_ptr<Delivery>& delivery = held.delivery;
  const Tag tag = oracle_.find_tag(delivery->id, delivery->tag);
  held_bytes_ -= delivery->payload.get_bytes().size();
  if (lab::SeededRandom(tag, {}).draw_chance(
          behavior_.failing_shares[delivery->source->key.sender_name])) {
    release_message(std::move(delivery));
    return;
  }
  if (random_.draw_chance(behavior_.release_probability)) {
    const bool has_delay = behavior_.max_release_delay > 0s && random_.draw_chance(0.5);
    const Duration delay = random_.draw_duration({}, behavior_.max_release_delay);
    release_message(std::move(delivery), has_delay ? std::optional(delay) : std::nullopt);
    return;
  }
  const bool is_rejected =
      lab::SeededRandom(tag, {get_index() + 1}).draw_chance(behavior_.reject_fraction);
  const Verdict verdict = is_rejected ? Verdict::rejected : Verdict::consumed;
  const std::uint32_t code = is_rejected ? get_rejection_code(tag) : 0;
  const std::string reason = is_rejected ? get_rejection_reason(tag) : "";
  environment_.trace("R{} takes tag {} rejected={}", get_index(), tag, is_rejected);
  std::string reply;
  if (!is_rejected && lab::SeededRandom(tag, {0, 1}).draw_chance(behavior_.reply_fraction)) {
    reply = std::to_string(random_.draw_value<std::uint32_t>());
    reply.resize(random_.draw_choice<std::size_t>({8, 64, 64, kMaxReplySize}));
  }
  oracle_.record_verdict(tag, verdict, reply);
  if (store_ == nullptr) {
    delivery->reply = reply;
    delivery->settle(Settlement::needs_receipt, verdict, code, reason);
    host_.settle_message(std::move(delivery));
    return;
  }
  held.receipt = delivery->make_receipt(verdict, code, reason);
  held.receipt.reply = reply;
  claims_.push_back(std::move(held));
}

void ObservedReceiver::commit_claims() {
  if (claims_.empty()) {
    return;
  }
  std::ranges::stable_sort(claims_, {}, [](const auto& claim) { return claim.delivery->id; });
  if (behavior_.extends_receipts) {
    oracle_.get_reports().record_extended_receipts();
  }
  std::vector<Receipt> receipts;
  std::ranges::transform(claims_, std::back_inserter(receipts), &HeldMessage::receipt);
  if (behavior_.log_seed && !log_worker_) {
    log_worker_.emplace(*store_, SeededSource(*behavior_.log_seed, {get_index()}));
  }
  const Result<ClaimResult> claim =
      log_worker_ ? log_worker_->commit_transaction(receipts, behavior_.extends_receipts)
                  : store_->commit_transaction(receipts, behavior_.extends_receipts);
  if (!claim && claim.error().code != ErrorCode::storage) {
    environment_.report_violation("P3: " + claim.error().message);
  }
  fenced_count_ += claim && *claim == ClaimResult::fenced ? 1 : 0;
  const bool is_granted = claim && *claim == ClaimResult::granted;
  for (auto& [delivery, hand_over, receipt] : std::exchange(claims_, {})) {
    // A commit in doubt shows only in the store.
    if (const MessageHistory& message = oracle_.get_messages()[hand_over.tag];
        is_granted || (!claim && message.stored_verdict == receipt.verdict &&
                       message.stored_time == environment_.get_elapsed())) {
      oracle_.record_commit(hand_over);
    }
    if (!is_granted || random_.draw_chance(behavior_.release_after_commit_probability)) {
      release_message(std::move(delivery));
    } else {
      PW_CHECK(delivery->settle_committed(receipt));
      host_.settle_message(std::move(delivery));
    }
  }
}

void ObservedReceiver::release_message(std::unique_ptr<Delivery> delivery,
                                       std::optional<Duration> delay) {
  const Tag tag = oracle_.find_tag(delivery->id, delivery->tag);
  environment_.trace("R{} releases tag {}", get_index(), tag);
  oracle_.record_release(tag, delivery->source->ownership.owner_token);
  host_.release_message(std::move(delivery), delay);
}

void ObservedReceiver::handle_event(const Event& event) {
  environment_.trace("R{} {}", get_index(), describe_event(event));
  ++event_counts_[event.kind];
  if (event.kind == EventKind::receipts_lost || event.kind == EventKind::outbox_behind) {
    // An application that is killed before this has not had the report.
    host_.get_process().post(behavior_.report_delay, [this, event, time = host_.read_clock()] {
      oracle_.record_receiver_event(event);
      host_.acknowledge_report(event, time);
    });
  }
}

void ObservedReceiver::observe_reply(const std::string& sender_name) {
  if (const auto callback = attach_callbacks_.extract(sender_name)) {
    callback.mapped()();
  }
}

void ObservedReceiver::handle_stop(StopCause cause) {
  environment_.trace("R{} stops drained={}", get_index(), cause == StopCause::drain);
  if (log_worker_) {
    log_worker_->abandon_log();
  }
  if (!host_.get_config().shared_store && !host_.get_config().is_durable) {
    oracle_.get_store(aggregator_).record_rollback();
  }
  if (auto& names = host_.access_traits().known_headers; std::erase(names, kNewerHeader) == 0) {
    names.emplace_back(kNewerHeader);
  }
  held_.clear();
  held_bytes_ = 0;
  call_deadline_.reset();
  call_begin_index_.reset();
}

}  // namespace pullwire::sim
