#include "lab/sim/backlog_oracle.hpp"

#include <fmt/core.h>

#include "wire/headers.hpp"

namespace pullwire::sim {
namespace {

constexpr Duration kCheckInterval = 250ms;
/// An outbox ignores smaller steps of the wall clock, and a report has a delay.
constexpr Duration kAgeTolerance = 600ms;

std::string describe_backlog(const ConnectionStatistics& backlog) {
  return fmt::format("{} messages, {} bytes and an age of {:.3f} s", backlog.pending_messages,
                     backlog.pending_bytes, to_seconds(backlog.oldest_unconfirmed_age));
}

}  // namespace

BacklogOracle::BacklogOracle(World& world) : world_(world) {
  for (ObservedSender& sender : world.get_senders()) {
    clock_origins_.push_back(sender.get_host().read_clock() -
                             world.get_environment().get_elapsed());
  }
  check_senders();
}

ConnectionStatistics BacklogOracle::compute_backlog(std::uint32_t sender,
                                                    std::optional<std::uint32_t> aggregator) const {
  ConnectionStatistics backlog;
  for (const Tag tag : world_.get_oracle().list_pending_tags(sender)) {
    const MessageHistory& message = world_.get_messages()[tag];
    if (aggregator &&
        world_.get_senders()[sender].find_base_index(message.aggregator) != aggregator) {
      continue;
    }
    ++backlog.pending_messages;
    backlog.pending_bytes += message.size;
    backlog.pending_bytes += get_block_size(message.headers);
    backlog.oldest_unconfirmed_age =
        std::max(backlog.oldest_unconfirmed_age,
                 world_.get_environment().get_elapsed() - message.accept_time);
  }
  return backlog;
}

Duration BacklogOracle::sum_suspended_time() const {
  Duration sum{};
  for (std::size_t index = 0; index < clock_origins_.size(); ++index) {
    sum += clock_origins_[index] + world_.get_environment().get_elapsed() -
           world_.get_senders()[index].get_host().read_clock();
  }
  return sum;
}

void BacklogOracle::compare_backlogs(const std::string& subject,
                                     const ConnectionStatistics& reported,
                                     const ConnectionStatistics& expected) {
  const Duration excess = reported.oldest_unconfirmed_age - expected.oldest_unconfirmed_age;
  if (reported.pending_messages != expected.pending_messages ||
      reported.pending_bytes != expected.pending_bytes || excess > kAgeTolerance ||
      excess < -kAgeTolerance - sum_suspended_time()) {
    world_.get_environment().report_violation(fmt::format("{} reports a backlog of {}; expected {}",
                                                          subject, describe_backlog(reported),
                                                          describe_backlog(expected)));
  }
}

void BacklogOracle::check_senders() {
  for (std::uint32_t sender = 0; sender < clock_origins_.size(); ++sender) {
    const SenderHost& host = world_.get_senders()[sender].get_host();
    if (!host.get_process().is_running() || host.is_recovering()) {
      continue;
    }
    const SenderStatistics statistics = host.get_core().get_statistics(host.read_clock());
    for (std::uint32_t index = 0; index < host.get_config().connections.size(); ++index) {
      // A removed member without messages is not listed.
      const auto entry =
          std::ranges::find(statistics.connections, host.get_config().connections[index].get_name(),
                            &ConnectionStatistics::peer_name);
      compare_backlogs(fmt::format("S{} for A{}", sender, index),
                       entry == statistics.connections.end() ? ConnectionStatistics() : *entry,
                       compute_backlog(sender, index));
    }
  }
  Environment& environment = world_.get_environment();
  environment.schedule_at(environment.get_elapsed() + kCheckInterval, [this] { check_senders(); });
}

void BacklogOracle::check_receivers(std::uint32_t sender) {
  ConnectionStatistics sum;
  for (ObservedReceiver& receiver : world_.get_receivers()) {
    if (!receiver.get_host().get_process().is_running()) {
      continue;
    }
    for (const ConnectionStatistics& connection :
         receiver.get_host().collect_statistics(true).connections) {
      if (connection.peer_name == make_sender_name(sender)) {
        sum.pending_messages += connection.pending_messages;
        sum.pending_bytes += connection.pending_bytes;
        sum.oldest_unconfirmed_age =
            std::max(sum.oldest_unconfirmed_age, connection.oldest_unconfirmed_age);
      }
    }
  }
  compare_backlogs(fmt::format("the sum of the receivers of S{}", sender), sum,
                   compute_backlog(sender, std::nullopt));
}

}  // namespace pullwire::sim
