// The `--database` option.
#pragma once

#include "common/options.hpp"
#include "pullwire/receipts.hpp"

namespace pullwire::tool {

struct DatabaseSettings {
  void add_options(OptionSet& options);
  /// Opens the shared receipt store. It neither creates nor upgrades one.
  std::shared_ptr<ReceiptStore> open_store() const;

  std::string text;
};

}  // namespace pullwire::tool
