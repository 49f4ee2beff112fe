#include "lab/sim/configuration_hosts.hpp"

#include "sender/connection/connection_group.hpp"

namespace pullwire::sim {

ConfiguredGateway::ConfiguredGateway(Environment& environment, SenderHostConfig config,
                                     ConfigurationOracle& oracle, bool is_copy)
    : environment_(environment),
      oracle_(oracle),
      is_copy_(is_copy),
      host_(environment, std::move(config), *this) {}

std::size_t ConfiguredGateway::start_process(const std::vector<DestinationConfig>& destinations) {
  destinations_.clear();
  backlog_.clear();
  if (!is_copy_) {
    oracle_.record_start();
  }
  if (const Status status = host_.start_process(); !status) {
    environment_.report_violation("the gateway did not start: " + status.error().message);
    return 0;
  }
  std::size_t refused_count = 0;
  for (const DestinationConfig& config : destinations) {
    std::string names;
    for (const ResolvedReceiver& receiver : config.receivers) {
      names += ' ' + receiver.name;
    }
    const Status status = config.is_group ? connect_group(config) : connect_directly(config);
    environment_.trace("S{:d} connects {} lanes={} diagnostic={} to{}: {}", is_copy_, config.name,
                       config.lane_count, config.is_diagnostic, names,
                       status ? "ok" : status.error().message);
    refused_count += status ? 0 : 1;
    // Only an earlier destination of the same start can be in the way.
    if (!status &&
        (status.error().code != ErrorCode::invalid_argument || &config == &destinations.front())) {
      environment_.report_violation("P8: a destination is refused: " + status.error().message);
    }
  }
  return refused_count;
}

Status ConfiguredGateway::connect_group(const DestinationConfig& config) {
  SenderCore& core = host_.access_core();
  const GroupConfig group{
      .name = config.name, .members = config.receivers, .lane_count = config.lane_count};
  const Result<GroupLayout> layout = core.add_group(host_.read_clock(), group);
  if (!layout) {
    return layout.error();
  }
  destinations_[config.name] = {layout->first_connection_index, *layout};
  if (is_copy_) {
    return {};
  }
  for (const std::string& name : list_keyed_names(group)) {
    oracle_.record_owner(config.name, name);
  }
  oracle_.check_last_tag(config.name,
                         std::max(layout->last_stored_tag, layout->last_high_priority_tag),
                         {Priority::normal, Priority::high});
  oracle_.check_last_tag(config.name, layout->last_high_priority_tag, {Priority::high});
  if (!host_.get_config().has_increasing_tags) {
    std::optional<std::uint64_t> listed_tag;
    for (std::uint32_t offset = 0; offset < layout->connection_names.size(); ++offset) {
      const RecoveredState state =
          core.get_recovered_state(layout->first_connection_index + offset);
      listed_tag = std::max(listed_tag, state.last_stored_tag);
    }
    oracle_.check_listed_tag(config.name, listed_tag);
  }
  return {};
}

Status ConfiguredGateway::connect_directly(const DestinationConfig& config) {
  const Result<std::uint32_t> index = host_.access_core().add_connection(
      host_.read_clock(), {.receivers = config.receivers, .is_diagnostic = config.is_diagnostic});
  if (!index) {
    return index.error();
  }
  if (!config.is_diagnostic) {
    destinations_[config.name] = {*index};
  }
  if (!config.is_diagnostic && !is_copy_) {
    oracle_.record_owner(config.name, config.name);
  }
  return {};
}

std::vector<std::string> ConfiguredGateway::list_destinations() const {
  std::vector<std::string> names;
  for (const auto& [name, destination] : destinations_) {
    names.push_back(name);
  }
  return names;
}

void ConfiguredGateway::submit_backlog() {
  if (!is_copy_ && host_.get_process().is_alive() && !host_.get_core().has_outbox_records()) {
    oracle_.record_sync();
  }
  std::set<std::string> blocked_names;
  for (auto next = backlog_.begin(); host_.get_process().is_running() && next != backlog_.end();) {
    if (blocked_names.contains(next->destination) || !submit_message(*next)) {
      blocked_names.insert(next++->destination);
    } else {
      next = backlog_.erase(next);
    }
  }
}

bool ConfiguredGateway::submit_message(Submission submission) {
  SenderCore& core = host_.access_core();
  const auto& [first_index, layout] = destinations_.at(submission.destination);
  std::uint32_t index = first_index;
  if (!layout) {
    submission.connection_name = submission.destination;
  } else if (submission.priority == Priority::normal) {
    ConnectionGroup& group = core.get_group(layout->group_index);
    if (!group.check_key_order(submission.key)) {
      return false;
    }
    index += static_cast<std::uint32_t>(group.find_member(submission.key));
    submission.connection_name = layout->connection_names[index - first_index];
  }
  const auto payload = std::make_shared<std::size_t>(oracle_.get_submissions().size());
  const Result<MessageId> id = core.submit_message(
      host_.read_clock(), index, {std::as_bytes(std::span(payload.get(), 1)), payload},
      {.tag = submission.tag, .priority = submission.priority});
  if (!id) {
    environment_.report_violation("submit_message failed: " + id.error().message);
    return false;
  }
  environment_.trace("S{:d} accepts submission {} tag={} key={} high={} for {} on {}", is_copy_,
                     *payload, submission.tag, submission.key,
                     submission.priority == Priority::high, submission.destination,
                     submission.connection_name);
  oracle_.record_submission(std::move(submission), *id, is_copy_);
  return true;
}

bool ConfiguredGateway::is_drained() const {
  const SenderCore& core = host_.get_core();
  for (std::uint32_t index = 0; index < core.count_connections(); ++index) {
    if (const SendProgress progress = core.get_progress(index);
        progress.completed_sequence != progress.next_sequence) {
      return false;
    }
  }
  return backlog_.empty() && !core.has_outbox_records();
}

void ConfiguredGateway::handle_completion(const Completion::Data& completion) {
  oracle_.check_outcome(completion.id, completion.outcome);
  if (is_acknowledging_) {
    host_.access_core().acknowledge_outcome(host_.read_clock(), completion.queue_index,
                                            completion.id.sequence);
  }
}

void ConfiguredGateway::handle_event(const Event& event) {
  if (event.kind == EventKind::stored) {
    if (!is_copy_) {
      oracle_.record_stored(event.ranges);
    }
    return;
  }
  environment_.trace("S{:d} event {} {} high={} at {} {}", is_copy_, to_string(event.kind),
                     event.peer_name, event.priority == Priority::high, event.receiver_name,
                     event.error ? event.error->message : "");
  if (event.kind == EventKind::outbox_behind) {
    oracle_.record_outbox_behind();
    host_.access_core().acknowledge_reports(host_.read_clock());
  } else if (event.kind == EventKind::receipts_lost || event.kind == EventKind::storage_damaged) {
    environment_.report_violation(fmt::format("P5: {} without a cause", to_string(event.kind)));
  }
}

CommittingMember::CommittingMember(Environment& environment, ReceiverHostConfig config,
                                   ApplicationStore& store, ConfigurationOracle& oracle)
    : environment_(environment),
      store_(store),
      oracle_(oracle),
      host_(environment, std::move(config), *this) {}

void CommittingMember::set_receiving(bool is_receiving) {
  is_receiving_ = is_receiving;
  host_.wake_application();
}

Duration CommittingMember::process_messages() {
  DeliveryList handed;
  if (is_receiving_) {
    host_.receive_messages(SIZE_MAX, handed, true);
  }
  for (std::unique_ptr<Delivery>& delivery : handed) {
    const Receipt receipt = delivery->make_receipt(Verdict::consumed, 0, "");
    const Result<ClaimResult> claim = store_.commit_transaction(receipt);
    if (!claim) {
      environment_.report_violation("P3: " + claim.error().message);
    }
    if (!claim || *claim != ClaimResult::granted) {
      host_.release_message(std::move(delivery));
      continue;
    }
    const auto index = ByteReader(delivery->get_payload()).read_fixed<std::size_t>();
    environment_.trace("R{} commits submission {} of {} flagged={}", host_.get_config().index,
                       index, delivery->source->key.connection_name, delivery->is_redelivered);
    oracle_.check_commit(index, delivery->is_redelivered);
    PW_CHECK(delivery->settle_committed(receipt));
    host_.settle_message(std::move(delivery));
  }
  return handed.empty() ? Duration::max() : environment_.get_elapsed();
}

void CommittingMember::handle_event(const Event& event) {
  if (event.kind == EventKind::outbox_behind) {
    host_.get_process().post({}, [this, event] { host_.acknowledge_report(event); });
  }
}

}  // namespace pullwire::sim
