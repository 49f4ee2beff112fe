// Promotions and losses in the C ABI.
#include <fmt/format.h>

#include <set>

#include "c_api/store_calls.hpp"
#include "store/receipts/receipt_rows.hpp"

using namespace pullwire;
using namespace pullwire::c_api;

namespace {

/// Unlike the names, this text survives a binding that decodes strings as UTF-8.
std::string make_loss_id(const LostMessages& loss) {
  const std::string key = make_loss_key(loss);
  return fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(key)), ""));
}

void report_loss(const LostMessages& source, pullwire_loss_callback callback, void* context) {
  const std::string id = make_loss_id(source);
  const std::string outbox_name = escape_name(source.key.outbox_name);
  const std::string connection_name = escape_name(source.key.connection_name);
  const SequenceRange& sequences = source.range.sequences;
  const pullwire_lost_messages loss{
      .id = id.c_str(),
      .sender_name = source.key.sender_name.c_str(),
      .outbox_name = outbox_name.c_str(),
      .connection_name = connection_name.c_str(),
      .lost_range = {convert_id(source.range.stream_id), sequences.begin, sequences.end},
      .has_previous_tag = source.previous_tag.has_value(),
      .previous_tag = source.previous_tag.value_or(0),
      .has_max_tag = source.max_tag.has_value(),
      .max_tag = source.max_tag.value_or(0),
      .generation = source.generation};
  callback(context, &loss);
}

}  // namespace

pullwire_status pullwire_promote_store(pullwire_receipt_store* store,
                                       pullwire_promotion_mode mode) {
  return call_guarded([&] {
    const auto promoted = promote_store(read_store(store), read_promotion_mode(mode));
    return promoted ? Status() : promoted.error();
  });
}

pullwire_status pullwire_read_store_generation(pullwire_receipt_store* store,
                                               uint64_t* generation) {
  return call_guarded([&]() -> Status {
    std::uint64_t& output = dereference(generation, "generation");
    const auto stored = read_store_generation(read_store(store));
    if (!stored) {
      return stored.error();
    }
    output = stored->generation;
    return {};
  });
}

pullwire_status pullwire_list_losses(pullwire_receipt_store* store, pullwire_loss_callback callback,
                                     void* context) {
  return report_elements(list_losses, report_loss, store, callback, context);
}

pullwire_status pullwire_acknowledge_losses(pullwire_receipt_store* store, const char* const* ids,
                                            size_t id_count) {
  return call_guarded([&]() -> Status {
    const std::vector<std::string> texts = read_strings(ids, id_count, "ids");
    const std::set<std::string> selected_ids(texts.begin(), texts.end());
    auto losses = list_losses(read_store(store));
    if (!losses) {
      return losses.error();
    }
    std::erase_if(*losses,
                  [&](const auto& loss) { return !selected_ids.contains(make_loss_id(loss)); });
    return acknowledge_losses(read_store(store), *losses);
  });
}
