#include "send/send_session.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include "common/errors.hpp"
#include "common/signals.hpp"
#include "wire/headers.hpp"

namespace pullwire::tool {
namespace {

constexpr std::uint64_t kDefaultPartSize = 1_MiB;
constexpr Duration kScanInterval = 1s;

SendOptions make_send_options(const SendSettings& settings) {
  SendOptions options{.headers = settings.headers};
  if (settings.expire_after) {
    options.expires_at = std::chrono::system_clock::now() +
                         std::min<Duration>(*settings.expire_after, std::chrono::years(100));
  }
  return options;
}

std::uint64_t measure_headers(const SendSettings& settings) {
  if (settings.headers.empty()) {
    return 0;
  }
  const Result<SharedPayload> block = append_headers({}, settings.headers);
  if (!block) {
    throw UsageError("--header: " + block.error().message);
  }
  if (2 * block->bytes.size() > settings.endpoint.max_message_size) {
    throw UsageError(
        fmt::format("--header takes {} bytes; expected at most half of --max-message-size",
                    block->bytes.size()));
  }
  return block->bytes.size();
}

}  // namespace

SendSession::SendSession(const SendSettings& settings, const Output& output,
                         std::deque<InputFile> inputs)
    : settings_(settings),
      output_(output),
      send_options_(make_send_options(settings)),
      headers_size_(measure_headers(settings)),
      results_(settings, inputs_, output),
      ledger_([this](Transfer& transfer) { results_.finish_transfer(transfer); }),
      connect_options_(settings.sender.make_connect_options(settings.endpoint)),
      sender_(settings.sender.open_sender(settings.endpoint, settings.endpoint.load_credentials(),
                                          output)),
      metrics_(MetricsServer(settings.metrics),
               make_sender_collector([this] { return sender_.get_statistics(); },
                                     settings.metrics.limits),
               output),
      input_count_(inputs.size()) {
  inputs_.get_waiting_files() = std::move(inputs);
  if (settings.is_watching) {
    run_periodic_tasks();
  }
  if (!settings.sender.outbox.empty()) {
    resume_files(read_recovered_files(settings.sender.outbox, connect_options_.name));
  }
  connection_ = get_value(sender_.connect(connect_options_));
}

int SendSession::transfer_files(const ReloadFunction& reload_settings) {
  const Instant deadline = make_deadline(settings_.timeout);
  while (handle_reload_request(reload_settings), !is_stop_requested() && stop_reason_.empty()) {
    const bool has_more_work = send_parts();
    handle_results();
    const bool has_input = current_ || !inputs_.get_waiting_files().empty();
    if (!settings_.is_watching && !has_input && !ledger_.has_pending_messages()) {
      break;
    }
    if (read_clock() >= deadline) {
      stop_reason_ = "--timeout expired";
      may_drain_ = false;
    }
    run_periodic_tasks();
    if (!has_more_work && (current_ || inputs_.get_waiting_files().empty())) {
      wait_for_work();
    }
  }
  return close_session();
}

void SendSession::resume_files(RecoveredFiles recovered) {
  foreign_message_counts_ = std::move(recovered.foreign_message_counts);
  for (const auto& [name, count] : foreign_message_counts_) {
    output_.print_diagnostic(
        LogLevel::error,
        fmt::format("{} holds {} messages for the receiver {}, which this run does "
                    "not send; drain them with --receiver-name {} and its --to",
                    settings_.sender.outbox.native(), count, name, name));
  }
  std::map<std::uint64_t, std::shared_ptr<Transfer>> whole_files;
  for (const RecoveredFile& file : recovered.files) {
    const auto transfer = std::make_shared<Transfer>(InputFile{.name = file.name});
    for (const RecoveredFile::Part& part : file.parts) {
      ledger_.add_part(transfer, part.sequence, part.data_size);
    }
    recovered_message_count_ += file.parts.size();
    if (!file.is_whole) {
      transfer->identity = file.tag.value().get_identity();
      transfer->set_failure("incomplete", "that run ended before the file did; send it again");
    } else if (file.tag) {
      whole_files[file.tag->get_value()] = transfer;
    }
    if (recovered.abort_part && &file == &recovered.files.back()) {
      current_ = transfer;
      part_ = std::move(recovered.abort_part);
    } else {
      ledger_.close_transfer(*transfer);
    }
  }
  adopt_inputs(whole_files);
}

void SendSession::adopt_inputs(
    const std::map<std::uint64_t, std::shared_ptr<Transfer>>& transfers) {
  std::set<std::uint64_t> prefixes;
  for (const auto& [tag, transfer] : transfers) {
    prefixes.insert(PartTag::parse_value(tag).value().get_prefix());
  }
  const auto adopt_input = [&](const InputFile& input) {
    FileReader reader(input, get_read_options());
    std::optional<OutgoingPart> part;
    while (prefixes.contains(reader.get_first_tag().get_prefix()) && !is_stop_requested() &&
           !(part && part->tag.is_last())) {
      part = reader.read_part();
    }
    const auto entry = part ? transfers.find(part->tag.get_value()) : transfers.end();
    if (entry == transfers.end() || !entry->second->input.path.empty()) {
      return false;
    }
    entry->second->input = input;
    entry->second->state = reader.get_state();
    entry->second->identity = reader.get_first_tag().get_identity();
    return true;
  };
  std::erase_if(inputs_.get_waiting_files(), [&](const InputFile& input) {
    try {
      return !prefixes.empty() && input.path != "-" && is_regular_file(input.path) &&
             adopt_input(input);
    } catch (const std::runtime_error&) {
      // The attempt to send it reports the error.
      return false;
    }
  });
}

ReadOptions SendSession::get_read_options() const {
  const std::uint64_t limit = settings_.endpoint.max_message_size - headers_size_;
  return {.message_size = settings_.is_raw ? limit : std::min(limit, kDefaultPartSize),
          .is_raw = settings_.is_raw,
          .checks_closed = settings_.removes_files && !settings_.assumes_closed};
}

bool SendSession::send_parts() {
  for (int count = 0; count < 64; ++count) {
    if (!current_ && inputs_.get_waiting_files().empty()) {
      return false;
    }
    if (!current_) {
      open_next_file();
    } else if (!send_next_part()) {
      return false;
    }
  }
  return true;
}

void SendSession::open_next_file() {
  const InputFile input = std::move(inputs_.get_waiting_files().front());
  inputs_.get_waiting_files().pop_front();
  if (input.delivered_state) {
    results_.remove_file(input);
    return;
  }
  current_ = std::make_shared<Transfer>(input);
  try {
    reader_.emplace(input, get_read_options());
    current_->identity = reader_->get_first_tag().get_identity();
  } catch (const OpenForWriting& error) {
    if (settings_.is_watching) {
      current_.reset();
      results_.wait_for_writer(input);
    } else {
      abandon_file(error.what());
    }
  } catch (const Rejection& rejection) {
    current_->rejection_code = static_cast<std::uint32_t>(rejection.code);
    abandon_file(rejection.what());
  } catch (const std::runtime_error& error) {
    abandon_file(error.what());
  }
}

bool SendSession::send_next_part() {
  if (reader_ && current_->has_failed()) {
    abandon_file("");
    return true;
  }
  try {
    if (!part_) {
      part_ = reader_.value().read_part();
    }
    return part_ && submit_part();
  } catch (const std::runtime_error& error) {
    abandon_file(error.what());
    return true;
  }
}

bool SendSession::submit_part() {
  const OutgoingPart& part = part_.value();
  // The part that aborts a file must arrive whatever has ended the others.
  SendOptions options = reader_ ? send_options_ : SendOptions();
  options.tag = part.tag.get_value();
  const auto id = connection_.value().try_send(part.payload, options);
  if (!id && id.error().code == ErrorCode::would_block) {
    return false;
  }
  ledger_.add_part(current_, get_value(id).sequence, part.data_size);
  if (reader_ && part.tag.is_last() && reader_->get_state().version.is_regular) {
    current_->state = reader_->get_state();
  }
  if (!reader_ || part.tag.is_last()) {
    close_file();
  }
  part_.reset();
  return true;
}

void SendSession::abandon_file(std::string_view reason) {
  current_->set_failure("not_sent", reason);
  if (reader_ && current_->size > 0) {
    part_ =
        make_abort_part(reader_->get_transfer_id(), current_->input.name, reader_->get_first_tag());
    reader_.reset();
  } else {
    part_.reset();
    close_file();
  }
}

void SendSession::close_file() {
  reader_.reset();
  ledger_.close_transfer(*std::exchange(current_, nullptr));
}

void SendSession::handle_results() {
  for (const Event& event : sender_.poll_events()) {
    if (is_refusal(event) && !settings_.is_watching) {
      stop_reason_ = event.error.value().message;
      may_drain_ = false;
    }
    // A message that has lost its tag too gets no completion.
    has_damaged_outbox_ = has_damaged_outbox_ || event.kind == EventKind::storage_damaged;
  }
  std::vector<Completion> completions = sender_.poll_completions({});
  for (const Completion& completion : completions) {
    ledger_.handle_completion(completion);
  }
  Output::wait_for_results();
  std::ranges::for_each(completions, &Completion::acknowledge);
}

void SendSession::handle_reload_request(const ReloadFunction& reload_settings) {
  const auto tokens = take_reload_request();
  if (!tokens) {
    return;
  }
  if (tokens->empty() && has_stream_input()) {
    stop_reason_ = "a SIGHUP may have ended the input early; to reload, use `pullwire reload`";
    return;
  }
  reload_settings(sender_, *tokens);
}

bool SendSession::has_stream_input() {
  return (reader_ && !reader_->get_state().version.is_regular) ||
         std::ranges::count(inputs_.get_waiting_files(), "-", &InputFile::path) > 0;
}

void SendSession::run_periodic_tasks() {
  const Instant now = read_clock();
  if (settings_.is_watching && inputs_.get_waiting_files().empty() && now >= next_scan_) {
    next_scan_ = now + kScanInterval;
    inputs_.scan_directories(settings_.paths);
  } else if (!settings_.is_watching && !output_.options.is_json && now >= next_progress_) {
    next_progress_ = now + kPollInterval;
    const auto bytes = static_cast<double>(ledger_.get_delivered_bytes());
    Output::show_progress(fmt::format(
        "{} of {} files, {} delivered, {}/s", results_.get_delivered_count(), input_count_,
        format_size(bytes), format_size(bytes / to_seconds(now - start_))));
  }
}

void SendSession::wait_for_work() {
  std::array<pollfd, 2> requests = {
      {{.fd = sender_.get_descriptor(), .events = POLLIN},
       {.fd = reader_ && !part_ ? reader_->get_descriptor() : -1, .events = POLLIN}}};
  poll(requests.data(), requests.size(), kPollInterval / 1ms);
}

int SendSession::close_session() {
  results_.stop_retrying();
  const Instant deadline = make_deadline(may_drain_ ? settings_.drain_timeout : 0s);
  if (reader_) {
    abandon_file(stop_reason_.empty() ? "stopped by a signal" : stop_reason_);
  }
  while (handle_results(),
         (current_ || ledger_.has_pending_messages()) && read_clock() < deadline) {
    if (!current_ || !send_next_part()) {
      wait_for_work();
    }
  }
  if (current_) {
    close_file();
  }
  const Status closed = sender_.close(std::max<Duration>(deadline - read_clock(), 0s));
  handle_results();
  ledger_.report_pending_files();

  const std::size_t delivered_count = results_.get_delivered_count();
  const std::size_t failed_count = results_.get_failed_count() + inputs_.get_waiting_files().size();
  const bool is_complete = closed && failed_count == 0 && results_.get_unremoved_count() == 0 &&
                           foreign_message_counts_.empty() && !has_damaged_outbox_;
  const double seconds = to_seconds(read_clock() - start_);
  output_.print_result({{"event", "summary"},
                        {"complete", is_complete},
                        {"delivered_files", delivered_count},
                        {"undelivered_files", failed_count},
                        {"delivered_bytes", ledger_.get_delivered_bytes()},
                        {"recovered_messages", recovered_message_count_},
                        {"other_receivers", foreign_message_counts_},
                        {"seconds", seconds}},
                       fmt::format("{} of {} files delivered, {} in {}", delivered_count,
                                   delivered_count + failed_count,
                                   format_size(static_cast<double>(ledger_.get_delivered_bytes())),
                                   format_seconds(seconds)));
  if (!stop_reason_.empty()) {
    output_.print_diagnostic(LogLevel::error, stop_reason_);
  } else if (!closed && closed.error().code != ErrorCode::timeout) {
    output_.print_diagnostic(LogLevel::error, closed.error().message);
  }
  // A service that is stopped has not failed: what it has not delivered is still on disk.
  return is_complete || (settings_.is_watching && stop_reason_.empty()) ? 0 : kExitFailure;
}

}  // namespace pullwire::tool
