// Compares the store's list of losses with the ledger and with what the gateways have heard.
#pragma once

#include "lab/sim/replay_oracle.hpp"
#include "lab/sim/store_oracle.hpp"
#include "pullwire/promotion.hpp"

namespace pullwire::sim {

/// Describes a lost message of `sender` that `losses` omits, or an applied one that it names.
std::optional<std::string> find_wrong_loss(const lab::Scenario& scenario,
                                           std::span<const LostMessages> losses,
                                           const StoreOracle& store, const ReplayOracle& replays,
                                           const MessageLog& log, std::uint32_t sender,
                                           const std::string& name);

}  // namespace pullwire::sim
