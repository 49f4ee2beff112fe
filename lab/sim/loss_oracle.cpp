#include "lab/sim/loss_oracle.hpp"

#include "lab/load/names.hpp"

namespace pullwire::sim {

std::optional<std::string> find_wrong_loss(const lab::Scenario& scenario,
                                           std::span<const LostMessages> losses,
                                           const StoreOracle& store, const ReplayOracle& replays,
                                           const MessageLog& log, std::uint32_t sender,
                                           const std::string& name) {
  for (const auto& entry : replays.get_outcomes(sender)) {
    const Tag tag = entry.first;
    const MessageHistory& message = log.messages[tag];
    const auto has_id = [&](const LostMessages& loss) {
      return loss.key.sender_name == name && is_in_range(message.id, loss.range) &&
             lab::parse_flow_name(scenario, loss.key.connection_name) == message.aggregator;
    };
    const auto has_exact_id = [&](const LostMessages& loss) {
      return has_id(loss) && loss.range.stream_id == message.id.stream_id;
    };
    // Tags rise only within one history of an outbox.
    const auto has_id_and_tag = [&](const LostMessages& loss) {
      return has_id(loss) && (replays.has_other_history(message) ||
                              (loss.previous_tag < tag && loss.max_tag.value_or(tag) >= tag));
    };
    const char* problem = nullptr;
    if (replays.is_applied(tag)) {
      if (entry.second.outcome == Outcome::delivered && replays.is_transactional() &&
          !replays.has_other_history(message) && !replays.is_unprovable(tag) &&
          std::ranges::any_of(losses, has_exact_id)) {
        problem = "names a message that the ledger has";
      }
    } else if (entry.second.outcome == Outcome::delivered &&
               replays.needs_listed_loss(tag, store.find_verdict(message.id)) &&
               std::ranges::none_of(losses, has_id_and_tag)) {
      problem = std::ranges::any_of(losses, has_id) ? "has a lost message outside its tag bounds"
                                                    : "omits a lost message";
    }
    if (problem != nullptr) {
      return fmt::format("replay: the list of losses {} (tag {})", problem, tag);
    }
  }
  return std::nullopt;
}

}  // namespace pullwire::sim
