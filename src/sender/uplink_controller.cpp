#include "sender/uplink_controller.hpp"

#include "sender/bbr_controller.hpp"
#include "sender/uplink_model.hpp"

namespace pullwire {
namespace {

/// Selects BBRv3 for a comparison. It gains nothing overall; see journal/uplink-controller.md.
constexpr bool kUsesBbr = false;

}  // namespace

std::unique_ptr<UplinkController> make_uplink_controller() {
  if (kUsesBbr) {
    return std::make_unique<BbrController>();
  }
  return std::make_unique<UplinkModel>();
}

}  // namespace pullwire
