#include "send/option_records.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <set>
#include <sstream>

#include "files/file_identity.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

std::string hash_options(const SendSettings& settings) {
  std::multiset<std::string> headers;
  for (const Header& header : settings.headers) {
    headers.insert(
        to_string(hash_fields({header.name, header.value, header.must_understand ? "+" : ""})));
  }
  return to_string(hash_fields({fmt::format("{} {}", settings.is_raw, fmt::join(headers, ""))}));
}

}  // namespace

OptionRecords::OptionRecords(const SendSettings& settings, const std::string& receiver_name,
                             std::uint64_t first_sequence, std::uint64_t next_sequence)
    : directory_(settings.sender.outbox),
      name_prefix_(fmt::format("options-{}-", to_string(hash_fields({receiver_name})))),
      options_hash_(hash_options(settings)),
      first_sequence_(first_sequence),
      next_sequence_(next_sequence) {
  for (const std::string& name : list_entry_names(open_file(AT_FDCWD, directory_, O_DIRECTORY))) {
    if (!name.starts_with(name_prefix_)) {
      continue;
    }
    std::istringstream fields(name.substr(name_prefix_.size()));
    std::uint64_t sequence = 0;
    if (std::string hash; (fields >> sequence).ignore() >> hash) {
      hashes_by_sequence_[sequence] = hash;
    }
  }
}

bool OptionRecords::has_other_options(std::uint64_t sequence) const {
  const auto next = hashes_by_sequence_.upper_bound(sequence);
  return next != hashes_by_sequence_.begin() && std::prev(next)->second != options_hash_;
}

void OptionRecords::record_options() {
  if (is_recorded_) {
    return;
  }
  std::erase_if(hashes_by_sequence_, [&](const auto& record) {
    const auto next = hashes_by_sequence_.upper_bound(record.first);
    const bool is_unused = record.first >= next_sequence_ ||
                           (next != hashes_by_sequence_.end() && next->first <= first_sequence_);
    if (is_unused) {
      remove(directory_ / format_name(record.first, record.second));
    }
    return is_unused;
  });
  if (hashes_by_sequence_.empty() || has_other_options(next_sequence_)) {
    open_file(AT_FDCWD, directory_ / format_name(next_sequence_, options_hash_), O_CREAT, 0600);
  }
  sync_file(open_file(AT_FDCWD, directory_, O_DIRECTORY));
  is_recorded_ = true;
}

std::string OptionRecords::format_name(std::uint64_t sequence, const std::string& hash) const {
  return fmt::format("{}{}-{}", name_prefix_, sequence, hash);
}

}  // namespace pullwire::tool
