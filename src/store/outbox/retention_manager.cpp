#include "store/outbox/retention_manager.hpp"

#include <ranges>

#include "store/outbox/outbox_recovery.hpp"

namespace pullwire {
namespace {

/// Each checkpoint rewrites the buffered messages of all connections, which this bounds.
constexpr std::uint64_t kMaxTotalBufferCharge = 8_MiB;
/// A block has up to 8 KiB of zeros.
constexpr std::uint64_t kMinBufferLimit = 32_KiB;
/// Bounds the payloads that a commit reads from segments before it writes them.
constexpr std::uint64_t kMaxBlockCharge = 4_MiB;
/// A file holds about one part in this many of a connection's share, and of the retention.
constexpr std::uint64_t kFilesPerShare = 16;

}  // namespace

bool is_retaining_record(const RetentionRecord& record) {
  return !std::holds_alternative<RetentionHorizon>(record) &&
         !std::holds_alternative<StoredDiscard>(record);
}

RetentionManager::RetentionManager(const RetentionLimits& limits, OutboxState& state,
                                   std::uint64_t& state_size, Directory& directory,
                                   const UniqueId& log_id, std::uint64_t& next_file_id,
                                   OutboxReader& reader)
    : limits_(limits),
      state_(state),
      state_size_(state_size),
      directory_(directory),
      log_id_(log_id),
      next_file_id_(next_file_id),
      reader_(reader) {}

Status RetentionManager::reconcile_files() {
  const auto ids = list_file_ids(directory_, kRetainedSuffix);
  if (!ids) {
    return ids.error();
  }
  std::set<std::uint64_t> unused_ids(ids->begin(), ids->end());
  for (const auto& [name, connection] : state_.connections) {
    change_state(name, [&](RetentionState& retention) {
      retention.evict_missing_files(*ids);
      std::ignore = retention.take_unused_file_ids();
    });
    for (const RetainedFile& file : connection.get_retention().get_files()) {
      unused_ids.erase(file.id);
    }
  }
  for (const std::uint64_t id : unused_ids) {
    remove_file(id);
  }
  changed_names_.clear();
  return {};
}

std::vector<OutboxRecord> RetentionManager::list_opening_discards() const {
  std::vector<OutboxRecord> records;
  for (const auto& [name, connection] : state_.connections) {
    const RetentionState& retention = connection.get_retention();
    IntervalSet finished = retention.get_sequences().subtract(retention.get_replayed_sequences());
    if (!is_enabled() && (!finished.empty() || retention.get_horizon().time)) {
      records.push_back({name, StoredDiscard{std::move(finished)}});
    }
  }
  return records;
}

std::optional<RetainedMessage> RetentionManager::load_message(const std::string& name,
                                                              const StoredOutcome& outcome) {
  RetainedMessage retained =
      (outcome.is_replayed ? reader_ : segment_reader_).read_finished_message(name, outcome);
  // A damaged message whose replay has changed its outcome may lack its tag. Its discard raises the
  // horizon to the highest tag of its file.
  const bool is_refusal =
      !outcome.changed_from && (retained.outcome.outcome == Outcome::rejected ||
                                retained.outcome.outcome == Outcome::not_delivered);
  return is_refusal || !retained.message.is_damaged ? std::optional(std::move(retained))
                                                    : std::nullopt;
}

Result<std::vector<RetentionRecord>> RetentionManager::prepare_commit(
    const std::string& name, std::span<const StoredOutcome* const> outcomes, bool retains_messages,
    bool may_wait) {
  const ConnectionState& connection = state_.get_connection(name);
  Batch batch;
  if (!is_enabled() && connection.get_retention().is_unused()) {
    return std::move(batch.records);
  }
  Status status;
  for (const StoredOutcome* outcome : outcomes) {
    status = status ? add_outcome(name, *outcome, is_enabled() && retains_messages, batch) : status;
  }
  if (status = status ? write_due_block(name, may_wait, batch) : status; !status) {
    return status.error();
  }
  for (auto& [sequence, retained] : batch.messages) {
    if (connection.get_residents().contains(sequence)) {
      batch.records.emplace_back(RetainedResident{std::move(retained.outcome)});
    } else {
      batch.records.emplace_back(std::move(retained));
    }
  }
  is_eviction_due_ |= batch.charge > free_size_;
  free_size_ -= std::min(free_size_, batch.charge);
  describe_unretained_messages(connection, batch);
  return std::move(batch.records);
}

Status RetentionManager::add_outcome(const std::string& name, const StoredOutcome& outcome,
                                     bool retains_message, Batch& batch) {
  batch.latest_time = std::max(batch.latest_time, outcome.outcome_time);
  std::optional<RetainedMessage> retained =
      retains_message && outcome.outcome_time != 0 ? load_message(name, outcome) : std::nullopt;
  if (!retained) {
    const ConnectionState& connection = state_.get_connection(name);
    // A silent outcome may be that of a message whose tag is lost.
    const std::optional<std::uint64_t> tag =
        outcome.is_silent ? connection.get_last_stored_tag() : outcome.tag;
    batch.horizon = {std::max(batch.latest_time, current_time_),
                     std::max(batch.horizon.max_tag, tag)};
    if (connection.get_retention().get_sequences().contains(outcome.sequence)) {
      batch.discard.sequences.insert_value(outcome.sequence);
    }
    return {};
  }
  batch.charge += get_retained_charge(retained->message, retained->outcome);
  batch.messages.insert_or_assign(batch.messages.end(), outcome.sequence, std::move(*retained));
  if (batch.charge <
      std::min(kMaxBlockCharge, std::max(get_file_limits().size, get_buffer_limit()))) {
    return {};
  }
  return write_block(name, batch.take_messages(), batch.records);
}

Status RetentionManager::write_due_block(const std::string& name, bool may_wait, Batch& batch) {
  if (batch.messages.empty()) {
    return {};
  }
  const RetentionState& retention = state_.get_connection(name).get_retention();
  const std::uint64_t buffer_charge =
      writing_names_.contains(name) ? 0 : retention.get_buffer_charge();
  if (buffer_charge != 0 &&
      batch.latest_time > retention.get_first_buffer_time() + get_file_limits().duration) {
    // In the same file, the new messages would delay the eviction of the buffered ones.
    return write_block(name, {}, batch.records);
  }
  return buffer_charge + batch.charge >= get_buffer_limit() * (may_wait ? 2 : 1)
             ? write_block(name, batch.take_messages(), batch.records)
             : Status();
}

void RetentionManager::describe_unretained_messages(const ConnectionState& connection,
                                                    Batch& batch) const {
  if (!batch.discard.sequences.empty()) {
    batch.records.emplace_back(std::move(batch.discard));
  }
  const bool has_horizon = connection.get_retention().get_horizon().time.has_value();
  if (!is_enabled()) {
    // No record will describe the messages that finish from now on.
    if (has_horizon) {
      batch.records.emplace_back(RetentionHorizon());
    }
    return;
  }
  if (!has_horizon && batch.latest_time != 0) {
    batch.records.emplace_back(connection.estimate_horizon(batch.latest_time));
  }
  if (batch.horizon.time && (has_horizon || batch.latest_time != 0)) {
    batch.records.emplace_back(batch.horizon);
  }
}

Status RetentionManager::write_block(const std::string& name, RetainedWriter::Block block,
                                     std::vector<RetentionRecord>& records) {
  RetainedWriter& writer = writers_[name];
  if (writing_names_.insert(name).second) {
    const RetentionState& retention = state_.get_connection(name).get_retention();
    writer.start_commit(retention);
    // A replayed message keeps its new outcome.
    block.insert(retention.get_buffer().begin(), retention.get_buffer().end());
  }
  const Result<bool> is_appended =
      writer.append_block(directory_, log_id_, block, get_file_limits());
  if (!is_appended) {
    return is_appended.error();
  }
  if (!*is_appended) {
    uncommitted_files_.emplace(next_file_id_, name);
    if (Status status = writer.create_file(directory_, log_id_, block, next_file_id_++); !status) {
      return status;
    }
  }
  records.emplace_back(writer.get_record());
  is_eviction_due_ = true;
  return {};
}

std::uint64_t RetentionManager::get_buffer_limit() const {
  return std::min(limits_.max_buffer_charge,
                  std::max(kMinBufferLimit, std::min(kMaxTotalBufferCharge / connection_count_,
                                                     get_file_limits().size)));
}

RetainedFileLimits RetentionManager::get_file_limits() const {
  return {std::min(limits_.max_file_size, share_ / kFilesPerShare),
          limits_.max_age / kFilesPerShare};
}

void RetentionManager::finish_connection_commit(const std::string& name) {
  const auto entry = state_.connections.find(name);
  if (entry == state_.connections.end()) {
    return;
  }
  RetentionState& retention = entry->second.get_retention();
  if (!is_enabled() && retention.is_unused()) {
    return;
  }
  for (const std::uint64_t id : retention.take_unused_file_ids()) {
    remove_file(id);
  }
  if (retention.get_replayed_sequences().empty()) {
    reader_.close_retained_files(name);
  }
  changed_names_.insert(name);
}

void RetentionManager::finish_commit() {
  writing_names_.clear();
  remove_uncommitted_files();
  if (is_eviction_due_) {
    evict_due_messages();
  }
}

void RetentionManager::fail_commit(bool may_be_stored) {
  // A recovered commit may name the appended blocks, so nothing may overwrite them.
  for (const std::string& name : std::exchange(writing_names_, {})) {
    writers_.erase(name);
  }
  if (!may_be_stored) {
    remove_uncommitted_files();
  }
}

void RetentionManager::remove_uncommitted_files() {
  for (const auto& [id, name] : std::exchange(uncommitted_files_, {})) {
    if (state_.get_connection(name).get_retention().find_file(id) == nullptr) {
      remove_file(id);
    }
  }
}

void RetentionManager::update(const RetentionUpdate& update) {
  current_time_ = update.current_time;
  evicts_by_age_ = update.evicts_by_age;
  for (const auto& [name, may_evict] : update.eviction_permits) {
    if (may_evict) {
      is_eviction_due_ |= permitted_names_.insert(name).second;
    } else {
      permitted_names_.erase(name);
    }
  }
  if (is_eviction_due_ ||
      current_time_ >= eviction_time_ + get_eviction_interval(limits_.max_age) / 2) {
    evict_due_messages();
  }
}

RetentionSummaries RetentionManager::take_changes() {
  RetentionSummaries summaries;
  for (const std::string& name : std::exchange(changed_names_, {})) {
    summaries.emplace_hint(summaries.end(), name,
                           state_.get_connection(name).summarize_retention());
  }
  return summaries;
}

void RetentionManager::evict_due_messages() {
  is_eviction_due_ = false;
  eviction_time_ = current_time_;
  if (!is_enabled()) {
    return;
  }
  std::uint64_t total_size = 0;
  std::uint64_t pending_size = 0;
  connection_count_ = permitted_names_.size();
  for (const auto& [name, connection] : state_.connections) {
    const std::uint64_t size = connection.get_retention().get_byte_count();
    total_size += size;
    pending_size += connection.get_usage();
    connection_count_ += size != 0 && !permitted_names_.contains(name) ? 1 : 0;
  }
  connection_count_ = std::max<std::uint64_t>(connection_count_, 1);
  // Nothing is evicted during an outage, so on a small disk its backlog needs room beforehand.
  const Result<std::uint64_t> free_space = directory_.get_free_space();
  const std::uint64_t max_size =
      std::min(limits_.max_size, (free_space ? *free_space : UINT64_MAX) / kRetentionSpaceDivisor +
                                     (total_size + pending_size) / kRetentionSpaceDivisor);
  share_ = max_size / connection_count_;

  for (const std::string& name : permitted_names_) {
    const ConnectionState& connection = state_.get_connection(name);
    const RetentionState& retention = connection.get_retention();
    if (const RetentionHorizon horizon = connection.estimate_horizon(current_time_);
        !retention.get_horizon().time && horizon.time != 0) {
      change_state(name, [&](RetentionState& changed) { changed.apply_record(horizon); });
    }
    while (const std::optional<std::uint64_t> time = retention.find_eviction_time()) {
      const std::uint64_t size = retention.get_byte_count();
      const bool is_old =
          evicts_by_age_ && current_time_ - std::min(current_time_, *time) > limits_.max_age;
      if (!is_old && (total_size <= max_size || size <= share_)) {
        break;
      }
      change_state(name, &RetentionState::evict_oldest);
      total_size -= size - retention.get_byte_count();
    }
  }
  free_size_ = max_size - std::min(max_size, total_size);
}

bool RetentionManager::evict_for_space() {
  const std::string* largest_name = nullptr;
  std::uint64_t largest_size = 0;
  for (const std::string& name : permitted_names_) {
    const RetentionState& retention = state_.get_connection(name).get_retention();
    if (retention.get_byte_count() > largest_size && retention.find_eviction_time()) {
      largest_name = &name;
      largest_size = retention.get_byte_count();
    }
  }
  if (largest_name != nullptr) {
    change_state(*largest_name, &RetentionState::evict_oldest);
  }
  return largest_name != nullptr;
}

void RetentionManager::change_state(const std::string& name,
                                    const std::function<void(RetentionState&)>& change) {
  RetentionState& retention = state_.connections.at(name).get_retention();
  state_size_ -= retention.estimate_encoded_size();
  change(retention);
  state_size_ += retention.estimate_encoded_size();
  for (const std::uint64_t id : retention.take_unused_file_ids()) {
    remove_file(id);
  }
  changed_names_.insert(name);
}

// The next opening removes what fails here.
void RetentionManager::remove_file(std::uint64_t id) {
  reader_.close_file(id);
  segment_reader_.close_file(id);
  std::ignore = directory_.remove_file(make_file_name(id, kRetainedSuffix));
}

}  // namespace pullwire
