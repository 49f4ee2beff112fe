#include "store/outbox/directory_outbox.hpp"

#include <fmt/core.h>

#include <ranges>
#include <set>

#include "store/log/log.hpp"
#include "store/outbox/fingerprint_copier.hpp"
#include "store/outbox/outbox_reader.hpp"
#include "store/outbox/outbox_recovery.hpp"
#include "store/outbox/withdrawal_file.hpp"
#include "wire/stream_id.hpp"

namespace pullwire {
namespace {

constexpr LogFormat kOutboxFormat{.name = "outbox", .magic = {'P', 'W', 'O', 'B'}, .version = 3};

/// Opening reads the tags of a connection whose usage is at most this.
constexpr std::uint64_t kMaxEagerUsage = 64_MiB;
/// This many outcomes are committed without a reserve if no other one waits for its
/// acknowledgement. An outbox of format 1 or 2 on a full disk has no reserve.
constexpr std::ptrdiff_t kUnreservedOutcomeCount = 64;

template <typename Change>
bool holds_change(const OutboxRecord& record) {
  return std::holds_alternative<Change>(record.change);
}

/// What one commit adds to a connection.
struct Addition {
  std::vector<const StoredMessage*> messages;
  std::uint64_t charge = 0;
  std::optional<StreamStart> stream;
  /// If not empty, these hold `messages`, which then bypass the journal.
  std::vector<StoredSegment> segments;
  /// The connection's `last_stored_tag` after the commit.
  std::optional<std::uint64_t> last_tag;
  /// The segments whose `fingerprints` the commit copies to the journal.
  std::vector<StoredSegment> copied_segments;
  std::vector<StoredFingerprints> fingerprints;
};

/// By name, for each connection that has a record in the commit.
using Additions = std::map<std::string, Addition>;

Additions collect_additions(std::span<const OutboxRecord> records, const OutboxState& state) {
  Additions additions;
  for (const OutboxRecord& record : records) {
    const auto [entry, is_new] = additions.try_emplace(record.connection_name);
    Addition& addition = entry->second;
    if (is_new) {
      addition.last_tag = state.get_connection(record.connection_name).get_last_stored_tag();
    }
    if (const auto* message = std::get_if<StoredMessage>(&record.change)) {
      addition.messages.push_back(message);
      addition.charge += get_message_charge(message->payload.bytes.size());
      addition.last_tag =
          std::max(message->tag, message->keeps_higher_tag ? addition.last_tag.value_or(0) : 0);
    } else if (const auto* start = std::get_if<StreamStart>(&record.change)) {
      addition.stream = *start;
    } else if (const auto* last_tag = std::get_if<StoredLastTag>(&record.change)) {
      addition.last_tag = last_tag->tag;
    }
  }
  return additions;
}

/// Calls `handle(connection_name, record)` for what a commit writes to the journal.
template <typename Handler>
void visit_journal_records(std::span<const OutboxRecord> records, const Additions& additions,
                           const Handler& handle) {
  for (const OutboxRecord& record : records) {
    if (!holds_change<StoredMessage>(record) ||
        additions.at(record.connection_name).segments.empty()) {
      std::visit([&](const auto& change) { handle(record.connection_name, change); },
                 record.change);
    }
  }
  for (const auto& [name, addition] : additions) {
    for (const StoredSegment& segment : addition.segments) {
      handle(name, segment);
    }
    for (const StoredFingerprints& fingerprints : addition.fingerprints) {
      handle(name, fingerprints);
    }
    if (!addition.messages.empty() && addition.last_tag != addition.messages.back()->tag) {
      handle(name, StoredLastTag{addition.last_tag});
    }
  }
}

/// Describes `state` after the commit of `records`, without its outcomes and acknowledgements.
StoredSnapshot make_snapshot(const OutboxState& state, std::span<const OutboxRecord> records,
                             const Additions& additions) {
  RecordEncoder encoder;
  for (const auto& [name, connection] : state.connections) {
    encoder.set_connection(name);
    connection.encode_summary(encoder);
  }
  for (const OutboxRecord& record : records) {
    if (holds_change<StreamStart>(record) || holds_change<StoredCancellation>(record) ||
        holds_change<StoredCancelRequest>(record) || holds_change<StoredReceiptStoreId>(record) ||
        holds_change<StoredAttachState>(record) || holds_change<StoredPassedTag>(record)) {
      encoder.set_connection(record.connection_name);
      std::visit([&](const auto& change) { encoder.add_record(change); }, record.change);
    }
  }
  for (const auto& [name, addition] : additions) {
    if (!addition.messages.empty()) {
      const std::uint64_t next_sequence = addition.messages.back()->sequence + 1;
      encoder.set_connection(name);
      encoder.add_record(StoredSettlement{{next_sequence, next_sequence}});
      encoder.add_record(StoredLastTag{addition.last_tag});
    }
  }
  StoredSnapshot snapshot{.commit_number = state.commit_number + 1};
  for (const ByteSpan piece : encoder.get_records()) {
    snapshot.records.insert(snapshot.records.end(), piece.begin(), piece.end());
  }
  return snapshot;
}

RecoveredOutbox export_outbox(const OutboxState& state, OutboxReader& reader) {
  RecoveredOutbox outbox{
      .usage = state.get_usage(), .damage_report = state.damage_report, .clock = state.clock};
  for (const auto& [name, connection] : state.connections) {
    outbox.connections[name] = connection.export_connection();
    outbox.connections[name].backlog = reader.measure_backlog(name);
  }
  return outbox;
}

class DirectoryOutbox final : public OutboxStore {
 public:
  DirectoryOutbox(Log log, OutboxState state, const LogOptions& options,
                  std::uint64_t segment_charge, std::uint64_t first_segment_id)
      : log_(std::move(log)),
        state_(std::move(state)),
        reserve_size_(std::max(options.min_checkpoint_offset / 4, 2 * kLogBlockSize)),
        segment_charge_(segment_charge),
        next_segment_id_(first_segment_id) {
    for (const auto& [name, connection] : state_.connections) {
      update_unfinished_names(name, connection);
    }
  }

  Result<RecoveredOutbox> finish_opening(std::vector<std::uint64_t> unused_segment_ids) {
    unused_segment_ids_ = std::move(unused_segment_ids);
    Status status = sync_segments();
    // What was salvaged becomes durable with a commit.
    if (status && !log_.get_description().damage.empty()) {
      status = commit_to_journal({}, {});
    }
    if (status && log_.get_version() != kOutboxFormat.version) {
      status = import_earlier_format();
    }
    if (status && !unused_segment_ids_.empty()) {
      // These must not return after a power loss: later segments reuse their sequences.
      remove_unused_segments();
      status = log_.get_directory().sync_entries();
    }
    status = status ? apply_withdrawals() : status;
    if (!status) {
      return status.error();
    }
    remove_read_error_files();
    std::ignore = reserve_space(reserve_size_);
    RecoveredOutbox outbox = export_outbox(state_, reader_);
    for (auto& [name, connection] : outbox.connections) {
      if (outbox.usage[name] <= kMaxEagerUsage) {
        auto tags = read_tags(name, connection.pending_messages);
        connection.pending_tags = tags ? std::optional(std::move(*tags)) : std::nullopt;
      }
    }
    return outbox;
  }

  Status commit_records(std::span<const OutboxRecord> records) override {
    may_hold_failed_commit_ = false;
    // The segments of a failed commit stay until another has replaced it, and must not pile up.
    if (Status status = unused_segment_ids_.empty() ? Status() : commit_to_journal({}, {});
        !status) {
      may_hold_failed_commit_ = false;
      return status;
    }
    may_hold_failed_commit_ = false;
    Additions additions = collect_additions(records, state_);
    Status status = write_segments(records, additions);
    if (status) {
      copy_fingerprints(records.size(), additions);
      status = commit_to_journal(records, additions);
    }
    if (!status && !may_hold_failed_commit_) {
      remove_unused_segments();
    }
    return status;
  }

  bool may_hold_failed_commit() const override { return may_hold_failed_commit_; }
  std::uint64_t get_usage(const std::string& connection_name) const override {
    return state_.get_connection(connection_name).get_usage();
  }
  StoredBacklog measure_backlog(const std::string& connection_name) override {
    return reader_.measure_backlog(connection_name);
  }

  Status note_withdrawals(std::span<const Withdrawal> withdrawals) override {
    return write_withdrawal_file(log_.get_directory(), log_id_, withdrawals);
  }

  Status repair_journal() override {
    const Result<bool> is_cut_short = log_.is_cut_short();
    if (!is_cut_short) {
      return is_cut_short.error();
    }
    return *is_cut_short ? commit_to_journal({}, {}) : Status();
  }

  Result<OutboxReadResult> read_messages(const OutboxRead& read) override {
    // A device that takes no write either may come back with all of its data.
    if (Status status = read.skips_unreadable_blocks ? commit_to_journal({}, {}) : Status();
        !status) {
      return status.error();
    }
    return reader_.read_messages(read);
  }
  Result<std::vector<OutboxEntry>> read_entries(const std::string& connection_name,
                                                std::uint64_t first_sequence,
                                                std::uint64_t current_time) override {
    return reader_.read_entries(connection_name, first_sequence, current_time);
  }
  Result<std::vector<std::uint64_t>> read_tags(const std::string& connection_name,
                                               const IntervalSet& sequences) override {
    return reader_.read_tags(connection_name, sequences);
  }

 private:
  /// Writes the state as a checkpoint of the current format. The earlier frames stay valid until
  /// that checkpoint is durable.
  Status import_earlier_format() {
    FrameBody state;
    write_state(state);
    Status status = reserve_space(reserve_size_);
    if (status = status ? log_.upgrade_format(state) : status; status) {
      return status;
    }
    return Error{status.error().code,
                 fmt::format("{}. The outbox keeps its messages in log format {}. Its import needs "
                             "up to {} free bytes; free that space and open it again",
                             status.error().message, log_.get_version(),
                             2 * get_required_size(state_size_ + reserve_size_))};
  }

  /// Files that were moved or restored from a backup may exist only in the page cache. A segment
  /// that cannot be opened is reported when it is read.
  Status sync_segments() {
    for (const auto& [name, connection] : state_.connections) {
      for (const StoredSegment& segment : std::views::values(connection.get_segments())) {
        const auto file = log_.get_directory().open_file(get_segment_name(segment.id));
        if (Status status = file && *file != nullptr ? (*file)->sync_data() : Status(); !status) {
          return status;
        }
      }
    }
    return {};
  }

  void remove_read_error_files() {
    const auto names = log_.get_directory().list_files();
    for (const std::string& name : names ? *names : std::vector<std::string>()) {
      if (name.starts_with(fmt::format("{}{}", kOutboxFormat.name, kReadErrorInfix))) {
        std::ignore = log_.get_directory().remove_file(name);
      }
    }
  }

  Status apply_withdrawals() {
    const auto records = read_withdrawal_file(log_.get_directory(), log_id_, state_);
    if (!records) {
      return records.error();
    }
    return records->empty() ? Status() : commit_records(*records);
  }

  Status write_segments(std::span<const OutboxRecord> records, Additions& additions) {
    for (auto& [name, addition] : additions) {
      const std::uint64_t charge =
          state_.get_connection(name).get_resident_charge() + addition.charge;
      if (!addition.messages.empty() && charge >= segment_charge_) {
        const StoredSnapshot snapshot = make_snapshot(state_, records, additions);
        if (Status status = write_connection_segments(name, charge, snapshot, addition); !status) {
          return status;
        }
      }
    }
    return unused_segment_ids_.empty() ? Status() : log_.get_directory().sync_entries();
  }

  /// Writes the connection's resident and added messages, which have `charge` in all.
  Status write_connection_segments(const std::string& name, std::uint64_t charge,
                                   const StoredSnapshot& snapshot, Addition& addition) {
    const ConnectionState& connection = state_.get_connection(name);
    std::vector<StreamStart> streams = connection.get_streams();
    if (addition.stream) {
      streams.push_back(*addition.stream);
    }
    std::vector<const StoredMessage*> messages;
    for (const StoredMessage& message : std::views::values(connection.get_residents())) {
      messages.push_back(&message);
    }
    messages.insert(messages.end(), addition.messages.begin(), addition.messages.end());
    for (std::span<const StoredMessage* const> remaining = messages; !remaining.empty();) {
      // The last segment also takes a remainder that is too small for another.
      const std::uint64_t end_charge = charge < 2 * segment_charge_ ? 0 : charge - segment_charge_;
      std::size_t count = 0;
      do {
        charge -= get_message_charge(remaining[count++]->payload.bytes.size());
      } while (charge > end_charge);
      unused_segment_ids_.push_back(next_segment_id_);
      const auto segment =
          write_segment(log_.get_directory(), log_.get_id(), next_segment_id_++, name, streams,
                        connection.find_unfinished_sequence(), snapshot, remaining.first(count));
      if (!segment) {
        return segment.error();
      }
      addition.segments.push_back(*segment);
      remaining = remaining.subspan(count);
    }
    return {};
  }

  /// On a full disk, the copies wait for a later commit, because they must not stop the drain.
  void copy_fingerprints(std::size_t record_count, Additions& additions) {
    // Two copies of 4 bytes for each message, and the headers of their records.
    constexpr std::uint64_t kSizePerMessage = 9;
    std::uint64_t required_size = reserve_size_;
    for (auto& [name, addition] : additions) {
      std::vector<StoredSegment> segments = fingerprint_copiers_[name].select_segments(
          state_.get_connection(name), addition.segments, record_count);
      for (const StoredSegment& segment : segments) {
        required_size += kSizePerMessage * std::min(segment.sequences.end - segment.sequences.begin,
                                                    segment.charge / kMinMessageCharge);
      }
      if (!segments.empty() && reserve_space(required_size)) {
        addition.fingerprints = read_fingerprints(log_.get_directory(), log_id_, segments);
        addition.copied_segments = std::move(segments);
      }
    }
  }

  FrameBody encode_changes(std::span<const OutboxRecord> records,
                           const Additions& additions) const {
    RecordEncoder encoder;
    // Any intact commit then names the messages that damage has destroyed before it, which its
    // own tags would otherwise hide from an application that continues after the last one.
    for (const std::string& name : unfinished_names_) {
      if (additions.contains(name)) {
        continue;
      }
      encoder.set_connection(name);
      // Only the attach state ties a former connection, which gets no message, to its group.
      if (active_names_.contains(name)) {
        state_.get_connection(name).encode_short_summary(encoder);
      } else {
        state_.get_connection(name).encode_summary(encoder);
      }
    }
    for (const std::string& name : std::views::keys(additions)) {
      if (const auto entry = state_.connections.find(name); entry != state_.connections.end()) {
        encoder.set_connection(name);
        entry->second.encode_summary(encoder);
        fingerprint_copiers_.at(name).restate_fingerprints(entry->second, encoder);
      }
    }
    visit_journal_records(records, additions, [&](const std::string& name, const auto& record) {
      encoder.set_connection(name);
      encoder.add_record(record);
    });
    FrameBody changes;
    write_block(BlockKind::changes, log_.get_id(), state_.commit_number + 1, encoder, changes);
    return changes;
  }

  void write_state(FrameBody& body) const {
    RecordEncoder encoder;
    state_.encode_state(encoder);
    write_block(BlockKind::state, log_.get_id(), state_.commit_number, encoder, body);
  }

  Status commit_to_journal(std::span<const OutboxRecord> records, const Additions& additions) {
    const FrameBody changes = encode_changes(records, additions);
    if (Status status = reserve_space_for(records, changes); !status) {
      return status;
    }
    if (Status status = log_.commit_changes(changes, state_size_,
                                            std::bind_front(&DirectoryOutbox::write_state, this));
        !status) {
      may_hold_failed_commit_ = log_.has_written_changes();
      return status;
    }
    ++state_.commit_number;
    state_size_ -= state_.estimate_encoded_size(std::views::keys(additions));
    for (const auto& [name, addition] : additions) {
      if (!addition.messages.empty()) {
        active_names_.insert(name);
      }
      fingerprint_copiers_.at(name).finish_commit(state_.get_connection(name),
                                                  addition.copied_segments);
    }
    visit_journal_records(records, additions, [this](const std::string& name, const auto& record) {
      state_.apply_record(name, record);
    });
    // If this commit has written segments, there are no others.
    if (!records.empty()) {
      unused_segment_ids_.clear();
    }
    for (const std::string& name : std::views::keys(additions)) {
      if (const auto entry = state_.connections.find(name); entry != state_.connections.end()) {
        entry->second.collect_garbage(unused_segment_ids_);
        update_unfinished_names(name, entry->second);
      }
    }
    state_size_ += state_.estimate_encoded_size(std::views::keys(additions));
    remove_unused_segments();
    return {};
  }

  void update_unfinished_names(const std::string& name, const ConnectionState& connection) {
    if (connection.has_unfinished_messages()) {
      unfinished_names_.insert(name);
    } else {
      unfinished_names_.erase(name);
    }
  }

  /// Returns whether `record` is an outcome that takes more of the journal than its message did.
  bool is_growing_outcome(const OutboxRecord& record) const {
    const auto* outcome = std::get_if<StoredOutcome>(&record.change);
    if (outcome == nullptr) {
      return false;
    }
    const auto& residents = state_.get_connection(record.connection_name).get_residents();
    const auto message = residents.find(outcome->sequence);
    return message == residents.end() ||
           2 * (outcome->rejection_reason.size() + outcome->reply.size()) >
               get_message_charge(message->second.payload.bytes.size());
  }

  /// Messages leave room for outcomes, and outcomes for acknowledgements, which shrink the state.
  Status reserve_space_for(std::span<const OutboxRecord> records, const FrameBody& changes) {
    std::vector<ByteSpan> pieces;
    changes.append_pieces(pieces);
    const std::uint64_t size = get_required_size(state_size_ + count_bytes(pieces));
    if (std::ranges::any_of(records, holds_change<StoredMessage>)) {
      return log_.reserve_space(size + reserve_size_);
    }
    const std::ptrdiff_t outcome_count =
        std::ranges::count_if(records, holds_change<StoredOutcome>);
    const Status status = log_.reserve_space(size + reserve_size_ / 2);
    const bool is_exempt =
        std::ranges::none_of(records,
                             std::bind_front(&DirectoryOutbox::is_growing_outcome, this)) ||
        (outcome_count <= kUnreservedOutcomeCount &&
         std::ranges::all_of(state_.connections, [](const auto& entry) {
           return entry.second.get_outcomes().empty();
         }));
    return is_exempt ? Status() : status;
  }

  /// Returns the size that each of the two files needs for a checkpoint of `body_size` bytes.
  static std::uint64_t get_required_size(std::uint64_t body_size) {
    return body_size + 2 * kLogBlockSize;
  }

  Status reserve_space(std::uint64_t extra_size) {
    return log_.reserve_space(get_required_size(state_size_ + extra_size));
  }

  /// The next opening removes what fails here.
  void remove_unused_segments() {
    for (const std::uint64_t id : std::exchange(unused_segment_ids_, {})) {
      reader_.close_segment(id);
      std::ignore = log_.get_directory().remove_file(get_segment_name(id));
    }
  }

  Log log_;
  /// A copy, since each commit writes the one in `log_`.
  const UniqueId log_id_ = log_.get_id();
  OutboxState state_;
  /// The estimate of its encoded size, which a commit updates for its own connections.
  std::uint64_t state_size_ = state_.estimate_encoded_size(std::views::keys(state_.connections));
  OutboxReader reader_{state_, log_.get_directory(), log_.get_id()};
  /// By connection name.
  std::map<std::string, FingerprintCopier> fingerprint_copiers_;
  /// The connections that have a pending message or an unacknowledged outcome.
  std::set<std::string> unfinished_names_;
  /// The connections that have stored a message since the opening.
  std::set<std::string> active_names_;
  std::uint64_t reserve_size_;
  std::uint64_t segment_charge_;
  std::uint64_t next_segment_id_;
  /// The segment files that `state_` does not name.
  std::vector<std::uint64_t> unused_segment_ids_;
  bool may_hold_failed_commit_ = false;
};

/// A new journal would take the segment files for those of failed commits, and remove them.
Status check_journal_presence(FileSystem& file_system, const std::filesystem::path& directory) {
  const auto files =
      open_log_files(file_system, directory, kOutboxFormat, DirectoryAccess::read_only);
  const Result<bool> has_journal = files ? has_log(*files) : files.error();
  if (!has_journal || *has_journal) {
    return {};
  }
  if (const auto ids = list_segments(*files->directory); !ids || !ids->empty()) {
    return ids ? Error{ErrorCode::corrupt_storage,
                       fmt::format("{} has segment files, but its file {} is missing",
                                   directory.string(), kOutboxFormat.get_file_name(0))}
               : ids.error();
  }
  return {};
}

/// What an OutboxInspection's reader refers to.
struct InspectedOutbox {
  InspectedOutbox(OutboxState recovered_state, std::unique_ptr<Directory> opened_directory,
                  const UniqueId& log_id)
      : state(std::move(recovered_state)),
        directory(std::move(opened_directory)),
        reader(state, *directory, log_id, true) {}

  OutboxState state;
  std::unique_ptr<Directory> directory;
  OutboxReader reader;
};

}  // namespace

Result<OpenedOutbox> open_directory_outbox(FileSystem& file_system, RandomSource& random,
                                           const std::filesystem::path& directory,
                                           const LogOptions& options,
                                           std::uint64_t segment_charge) {
  if (Status status = check_journal_presence(file_system, directory); !status) {
    return status.error();
  }
  OutboxRecovery recovery;
  Result<Log> log = Log::open(file_system, random, directory, kOutboxFormat, options,
                              recovery.get_replay_callback(), recovery.get_salvage_callback());
  auto unused_segment_ids =
      log ? recovery.finish_recovery(log->get_directory(), log->get_description(),
                                     draw_stream_id(random))
          : log.error();
  if (!unused_segment_ids) {
    return unused_segment_ids.error();
  }
  OutboxIdentity identity{log->get_id(), recovery.get_state().names};
  // Random ids keep a journal from naming a segment of a copy of the outbox. No id is 0.
  auto store =
      std::make_unique<DirectoryOutbox>(std::move(*log), std::move(recovery.get_state()), options,
                                        segment_charge, random.draw_value<std::uint64_t>() / 2 + 1);
  auto recovered = store->finish_opening(std::move(*unused_segment_ids));
  if (!recovered) {
    return recovered.error();
  }
  return OpenedOutbox{std::move(store), std::move(*recovered), std::move(identity)};
}

Status bind_outbox_names(OpenedOutbox& outbox, const OutboxNames& names) {
  OutboxNames bound = outbox.identity.names;
  if (bound.sender_name.empty() && outbox.recovered.connections.empty()) {
    bound.sender_name = names.sender_name;
  }
  if (!bound.sender_name.empty() && bound.sender_name != names.sender_name) {
    return Error{ErrorCode::invalid_argument,
                 fmt::format("the outbox belongs to the sender '{}', but credentials has the name "
                             "'{}'; give each sender its own outbox directory",
                             bound.sender_name, names.sender_name)};
  }
  if (!names.outbox_name.empty() && names.outbox_name != bound.outbox_name) {
    if (!bound.outbox_name.empty()) {
      return Error{ErrorCode::invalid_argument,
                   fmt::format("the outbox name is '{}'; expected its stored name '{}'",
                               names.outbox_name, bound.outbox_name)};
    }
    bound.outbox_name = names.outbox_name;
  }
  if (bound == outbox.identity.names) {
    return {};
  }
  outbox.identity.names = bound;
  const OutboxRecord record{.change = std::move(bound)};
  return outbox.store->commit_records({&record, 1});
}

Result<OutboxInspection> inspect_outbox(FileSystem& file_system,
                                        const std::filesystem::path& directory) {
  OutboxRecovery recovery;
  const Status presence = check_journal_presence(file_system, directory);
  const auto log =
      presence ? inspect_log(file_system, directory, kOutboxFormat, recovery.get_replay_callback(),
                             recovery.get_salvage_callback())
               : presence.error();
  auto opened =
      log ? file_system.open_directory(directory, DirectoryAccess::read_only) : log.error();
  if (const auto ids =
          opened ? recovery.finish_recovery(**opened, *log, StreamId()) : opened.error();
      !ids) {
    return ids.error();
  }
  const auto withdrawals = read_withdrawal_file(**opened, log->log_id, recovery.get_state());
  if (!withdrawals) {
    return withdrawals.error();
  }
  visit_journal_records(*withdrawals, {}, [&](const std::string& name, const auto& record) {
    recovery.get_state().apply_record(name, record);
  });
  const auto outbox = std::make_shared<InspectedOutbox>(std::move(recovery.get_state()),
                                                        std::move(*opened), log->log_id);
  return OutboxInspection{*log,
                          export_outbox(outbox->state, outbox->reader),
                          outbox->state.names,
                          {outbox, &outbox->reader}};
}

}  // namespace pullwire
