// Sends messages and journals every call and result.
// Arguments: FIRST_TAG CREDENTIALS OUTBOX|memory SEND_BUFFER RESTART_COUNT, then NAME ADDRESS
// ADDRESS for the primary and each standby. The sender first starts RESTART_COUNT times for one
// message. SIGTERM closes it; SIGUSR1 first waits for every outcome. SIGUSR2 stalls the application
// until the next SIGUSR2. Flags: --outbox_name=NAME, --outbox_size=BYTES (by default SEND_BUFFER),
// --group=NAME, which makes the receivers the members of a group, and --ignores_reports=1.
// Other flags are only for the checker.
#include "node.hpp"

namespace audit {
namespace {

constexpr std::uint64_t kKeyCount = 16;

class Gateway {
 public:
  Gateway(Sender sender, const ConnectOptions& options, const std::string& group_name,
          std::uint64_t first_tag)
      : sender_(std::move(sender)), next_tag_(first_tag), random_(first_tag) {
    if (group_name.empty()) {
      connections_.push_back(require_value(sender_.connect(options)));
    } else {
      GroupOptions group{group_name, options.standbys, options.send_buffer};
      group.members.push_back({options.name, options.addresses});
      group_ = require_value(sender_.connect_group(group));
      connections_ = group_->get_connections();
    }
    std::vector<std::uint64_t> tags;
    for (const Connection& connection : connections_) {
      const std::vector<std::uint64_t> pending_tags = connection.get_recovered_state().pending_tags;
      std::vector<std::uint64_t> merged_tags;
      std::ranges::merge(tags, pending_tags, std::back_inserter(merged_tags));
      tags = std::move(merged_tags);
    }
    for (const std::uint64_t tag : tags) {
      write_record("recovered", tag);
    }
  }

  /// Returns the next unused tag.
  std::uint64_t store_one_message(bool waits_for_outcomes) {
    while (!submit_message(/*is_blocking=*/true)) {
      wait_for_outcomes();
    }
    if (waits_for_outcomes) {
      wait_for_outcomes();
    }
    close_sender(0ms);
    return next_tag_;
  }

  void run_until_closed() {
    while (!has_close_request && !(has_user_signal && sender_.flush(0s))) {
      const std::uint64_t count = random_() % 200 == 0 ? 300 : random_() % 4;
      for (std::uint64_t index = 0; index < count && !is_blocked_ && !has_user_signal; ++index) {
        submit_message(/*is_blocking=*/random_() % 50 == 0);
      }
      wait_while_suspended();
      ::usleep(2000);
      poll_sender();
      if (random_() % 4 == 0) {
        acknowledge_completions(completions_.size() / 2 + 1);
      }
    }
    close_sender(random_() % 2 == 0 ? 0ms : 50ms);
  }

 private:
  void close_sender(Duration timeout) {
    write_record("closing");
    static_cast<void>(sender_.close(timeout));
    poll_sender();
    acknowledge_completions(completions_.size());
    write_record("closed");
  }

  void wait_for_outcomes() {
    static_cast<void>(sender_.flush(kNoTimeout));
    poll_sender();
    acknowledge_completions(completions_.size());
  }

  /// Returns whether the message was accepted.
  bool submit_message(bool is_blocking) {
    const std::uint64_t tag = next_tag_++;
    const std::vector<std::byte> payload = make_payload(tag);
    SendOptions options{.tag = tag, .ordered = random_() % 5 != 0};
    if (group_ && random_() % 10 != 0) {
      options.key = random_() % kKeyCount;
    }
    write_record("submit", tag, payload.size(), options.ordered && (!group_ || options.key),
                 options.key.value_or(0));
    const auto send_to = [&](auto& target) {
      return is_blocking ? target.send(payload, options, 1ms) : target.try_send(payload, options);
    };
    const Result<MessageId> id = group_ ? send_to(*group_) : send_to(connections_[0]);
    if (id) {
      write_record("accepted", tag, format_id(*id), is_blocking);
    } else {
      write_record("refused", tag, to_string(id.error().code));
      // Only a `writable` event ends this, so a missing one fails the progress check.
      is_blocked_ = id.error().code == ErrorCode::would_block;
    }
    return static_cast<bool>(id);
  }

  void poll_sender() {
    std::vector<Completion> completions = sender_.poll_completions(0s);
    // An event that preceded an outcome also precedes it in the journal.
    for (const Event& event : sender_.poll_events()) {
      write_event(event);
      is_blocked_ &= event.kind != EventKind::writable;
    }
    for (Completion& completion : completions) {
      write_record("outcome", completion.tag(), format_id(completion.id()),
                   to_string(completion.outcome()), completion.rejection_code(),
                   completion.rejection_reason());
      completions_.push_back(std::move(completion));
    }
  }

  /// Acknowledges up to `count` completions, chosen at random.
  void acknowledge_completions(std::size_t count) {
    std::ranges::shuffle(completions_, random_);
    for (; count != 0 && !completions_.empty(); --count, completions_.pop_back()) {
      write_record("acknowledge", completions_.back().tag());
      completions_.back().acknowledge();
    }
  }

  Sender sender_;
  std::vector<Connection> connections_;
  std::optional<Group> group_;
  std::uint64_t next_tag_;
  std::mt19937_64 random_;
  std::vector<Completion> completions_;
  bool is_blocked_ = false;
};

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  using namespace audit;
  configure_signals();
  std::vector<std::string> arguments(argv + 1, argv + argc);
  Flags flags = take_flags(arguments);
  ConnectOptions options{.name = arguments.at(5),
                         .addresses = {arguments.at(6), arguments.at(7)},
                         .send_buffer = std::stoull(arguments.at(3))};
  for (std::size_t index = 8; index < arguments.size(); index += 3) {
    options.standbys.push_back(
        {arguments.at(index), {arguments.at(index + 1), arguments.at(index + 2)}});
  }
  Outbox outbox =
      arguments[2] == "memory" ? Outbox::in_memory() : Outbox::in_directory(arguments[2]);
  outbox.name = flags["outbox_name"];
  outbox.max_size = std::stoull(flags.try_emplace("outbox_size", arguments[3]).first->second);
  const SenderOptions sender_options{.credentials = load_credentials(arguments[1]),
                                     .outbox = outbox,
                                     .max_message_size = kMaxMessageSize,
                                     .explicit_acknowledgement = flags.contains("ignores_reports")};
  std::uint64_t next_tag = std::stoull(arguments[0]);
  for (std::uint64_t count = std::stoull(arguments[4]); count != 0; --count) {
    // A name's attaches are rate-limited, so only every tenth start waits for one.
    next_tag =
        Gateway(require_value(Sender::open(sender_options)), options, flags["group"], next_tag)
            .store_one_message(/*waits_for_outcomes=*/count % 10 == 1);
    write_record("restarted");
  }
  {
    Gateway gateway(require_value(Sender::open(sender_options)), options, flags["group"], next_tag);
    write_record("opened");
    gateway.run_until_closed();
  }
  write_record("destroyed");
}
