#include "lab/networks/shrink.hpp"

#include <algorithm>

#include "lab/networks/capacity.hpp"
#include "lab/networks/random_network.hpp"

namespace pullwire::networks {
namespace {

constexpr std::array<std::string_view, 9> kOptionalKeys = {
    "loss",    "loss_burst", "jitter_ms",      "mtu",        "zipf",
    "ordered", "fraction",   "configure_link", "shared_link"};

/// Collects the documents that are one step smaller than `root`.
class CandidateList {
 public:
  explicit CandidateList(toml::table root) : root_(std::move(root)) { visit_table(root_); }
  const std::vector<toml::table>& get_candidates() const { return candidates_; }

 private:
  /// Each step changes `root_`, copies it and undoes the change.
  void visit_table(toml::table& table) {  // NOLINT(misc-no-recursion): as deep as the document.
    const toml::table original = table;
    for (const auto& [key, value] : original) {
      if (key == "count" && value.value_or(1) > 1) {
        table.insert_or_assign(key, value.value_or(1) / 2);
        add_with_halved_load();
      } else if (std::ranges::count(kOptionalKeys, key.str()) != 0) {
        table.erase(key);
        candidates_.push_back(root_);
      } else if (value.is_table()) {
        visit_table(*table[key].as_table());
      } else if (value.is_array_of_tables()) {
        visit_array(*table[key].as_array());
      }
      table.insert_or_assign(key, value);
    }
  }

  void visit_array(toml::array& array) {  // NOLINT(misc-no-recursion)
    for (std::ptrdiff_t index = 0; index < std::ssize(array); ++index) {
      const toml::table element = *array[static_cast<std::size_t>(index)].as_table();
      array.erase(array.begin() + index);
      candidates_.push_back(root_);
      visit_table(*array.insert(array.begin() + index, element)->as_table());
    }
  }

  void add_with_halved_load() {
    candidates_.push_back(root_);
    toml::table& load = *candidates_.emplace_back(root_)["load"].as_table();
    load.insert_or_assign("messages_per_s", load["messages_per_s"].value_or(0.0) / 2);
  }

  toml::table root_;
  std::vector<toml::table> candidates_;
};

}  // namespace

toml::table shrink_network(toml::table network,
                           const std::function<bool(const lab::Scenario&)>& is_failing) {
  // After a success the search stays at its index, since the earlier steps have just failed.
  for (std::size_t index = 0;;) {
    const CandidateList list(network);
    if (index >= list.get_candidates().size()) {
      return network;
    }
    toml::table candidate = list.get_candidates()[index];
    if (const toml::array* events = candidate["events"].as_array();
        events != nullptr && events->empty()) {
      candidate.erase("events");
    }
    const Result<lab::Scenario> scenario = parse_network(candidate);
    if (scenario && !scenario->gateways.empty() && !scenario->load.sizes.empty() &&
        scenario->load.messages_per_second <= get_max_message_rate(cut_lossy_paths(*scenario)) &&
        is_failing(*scenario)) {
      network = std::move(candidate);
    } else {
      ++index;
    }
  }
}

}  // namespace pullwire::networks
