#include "send/adoptable_files.hpp"

#include "common/signals.hpp"
#include "send/part_options.hpp"

namespace pullwire::tool {

void AdoptableFiles::add_file(const RecoveredFile& file,
                              const std::shared_ptr<Transfer>& transfer) {
  const std::optional<RecoveredFile::Content>& content = file.content;
  if (file.parts.empty() || !file.parts.back().is_last ||
      (content && (file.name.empty() != settings_.is_raw ||
                   !std::ranges::is_permutation(content->headers, settings_.headers)))) {
    return;
  }
  if (file.has_stable_identity) {
    candidates_by_prefix_[file.tag.value().get_prefix()].push_back({&file, transfer});
  } else if (content) {
    candidates_by_name_and_size_[{file.name, content->size}].push_back({&file, transfer});
  }
}

bool AdoptableFiles::adopt_input(const InputFile& input) {
  if ((candidates_by_prefix_.empty() && candidates_by_name_and_size_.empty()) ||
      input.path == "-" || !is_regular_file(input.path)) {
    return false;
  }
  FileReader reader(input, make_read_options(settings_, input));
  std::vector<Candidate> candidates;
  const auto add_candidates = [&](const auto& index, const auto& key) {
    if (const auto entry = index.find(key); entry != index.end()) {
      candidates.insert(candidates.end(), entry->second.rbegin(), entry->second.rend());
    }
  };
  add_candidates(candidates_by_prefix_, reader.get_first_tag().get_prefix());
  add_candidates(candidates_by_name_and_size_,
                 std::pair(settings_.is_raw ? "" : input.name, reader.get_state().version.size));
  std::optional<OutgoingPart> part;
  while (!part || !part->tag.is_last()) {
    if (candidates.empty() || is_stop_requested() || !reader.get_state().version.is_regular) {
      return false;
    }
    part = reader.read_part();
  }
  for (const auto& [file, transfer] : candidates) {
    const bool is_match = file->has_stable_identity
                              ? file->tag.value().get_value() == part->tag.get_value()
                              : file->content.value().digest == reader.get_state().digest;
    if (is_match && !std::exchange(transfer->is_adopted, true)) {
      transfer->input = input;
      transfer->state = reader.get_state();
      transfer->identity = reader.get_first_tag().get_identity();
      return true;
    }
  }
  return false;
}

}  // namespace pullwire::tool
