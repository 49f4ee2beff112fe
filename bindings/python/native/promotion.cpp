// The promotions and the losses of a receipt store.
#include "support.hpp"

namespace pullwire::python {
namespace {

void promote_receipts(const py::object& store, const py::object& mode) {
  const PromotionMode converted = read_promotion_mode(mode);
  get_value(call_with_store(
      store, [&](ReceiptStore& opened) { return promote_store(opened, converted); }));
}

std::uint64_t read_generation(const py::object& store) {
  return get_value(call_with_store(store, read_store_generation)).generation;
}

py::list list_lost_messages(const py::object& store) {
  py::list result;
  for (const LostMessages& loss : get_value(call_with_store(store, list_losses))) {
    result.append(get_type("LostMessages")(
        decode_text(loss.key.sender_name), py::bytes(loss.key.outbox_name),
        py::bytes(loss.key.connection_name), convert_stream_range(loss.range), loss.previous_tag,
        loss.max_tag, loss.generation));
  }
  return result;
}

/// Reads only the fields that identify the loss.
LostMessages read_loss(const py::handle& loss) {
  if (!py::isinstance(loss, get_type("LostMessages"))) {
    throw py::type_error("losses must be LostMessages from list_losses");
  }
  const py::object range = loss.attr("range");
  return {.key = {loss.attr("sender_name").cast<std::string>(),
                  loss.attr("outbox_name").cast<std::string>(),
                  loss.attr("connection_name").cast<std::string>()},
          .range = {read_id(range.attr("stream_id")),
                    {range.attr("sequences").attr("start").cast<std::uint64_t>(),
                     range.attr("sequences").attr("stop").cast<std::uint64_t>()}},
          .generation = loss.attr("generation").cast<std::uint64_t>()};
}

void acknowledge_lost_messages(const py::object& store, const py::iterable& losses) {
  std::vector<LostMessages> converted;
  for (const py::handle loss : losses) {
    converted.push_back(read_loss(loss));
  }
  check_status(call_with_store(
      store, [&](ReceiptStore& opened) { return acknowledge_losses(opened, converted); }));
}

}  // namespace

PromotionMode read_promotion_mode(const py::handle& mode) {
  const py::object type = get_type("PromotionMode");
  return type(mode).is(type.attr("REPLAY")) ? PromotionMode::replay : PromotionMode::discard;
}

void bind_promotion(py::module_& module) {
  module.def("promote_store", promote_receipts, "store"_a, "mode"_a,
             "Declares that the store replaces its earlier states. For a PostgreSQL replica or "
             "copy, call sql.promote_store.");
  module.def("read_store_generation", read_generation, "store"_a,
             "Returns the number of the store's latest promotion, or 0.");
  module.def("list_losses", list_lost_messages, "store"_a,
             "Returns the unacknowledged losses of all senders.");
  module.def("acknowledge_losses", acknowledge_lost_messages, "store"_a, "losses"_a,
             "Deletes losses that list_losses has returned.");
}

}  // namespace pullwire::python
