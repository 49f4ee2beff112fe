#include "receive/file_batch.hpp"

#include <fmt/format.h>

#include <future>
#include <map>
#include <set>

#include "common/errors.hpp"
#include "files/file_io.hpp"

namespace pullwire::tool {
namespace {

/// On a busy disk, concurrent syncs share their waits. See journal/file-transfer.md.
void sync_concurrently(const std::map<std::string, UniqueDescriptor>& files) {
  // With both policies, a call is deferred if no thread can be started.
  const auto policy =
      files.size() == 1 ? std::launch::deferred : std::launch::async | std::launch::deferred;
  std::vector<std::future<void>> results;
  for (const auto& [name, file] : files) {
    results.push_back(std::async(policy, sync_file, std::cref(file)));
  }
  for (std::future<void>& result : results) {
    result.get();
  }
}

bool has_digest(const UniqueDescriptor& file, const Digest& digest) {
  DigestBuilder content;
  content.add_file(file);
  return content.finish_digest() == digest;
}

/// A rejection says that the file had no effect, which is unknown if it `may_be_taken`.
Rejection make_loss_rejection(std::string_view cause, bool may_be_taken) {
  return make_file_rejection(
      may_be_taken ? RejectionCode::unknown_outcome : RejectionCode::missing_part, cause);
}

Rejection make_missing_part_rejection(const Message& message, const IncomingPart& part) {
  return make_loss_rejection(fmt::format("the data before offset {} is missing", part.offset),
                             message.redelivered());
}

/// A file's record has only its latest verdict. An earlier one moves to this key.
UniqueId make_verdict_key(const UniqueId& history_key, std::string_view message_id) {
  return hash_fields({view_bytes(history_key.bytes), message_id});
}

/// Messages of one sender that share their syncs.
class Batch {
 public:
  Batch(const BatchContext& context, std::deque<Message>& messages)
      : context_(context),
        messages_(messages),
        root_(open_or_create_directory(context.root)),
        partial_files_(root_, messages.front().sender_name()) {}

  void take_messages() {
    write_parts();
    sync_parts();
    const std::exception_ptr failure = take_files();
    settle_messages();
    if (failure) {
      std::rethrow_exception(failure);
    }
  }

 private:
  enum class Action : std::uint8_t { none, take_file, find_file };

  struct Entry {
    IncomingPart part;
    Action action = Action::none;
    bool is_repeat = false;
    /// Whether another run of `send` needs the partial file.
    bool is_shared = false;
    /// The file's record before this hand-over.
    std::optional<HistoryRecord> record;
    /// Its record under `IncomingPart::legacy_keys`.
    std::optional<HistoryRecord> legacy_record;
    std::optional<Rejection> rejection;
    std::string reply;

    bool ends_file() const { return part.is_last || part.is_abort || rejection; }
  };

  /// Fills `entries_`, for a prefix of the messages.
  void write_parts() {
    std::set<std::string> ended_files;
    while (entries_.size() < std::min(messages_.size(), context_.max_message_count)) {
      const Message& message = messages_[entries_.size()];
      if (!may_take_message(message)) {
        return;
      }
      Entry entry;
      try {
        entry.part = read_incoming_part(message);
        if (entry.part.is_abort && entry.part.transfer_id == UniqueId()) {
          // The sender's outbox had only the tag left.
          entry.part.partial_name = partial_files_.find_file(message.tag());
        }
        if (ended_files.contains(entry.part.partial_name) || needs_earlier_verdict(entry.part)) {
          return;
        }
        entry.is_shared = context_.writers.add_part(message, entry.part);
        write_part(message, entry);
      } catch (const Rejection& rejection) {
        entry.rejection = rejection;
      } catch (const std::runtime_error&) {
        // Those before it go on, and may free what it lacks.
        if (entries_.empty()) {
          throw;
        }
        return;
      }
      if (entries_.emplace_back(std::move(entry)).ends_file()) {
        ended_files.insert(entries_.back().part.partial_name);
        if (!context_.sink.stores_files()) {
          return;
        }
      }
    }
  }

  /// A repeat must find the first hand-over in the history. And a newer version must not be
  /// published before the verdict on the older one is stored, or a replay would publish that again.
  bool needs_earlier_verdict(const IncomingPart& part) const {
    return part.is_last && std::ranges::any_of(entries_, [&](const Entry& entry) {
             return entry.part.is_last &&
                    (entry.part.name == part.name ||
                     (part.history_key && entry.part.history_key == part.history_key) ||
                     (part.legacy_keys && entry.part.history_key == part.legacy_keys->history_key));
           });
  }

  /// Returns the record with the verdict on this very message, if there is one.
  std::optional<HistoryRecord> find_verdict(const Entry& entry) const {
    if (!entry.record || !entry.part.is_last) {
      return std::nullopt;
    }
    return entry.record->settled_message == entry.part.message_id
               ? entry.record
               : context_.history.find_record(
                     make_verdict_key(entry.record->key, entry.part.message_id));
  }

  void write_part(const Message& message, Entry& entry) {
    const IncomingPart& part = entry.part;
    if (part.is_abort) {
      return;
    }
    if (part.history_key) {
      entry.record = context_.history.find_record(*part.history_key);
    }
    if (part.legacy_keys) {
      entry.legacy_record = context_.history.find_record(part.legacy_keys->history_key);
      entry.part.file_id = entry.legacy_record ? part.legacy_keys->file_id : part.file_id;
    }
    const auto version_time =
        part.source ? std::optional(context_.clocks.convert_version_time(
                          {message.sender_name(), message.id().stream_id}, *part.source))
                    : std::nullopt;
    entry.is_repeat = message.redelivered() || part.has_repeat_header || entry.record ||
                      entry.legacy_record ||
                      (part.is_last && part.history_key &&
                       context_.history.may_lack_record(message.sender_name(), version_time));
    if (part.is_last && part.history_key && !(part.source && part.source->legacy_id)) {
      // An earlier release may have stored this message in its outbox.
      context_.history.restart_sender_history(message.sender_name());
    }
    if (const auto verdict = find_verdict(entry)) {
      entry.rejection = verdict->rejection;
      entry.reply = verdict->reply;
      return;
    }
    UniqueDescriptor file;
    reject_permanent_errors([&] { file = partial_files_.write_part(part); });
    if (!file) {
      // A file that was taken has no partial file any more. Its last part decides.
      if (!part.is_last && !entry.is_repeat) {
        throw make_missing_part_rejection(message, part);
      }
      entry.action = part.is_last ? Action::find_file : Action::none;
      return;
    }
    if (part.is_last) {
      if (!has_digest(file, part.digest)) {
        throw make_loss_rejection("the received data does not match its SHA-256",
                                  message.redelivered() && entry.record);
      }
      entry.action = Action::take_file;
    }
    has_new_partial_file_ = has_new_partial_file_ || (part.offset == 0 && !part.is_last);
    if (!part.is_last || context_.sink.stores_files()) {
      written_files_.try_emplace(part.partial_name, std::move(file));
    }
  }

  void sync_parts() {
    sync_concurrently(std::exchange(written_files_, {}));
    if (has_new_partial_file_) {
      partial_files_.sync_directories();
    }
  }

  /// Cuts `entries_` before a file that may not be taken or has failed, and returns the latter's
  /// error.
  std::exception_ptr take_files() {
    context_.history.store_records(list_records(false));
    std::exception_ptr failure;
    std::vector<IncomingFile> taken_files;
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      Entry& entry = entries_[index];
      // The write, the digest and the sync may have taken long.
      if (entry.action == Action::take_file && !may_take_message(messages_[index])) {
        entries_.resize(index);
        break;
      }
      const IncomingFile file{root_,           partial_files_, messages_[index], entry.part,
                              entry.is_repeat, entry.reply,    entry.is_shared};
      try {
        if (entry.action == Action::take_file) {
          context_.sink.take_file(file);
        } else if (entry.action == Action::find_file && !context_.sink.has_file(file)) {
          throw make_missing_part_rejection(file.message, entry.part);
        } else if (!entry.part.probe_name.empty() && context_.sink.has_probe_entry(file)) {
          throw make_file_rejection(RejectionCode::same_file, "the source");
        }
      } catch (const Rejection& rejection) {
        entry.rejection = rejection;
      } catch (const std::runtime_error&) {
        failure = std::current_exception();
        entries_.resize(index);
        break;
      }
      if (entry.action != Action::none &&
          (!entry.rejection || entry.rejection->code == RejectionCode::same_file)) {
        taken_files.push_back(file);
      }
    }
    context_.sink.sync_files(taken_files);
    store_verdicts();
    return failure;
  }

  /// They answer a last part that comes again, after a crash, so that its file is not taken again.
  void store_verdicts() {
    try {
      context_.history.store_records(list_records(true));
    } catch (const std::runtime_error& error) {
      // Without them, only a crash before the receipt repeats the file; a retry would for certain.
      context_.output.print_diagnostic(LogLevel::warning, error.what());
      context_.history.defer_records(list_records(true));
    }
  }

  std::vector<HistoryRecord> list_records(bool is_settled) const {
    std::vector<HistoryRecord> records;
    for (const Entry& entry : entries_) {
      if (entry.action != Action::take_file || !entry.part.history_key) {
        continue;
      }
      if (!is_settled && entry.legacy_record) {
        // It must not expire before the record below, or the file would change its id.
        records.push_back(*entry.legacy_record);
      }
      if (!is_settled && entry.record && !entry.record->settled_message.empty()) {
        records.push_back(*entry.record);
        records.back().key = make_verdict_key(entry.record->key, entry.record->settled_message);
      }
      records.push_back({*entry.part.history_key, is_settled ? entry.part.message_id : "",
                         entry.rejection, entry.reply});
    }
    return records;
  }

  void settle_messages() {
    for (std::size_t index = 0; index < entries_.size(); ++index) {
      print_entry(entries_[index], messages_[index]);
    }
    Output::wait_for_results();
    for (const Entry& entry : entries_) {
      if (entry.ends_file() && entry.is_shared) {
        context_.writers.remove_writer(messages_.front(), entry.part);
      } else if (entry.ends_file()) {
        context_.writers.remove_all_writers(messages_.front(), entry.part);
        partial_files_.remove_file(entry.part);
      }
      if (entry.rejection) {
        messages_.front().reject(static_cast<std::uint32_t>(entry.rejection->code),
                                 entry.rejection->what());
      } else {
        check_status(messages_.front().consume_with_reply(entry.reply));
      }
      messages_.pop_front();
    }
  }

  void print_entry(const Entry& entry, const Message& message) const {
    const std::string& sender_name = message.sender_name();
    const IncomingPart& part = entry.part;
    if (entry.rejection) {
      context_.output.print_result(
          {{"event", "rejected"},
           {"sender", sender_name},
           {"rejection_code", static_cast<std::uint32_t>(entry.rejection->code)},
           {"reason", entry.rejection->what()}},
          fmt::format("rejected a message of {}: {}", sender_name, entry.rejection->what()));
    } else if (part.is_last) {
      Json headers = Json::object();
      for (const Header& header : list_user_headers(message.headers())) {
        headers[header.name] = header.value;
      }
      context_.output.print_result({{"event", "file"},
                                    {"sender", sender_name},
                                    {"name", part.name},
                                    {"bytes", part.get_end()},
                                    {"id", part.file_id},
                                    {"redelivered", entry.is_repeat},
                                    {"headers", headers}},
                                   fmt::format("received {}/{} ({}){}", sender_name, part.name,
                                               format_size(static_cast<double>(part.get_end())),
                                               entry.is_repeat ? ", possibly again" : ""));
    }
  }

  const BatchContext& context_;
  std::deque<Message>& messages_;
  UniqueDescriptor root_;
  PartialFiles partial_files_;
  std::deque<Entry> entries_;
  /// By name, because the parts of one file need one sync.
  std::map<std::string, UniqueDescriptor> written_files_;
  bool has_new_partial_file_ = false;
};

}  // namespace

bool may_take_message(const Message& message) {
  return !message.is_revoked() && !message.is_expired();
}

void take_batch(const BatchContext& context, std::deque<Message>& messages) {
  if (context.history.is_displaced()) {
    throw std::runtime_error("the receipt directory has been moved or deleted");
  }
  Batch(context, messages).take_messages();
}

}  // namespace pullwire::tool
