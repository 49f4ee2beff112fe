#include "store/outbox/retained_reader.hpp"

#include <ranges>

namespace pullwire {
namespace {

/// A replay's reads run ahead of its outcomes, and a message that finished late is in a later file.
constexpr std::size_t kMaxOpenFileCount = 4;

}  // namespace

Status RetainedReader::visit_messages(SequenceRange sequences, const MessageVisitor& visit,
                                      bool skips_unreadable_blocks) {
  while (const std::optional<Interval> retained = state_.get_sequences().find_first(sequences)) {
    if (const auto entry = state_.get_buffer().find(retained->begin);
        entry != state_.get_buffer().end()) {
      const auto& [message, outcome] = entry->second;
      if (!visit(make_message_header(message),
                 {.message = &message, .retained_outcome = &outcome})) {
        return {};
      }
      sequences.begin = retained->begin + 1;
      continue;
    }
    const RetainedFile& record = *std::ranges::find_if(
        std::views::reverse(state_.get_files()),
        [&](const RetainedFile& file) { return file.sequences.contains(retained->begin); });
    const Result<const RetainedFileReader*> file = open_file(record, skips_unreadable_blocks);
    if (!file) {
      return file.error();
    }
    sequences.begin = std::min(record.sequences.find_absent(retained->begin), sequences.end);
    const std::vector<RetainedHeader>& headers = (*file)->get_headers();
    for (auto next = std::ranges::lower_bound(
             headers, retained->begin, {},
             [](const RetainedHeader& entry) { return entry.header.sequence; });
         next != headers.end() && next->header.sequence < sequences.begin; ++next) {
      if (!visit(next->header, {.retained_file = *file, .retained_outcome = &next->outcome})) {
        return {};
      }
    }
  }
  return {};
}

Result<const RetainedFileReader*> RetainedReader::open_file(const RetainedFile& record,
                                                            bool skips_unreadable_blocks) {
  const auto open = std::ranges::find_if(
      open_files_, [&](const RetainedFileReader& file) { return file.is_current(record); });
  if (open != open_files_.end()) {
    open_files_.splice(open_files_.begin(), open_files_, open);
    return &open_files_.front();
  }
  close_file(record.id);
  auto file = RetainedFileReader::open(directory_, log_id_, record, skips_unreadable_blocks);
  if (!file) {
    return file.error();
  }
  if (open_files_.size() == kMaxOpenFileCount) {
    open_files_.pop_back();
  }
  return &open_files_.emplace_front(std::move(*file));
}

void RetainedReader::close_file(std::uint64_t id) {
  open_files_.remove_if([id](const RetainedFileReader& file) { return file.get_id() == id; });
}

}  // namespace pullwire
