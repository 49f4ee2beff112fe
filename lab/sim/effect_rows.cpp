#include "lab/sim/effect_rows.hpp"

#include <fmt/core.h>

#include <sstream>

namespace pullwire::sim {
namespace {

constexpr std::string_view kEffectPrefix = "effect with id ";

}  // namespace

Status write_effect(ReceiptTransaction& transaction, const Receipt& receipt, std::uint64_t index) {
  // A move to a new stream keeps the sequence, the tag and the second half of the stream's id, so
  // the second key finds a message that takes effect under two ids. That half has only 32 random
  // bits, which collide between the senders of a large fleet.
  const std::string stream_id = to_string(receipt.stream_id);
  const std::uint64_t tag = receipt.tag.value_or(0);
  const std::size_t reply_hash = std::hash<std::string>()(receipt.reply);
  for (const StoredRow& row :
       {StoredRow{
            fmt::format("{}{}:{}", kEffectPrefix, stream_id, receipt.sequences.begin), 1,
            fmt::format("{} {} {} {}", index, tag, static_cast<int>(receipt.verdict), reply_hash)},
        StoredRow{fmt::format("effect of tag {} of {} at {}:{}", tag, receipt.sender_name,
                              stream_id.substr(stream_id.size() / 2), receipt.sequences.begin),
                  1, "applied"}}) {
    if (!transaction.write_rows({row})) {
      return Error{ErrorCode::invalid_argument, "the database already has the " + row.key};
    }
  }
  return {};
}

std::optional<Effect> decode_effect(const StoredRow& row) {
  if (!row.key.starts_with(kEffectPrefix)) {
    return std::nullopt;
  }
  Effect effect;
  int verdict = 0;
  std::istringstream(row.value) >> effect.index >> effect.tag >> verdict >> effect.reply_hash;
  effect.verdict = static_cast<Verdict>(verdict);
  return effect;
}

}  // namespace pullwire::sim
