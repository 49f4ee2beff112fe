#include "send/option_records.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <set>
#include <sstream>

#include "files/file_identity.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

constexpr const char* kKeepSuffix = "-keep";

}  // namespace

UniqueId hash_options(bool is_raw, const std::vector<Header>& headers) {
  std::multiset<std::string> hashes;
  for (const Header& header : headers) {
    hashes.insert(
        to_string(hash_fields({header.name, header.value, header.must_understand ? "+" : ""})));
  }
  return hash_fields({fmt::format("{} {}", is_raw, fmt::join(hashes, ""))});
}

OptionRecords::OptionRecords(const SendSettings& settings, const std::string& receiver_name,
                             std::uint64_t first_sequence, std::uint64_t next_sequence)
    : directory_(settings.sender.outbox),
      name_prefix_(fmt::format("options-{}-", to_string(hash_fields({receiver_name})))),
      options_hash_(hash_options(settings.is_raw, settings.headers)),
      record_(to_string(options_hash_) + (settings.removes_files ? "" : kKeepSuffix)),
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
  return find_options_hash(sequence).value_or(options_hash_) != options_hash_;
}

std::optional<UniqueId> OptionRecords::find_options_hash(std::uint64_t sequence) const {
  const std::string record = find_record(sequence);
  return parse_transfer_id(record.substr(0, record.find(kKeepSuffix)));
}

bool OptionRecords::expects_removal(std::uint64_t sequence) const {
  return !find_record(sequence).ends_with(kKeepSuffix);
}

std::string OptionRecords::find_record(std::uint64_t sequence) const {
  const auto next = hashes_by_sequence_.upper_bound(sequence);
  return next == hashes_by_sequence_.begin() ? "" : std::prev(next)->second;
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
  if (find_record(next_sequence_) != record_) {
    open_file(AT_FDCWD, directory_ / format_name(next_sequence_, record_), O_CREAT, 0600);
  }
  sync_file(open_file(AT_FDCWD, directory_, O_DIRECTORY));
  is_recorded_ = true;
}

std::string OptionRecords::format_name(std::uint64_t sequence, const std::string& hash) const {
  return fmt::format("{}{}-{}", name_prefix_, sequence, hash);
}

}  // namespace pullwire::tool
