#include "store/outbox/retained_writer.hpp"

#include <ranges>

namespace pullwire {
namespace {

/// Bounds the memory of a RetainedFileReader.
constexpr std::uint64_t kMaxFileMessageCount = 32768;

}  // namespace

void RetainedWriter::start_commit(const RetentionState& state) {
  const RetainedFile* committed = record_.size == 0 ? nullptr : state.find_file(record_.id);
  record_ = committed != nullptr ? *committed : RetainedFile();
}

Result<bool> RetainedWriter::append_block(Directory& directory, const UniqueId& log_id,
                                          const Block& block, const RetainedFileLimits& limits) {
  const auto needs_new_file = [&](const RetainedMessage& retained) {
    return written_sequences_.contains(retained.message.sequence) ||
           retained.outcome.outcome_time > record_.first_time + limits.duration;
  };
  if (record_.size == 0 || record_.size >= limits.size ||
      written_sequences_.count_values() + block.size() > kMaxFileMessageCount ||
      std::ranges::any_of(std::views::values(block), needs_new_file)) {
    return false;
  }
  return write_block(directory, log_id, block);
}

Status RetainedWriter::create_file(Directory& directory, const UniqueId& log_id, const Block& block,
                                   std::uint64_t id) {
  record_ = {.id = id};
  written_sequences_.clear();
  const Result<bool> result = write_block(directory, log_id, block);
  return result ? Status() : result.error();
}

Result<bool> RetainedWriter::write_block(Directory& directory, const UniqueId& log_id,
                                         const Block& block) {
  for (const std::uint64_t sequence : std::views::keys(block)) {
    written_sequences_.insert_value(sequence);
  }
  return append_retained_block(directory, log_id, block, record_);
}

}  // namespace pullwire
