// `pullwire inspect`. It takes no lock and changes nothing, so the store may be in use.
#include <fmt/format.h>

#include <charconv>
#include <set>

#include "commands/commands.hpp"
#include "commands/inspect_audit.hpp"
#include "common/errors.hpp"
#include "common/values.hpp"
#include "runtime/os/system.hpp"
#include "sender/sender_context.hpp"
#include "store/backends/directory_receipts.hpp"
#include "store/outbox/directory_outbox.hpp"
#include "store/outbox/outbox_clock.hpp"
#include "store/outbox/outbox_reader.hpp"

namespace pullwire::tool {
namespace {

/// One row of the export: the sequences [begin, end) of a stream.
struct ExportRow {
  std::string peer_name;
  StreamId stream_id;
  SequenceRange sequences;
  std::string_view state;
  std::optional<std::uint64_t> tag;
  std::uint32_t rejection_code = 0;
  std::string rejection_reason;
  Cancellation cancellation = Cancellation::none;
};

constexpr std::string_view kCsvHeader =
    "peer,stream_id,begin,end,state,tag,rejection_code,rejection_reason";

Json convert_tag(std::optional<std::uint64_t> tag) {
  return tag ? Json(*tag) : Json();
}

Json convert_cancellation(Cancellation cancellation) {
  if (cancellation == Cancellation::none) {
    return nullptr;
  }
  return cancellation == Cancellation::expired ? "expired" : "requested";
}

/// A leading apostrophe keeps a spreadsheet from evaluating a peer's text as a formula.
std::string quote_csv(std::string_view text) {
  std::string quoted = text.find_first_of("=+-@") == 0 ? "\"'" : "\"";
  for (const char character : text) {
    quoted.append(character == '"' ? 2 : 1, character);
  }
  return quoted + '"';
}

void print_row(const ExportRow& row, const Output& output) {
  output.print_result({{"peer", row.peer_name},
                       {"stream_id", to_string(row.stream_id)},
                       {"begin", row.sequences.begin},
                       {"end", row.sequences.end},
                       {"state", row.state},
                       {"tag", convert_tag(row.tag)},
                       {"rejection_code", row.rejection_code},
                       {"rejection_reason", row.rejection_reason},
                       {"cancellation", convert_cancellation(row.cancellation)}},
                      fmt::format("{},{},{},{},{},{},{},{}", quote_csv(row.peer_name),
                                  to_string(row.stream_id), row.sequences.begin, row.sequences.end,
                                  row.state, row.tag ? fmt::to_string(*row.tag) : "",
                                  row.rejection_code, quote_csv(row.rejection_reason)));
}

bool is_damaged(const OutboxEntry& entry) {
  return entry.pending && !entry.payload && entry.cancellation == Cancellation::none;
}

std::string_view get_state_name(const OutboxEntry& entry) {
  if (!entry.pending) {
    return to_string(entry.outcome);
  }
  // A cancelled or expired message is pending too, because a receiver may have consumed it.
  return is_damaged(entry) ? "damaged" : "pending";
}

/// A running sender deletes the segments that it has finished. So an entry is damaged only if a
/// later state of the journal still has it; `reader` is replaced with one of that state.
std::vector<OutboxEntry> read_verified_entries(const std::filesystem::path& directory,
                                               std::shared_ptr<OutboxReader>& reader,
                                               const std::string& name,
                                               std::uint64_t first_sequence) {
  std::set<std::uint64_t> damaged_sequences;
  while (true) {
    std::vector<OutboxEntry> entries = get_value(reader->read_entries(
        name, first_sequence, to_expiry_time(std::chrono::system_clock::now())));
    bool has_new_damage = false;
    for (const OutboxEntry& entry : entries) {
      has_new_damage |= is_damaged(entry) && damaged_sequences.insert(entry.id.sequence).second;
    }
    if (!has_new_damage) {
      return entries;
    }
    reader = get_value(inspect_outbox(get_posix_file_system(), directory)).reader;
  }
}

void export_rows(const std::filesystem::path& directory, const OutboxInspection& outbox,
                 const Output& output) {
  std::shared_ptr<OutboxReader> reader = outbox.reader;
  for (const auto& [name, connection] : outbox.recovered.connections) {
    for (std::uint64_t sequence = 0; sequence < connection.next_sequence;) {
      const auto entries = read_verified_entries(directory, reader, name, sequence);
      for (const OutboxEntry& entry : entries) {
        print_row({name, entry.id.stream_id,
                   SequenceRange{entry.id.sequence, entry.id.sequence + 1}, get_state_name(entry),
                   entry.tag, entry.rejection_code, entry.rejection_reason, entry.cancellation},
                  output);
      }
      sequence = entries.empty() ? UINT64_MAX : entries.back().id.sequence + 1;
    }
  }
  if (const std::string& damage = outbox.recovered.damage_report.text; !damage.empty()) {
    output.print_diagnostic(LogLevel::error, damage);
  }
}

void export_rows(const std::filesystem::path& /*directory*/, const ReceiptInspection& store,
                 const Output& output) {
  static constexpr std::array kVerdictNames = {"consumed", "rejected", "forgotten", "cancelled"};
  for (const auto& [name, streams] : store.senders) {
    for (const auto& [stream_id, receipts] : streams) {
      for (const OutcomeRun& run : receipts.runs) {
        print_row(
            {name, stream_id, run.sequences,
             kVerdictNames.at(static_cast<std::size_t>(run.verdict)),
             receipts.find_tag(run.sequences.end - 1), run.rejection_code, run.rejection_reason},
            output);
      }
    }
  }
}

/// Prints the text form at once, and returns the start of the JSON form.
Json describe_log(std::string_view kind, const LogDescription& log, const Output& output) {
  output.print_text(fmt::format("{} {}: format {}, {} on disk{}", kind, to_string(log.log_id),
                                log.format_version,
                                format_size(static_cast<double>(log.disk_bytes)),
                                log.has_torn_tail ? ", with an unconfirmed partial commit" : ""));
  return {{"kind", kind},
          {"id", to_string(log.log_id)},
          {"format_version", log.format_version},
          {"disk_bytes", log.disk_bytes},
          {"has_torn_tail", log.has_torn_tail},
          {"peers", Json::array()}};
}

void print_summary(const OutboxInspection& outbox, const Output& output) {
  Json record = describe_log("outbox", outbox.log, output);
  record["sender_name"] = outbox.names.sender_name;
  record["outbox_name"] = outbox.names.outbox_name;
  record["damage"] = outbox.recovered.damage_report.text;
  if (const std::string& damage = outbox.recovered.damage_report.text; !damage.empty()) {
    output.print_text("  damage: " + damage);
  }
  const Instant now = read_clock();
  const OutboxClock clock(outbox.recovered, now, std::chrono::system_clock::now());
  for (const auto& [name, connection] : outbox.recovered.connections) {
    const std::uint64_t pending_bytes = connection.backlog.byte_count;
    // Earlier releases stored no submit times, and the first opening stores a substitute.
    const bool is_age_unknown = !connection.pending_messages.empty() &&
                                connection.backlog.first_submit_time == 0 &&
                                outbox.recovered.clock.legacy_submit_time == 0;
    const double oldest_seconds =
        connection.pending_messages.empty()
            ? 0
            : to_seconds(now -
                         clock.convert_submit_time(now, connection.backlog.first_submit_time));
    const std::string age_text =
        is_age_unknown ? ", age unknown" : ", oldest " + format_seconds(oldest_seconds);
    record["peers"].push_back(
        {{"peer", name},
         {"pending_messages", connection.pending_messages.count_values()},
         {"pending_bytes", pending_bytes},
         {"oldest_unconfirmed_seconds", is_age_unknown ? Json() : Json(oldest_seconds)},
         {"unacknowledged_outcomes", connection.outcomes.size()},
         {"last_stored_tag", convert_tag(connection.last_stored_tag)}});
    output.print_text(fmt::format(
        "  {}: {} pending ({}), {} unacknowledged outcomes, last tag {}{}", name,
        connection.pending_messages.count_values(), format_size(static_cast<double>(pending_bytes)),
        connection.outcomes.size(), convert_tag(connection.last_stored_tag).dump(),
        connection.pending_messages.empty() ? "" : age_text));
  }
  output.print_result(record, "");
}

void print_summary(const ReceiptInspection& store, const Output& output) {
  Json record = describe_log("receipts", store.log, output);
  for (const auto& [name, streams] : store.senders) {
    std::size_t stream_count = 0;
    std::uint64_t settled_count = 0;
    std::size_t rejection_count = 0;
    for (const auto& [stream_id, receipts] : streams) {
      stream_count += receipts.settled_end != 0 ? 1 : 0;
      for (const OutcomeRun& run : receipts.runs) {
        settled_count +=
            run.verdict != Verdict::forgotten ? run.sequences.end - run.sequences.begin : 0;
        rejection_count += run.verdict == Verdict::rejected ? 1 : 0;
      }
    }
    record["peers"].push_back({{"peer", name},
                               {"streams", stream_count},
                               {"settled_messages", settled_count},
                               {"rejection_receipts", rejection_count}});
    output.print_text(fmt::format("  {}: {} messages settled in {} streams, {} rejection receipts",
                                  name, settled_count, stream_count, rejection_count));
  }
  output.print_result(record, "");
}

std::uint64_t parse_tag(const std::string& text) {
  std::uint64_t tag = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), tag);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw UsageError(fmt::format("\"{}\" is not an integer from 0 to {}", text, UINT64_MAX));
  }
  return tag;
}

class InspectCommand final : public Command {
 public:
  InspectCommand() {
    options.add_path("directory", directory_, "An outbox, a receipt directory or an audit log")
        .is_positional = true;
    options.add_flag("export", exports_rows_, "Print every record: CSV, or JSON lines with --json");
    options.add_value("sender", "NAME", query_.sender_name, parse_name,
                      "Print the audit records of this sender");
    options.add_value("tag", "NUMBER", query_.tag, parse_tag,
                      "Print the audit records with this tag");
  }

  int run(const Output& output) override {
    if (!is_directory(directory_)) {
      throw UsageError(fmt::format("\"{}\" is not a directory", directory_.native()));
    }
    const bool has_filter = query_.sender_name || query_.tag;
    if (print_audit_log(directory_,
                        has_filter || exports_rows_ ? std::optional(query_) : std::nullopt,
                        output)) {
      return 0;
    }
    if (has_filter) {
      throw UsageError(fmt::format("--sender and --tag need an audit log, and {} holds none",
                                   directory_.native()));
    }
    if (!print_store(inspect_outbox(get_posix_file_system(), directory_), output) &&
        !print_store(inspect_receipts(get_posix_file_system(), directory_), output)) {
      throw UsageError(fmt::format(
          "{} holds neither an outbox nor a receipt store nor an audit log", directory_.native()));
    }
    return 0;
  }

 private:
  /// Returns false if the directory holds no store of this kind.
  template <typename Inspection>
  bool print_store(Result<Inspection> result, const Output& output) const {
    if (!result && result.error().code == ErrorCode::invalid_argument) {
      return false;
    }
    const Inspection inspection = get_value(std::move(result));
    if (exports_rows_) {
      output.print_text(kCsvHeader);
      export_rows(directory_, inspection, output);
    } else {
      print_summary(inspection, output);
    }
    return true;
  }

  std::filesystem::path directory_;
  bool exports_rows_ = false;
  AuditQuery query_;
};

}  // namespace

std::unique_ptr<Command> create_inspect_command() {
  return std::make_unique<InspectCommand>();
}

}  // namespace pullwire::tool
