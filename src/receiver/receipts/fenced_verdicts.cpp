#include "receiver/receipts/fenced_verdicts.hpp"

namespace pullwire {
namespace {

constexpr Duration kRetentionTime = 1h;

}  // namespace

void FencedVerdicts::add_write(Instant now, const ConnectionKey& key, const Ownership& ownership,
                               const StreamWrite& write) {
  Connection& connection = connections_[key];
  if (connection.ownership.epoch < ownership.epoch) {
    connection = {ownership, now + kRetentionTime};
  }
  std::map<std::uint64_t, MessageFingerprint> fingerprints;
  for (const auto& [sequences, fingerprint] : write.fingerprints) {
    fingerprints[sequences.end - 1] = fingerprint;
  }
  for (const StreamWrite::Entry& entry : write.entries) {
    // The sender repeats a cancellation.
    if (connection.ownership != ownership || entry.run.verdict >= Verdict::forgotten) {
      continue;
    }
    OutcomeRun run = entry.run;
    for (const std::uint64_t tag : entry.earlier_tags) {
      const std::uint64_t sequence = run.sequences.begin++;
      connection.entries.push_back(
          {write.stream_id, {{sequence, sequence + 1}}, tag, fingerprints[sequence]});
    }
    const MessageFingerprint fingerprint = fingerprints[run.sequences.begin];
    connection.entries.push_back({write.stream_id, std::move(run), entry.last_tag, fingerprint});
  }
}

std::vector<FencedVerdicts::Entry> FencedVerdicts::take_entries(const ConnectionKey& key,
                                                                const Ownership& ownership) {
  const auto found = connections_.find(key);
  if (found == connections_.end() || found->second.ownership != ownership) {
    return {};
  }
  return std::move(connections_.extract(found).mapped().entries);
}

void FencedVerdicts::remove_expired_entries(Instant now) {
  std::erase_if(connections_, [&](const auto& entry) { return now >= entry.second.expiry; });
}

}  // namespace pullwire
