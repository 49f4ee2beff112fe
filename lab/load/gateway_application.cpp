#include "lab/load/gateway_application.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "lab/load/message_flow.hpp"
#include "lab/load/thread_priority.hpp"

namespace pullwire::lab {
namespace {

/// The longest wait; it bounds the time to notice a stop request.
constexpr Duration kMaxWait = 500ms;
/// A payload is generated at most this long before it is due, so that after a burst the gateways do
/// not all generate the next one while this one is in transit.
constexpr Duration kPayloadLead = 2 * kMaxWait;
/// The longest wait while the start time is unknown.
constexpr Duration kStartPollInterval = RunControl::kMinStartNotice / 2;

std::uint32_t get_last_second(const Scenario& scenario) {
  return to_scenario_second(scenario.duration + scenario.drain_timeout, scenario.time_dilation);
}

class GatewayApplication final : public GatewayListener {
 public:
  GatewayApplication(const RunContext& context, std::uint32_t gateway, GatewayTransport& transport,
                     GatewayTotals& totals, RecordFile<ReconnectSample> reconnects,
                     std::vector<MessageFlow> flows)
      : context_(context),
        gateway_(gateway),
        transport_(transport),
        totals_(totals),
        reconnects_(std::move(reconnects)),
        flows_(std::move(flows)) {}

  Status run_until(const std::stop_token& stop) {
    if (context_.get_scenario().cold_start) {
      wait_for_start(stop);
    }
    connect_time_ = std::chrono::steady_clock::now();
    if (Status status = transport_.connect_all(); !status) {
      return status;
    }
    for (std::uint32_t aggregator = 0; aggregator < flows_.size(); ++aggregator) {
      flows_[aggregator].resume_from(transport_.get_outbox_contents(aggregator));
    }
    // Collects the outcomes that a recovered outbox holds.
    transport_.poll_events(Duration::zero(), *this);
    while (!stop.stop_requested()) {
      const Result<Duration> next_time = submit_due_messages();
      if (!next_time) {
        return next_time.error();
      }
      publish_progress();
      if (is_finished_ && context_.get_launch().start_time) {
        break;
      }
      raise_priority_for_burst(*next_time);
      poll_transport(get_timeout(*next_time));
    }
    return {};
  }

  void handle_connected(std::uint32_t aggregator) override {
    if (!flows_[aggregator].was_connected()) {
      const Duration elapsed = std::chrono::steady_clock::now() - connect_time_;
      totals_.max_connect_ns = std::max(totals_.max_connect_ns, elapsed.count());
    }
    flows_[aggregator].handle_connected();
    if (std::ranges::all_of(flows_, &MessageFlow::was_connected)) {
      context_.get_control().mark_gateway_ready(gateway_);
    }
  }
  void handle_disconnected(ReconnectCause cause) override {
    if (is_finished_) {
      return;
    }
    ++totals_.reconnects;
    const Scenario& scenario = context_.get_scenario();
    const std::uint32_t second = std::min(
        to_scenario_second(context_.get_time(), scenario.time_dilation), get_last_second(scenario));
    reconnects_[second].second = second;
    reconnects_[second].add_reconnect(cause);
  }
  void handle_outcome(std::uint32_t aggregator, std::uint64_t index, Outcome outcome) override {
    flows_[aggregator].handle_outcome(index, outcome);
  }
  void handle_stored(std::uint32_t aggregator, std::uint64_t end_index) override {
    flows_[aggregator].handle_stored(end_index);
  }
  void handle_outbox_behind(std::uint32_t aggregator, std::uint64_t settled_index) override {
    flows_[aggregator].handle_outbox_behind(settled_index);
  }

 private:
  void wait_for_start(const std::stop_token& stop) {
    prepare_payloads(Duration::zero());
    context_.get_control().mark_gateway_ready(gateway_);
    set_priority(kLoadGeneratorPriority);
    while (!stop.stop_requested() && context_.get_time() < Duration::zero()) {
      std::this_thread::sleep_for(get_timeout(Duration::zero()));
    }
  }

  Result<Duration> submit_due_messages() {
    Duration next_time = Duration::max();
    for (MessageFlow& flow : flows_) {
      const Result<Duration> flow_time = flow.submit_due_messages(transport_);
      if (!flow_time) {
        return flow_time.error();
      }
      next_time = std::min(next_time, *flow_time);
    }
    set_priority(kNormalPriority);
    transport_.flush_sends();
    prepare_payloads(std::max(context_.get_time(), Duration::zero()));
    return next_time;
  }

  void prepare_payloads(Duration now) {
    for (MessageFlow& flow : flows_) {
      flow.prepare_payload(now + kPayloadLead);
    }
  }

  /// The gateways share CPUs, and all wake at once for a burst. Each must submit its message before
  /// the others' transports start to work on theirs.
  void raise_priority_for_burst(Duration wake_time) {
    if (std::ranges::any_of(context_.get_scenario().events, [&](const Event& event) {
          return event.kind == EventKind::burst && event.at == wake_time &&
                 wake_time - kMaxWait < context_.get_time();
        })) {
      set_priority(kLoadGeneratorPriority);
    }
  }

  void set_priority(int priority) {
    if (std::exchange(priority_, priority) != priority) {
      set_real_time_priority(priority);
    }
  }

  // A transport frees a message's buffer space when its outcome is ready to be polled, so a new
  // maximum counts only after the ready outcomes have been collected.
  void poll_transport(Duration timeout) {
    std::uint64_t& maximum = totals_.max_send_buffer_bytes;
    transport_.poll_events(get_fullest_buffer_bytes() > maximum ? Duration::zero() : timeout,
                           *this);
    maximum = std::max(maximum, get_fullest_buffer_bytes());
  }

  std::uint64_t get_fullest_buffer_bytes() const {
    return std::ranges::max_element(flows_, {}, &MessageFlow::get_unconfirmed_bytes)
        ->get_unconfirmed_bytes();
  }

  void publish_progress() {
    std::uint64_t confirmed_count = 0;
    for (const MessageFlow& flow : flows_) {
      confirmed_count += flow.get_confirmed_count();
    }
    if (std::exchange(published_count_, confirmed_count) != confirmed_count) {
      context_.get_control().set_confirmed_count(gateway_, confirmed_count);
    }
    if (!is_finished_ && std::ranges::all_of(flows_, &MessageFlow::is_finished) &&
        context_.get_time() >= context_.get_scenario().duration) {
      is_finished_ = true;
      context_.get_control().mark_gateway_finished(gateway_);
    }
  }

  Duration get_timeout(Duration next_time) const {
    const Duration now = context_.get_time();
    if (now == RunContext::kBeforeStart) {
      return kStartPollInterval;
    }
    if (const Duration end = context_.get_scenario().duration; now < end) {
      next_time = std::min(next_time, end);
    }
    return std::clamp(next_time, now, now + kMaxWait) - now;
  }

  const RunContext& context_;
  std::uint32_t gateway_;
  GatewayTransport& transport_;
  GatewayTotals& totals_;
  /// By second.
  RecordFile<ReconnectSample> reconnects_;
  Instant connect_time_;
  /// By aggregator.
  std::vector<MessageFlow> flows_;
  std::uint64_t published_count_ = 0;
  int priority_ = kNormalPriority;
  bool is_finished_ = false;
};

}  // namespace

Status run_gateway_application(const RunContext& context, std::uint32_t gateway,
                               GatewayTransport& transport, GatewayTotals& totals,
                               const std::stop_token& stop) {
  totals.gateway = gateway;
  std::vector<MessageFlow> flows;
  for (std::uint32_t index = 0; index < context.get_scenario().count_flows(); ++index) {
    auto flow = MessageFlow::open(context, gateway, index, totals);
    if (!flow) {
      return flow.error();
    }
    flows.push_back(*std::move(flow));
  }
  auto reconnects = RecordFile<ReconnectSample>::open(
      context.get_record_path(fmt::format("reconnects-{}", gateway)),
      get_last_second(context.get_scenario()) + 1);
  if (!reconnects) {
    return reconnects.error();
  }
  return GatewayApplication(context, gateway, transport, totals, *std::move(reconnects),
                            std::move(flows))
      .run_until(stop);
}

}  // namespace pullwire::lab
