// Which messages an outbox has had a documented reason not to retain.
#pragma once

#include "lab/sim/environment.hpp"
#include "lab/sim/message_history.hpp"

namespace pullwire::sim {

/// The configuration of one sender process.
struct RetentionSettings {
  /// The messages of this sender and of its clone count as one outbox's.
  std::set<std::uint32_t> senders;
  Duration retention{};
  std::uint64_t max_outbox_size = 0;
  std::uint32_t flow_count = 1;
};

/// It follows the messages that a database has committed, since only those can be `delivered`. An
/// outbox can store such an outcome, and evict it, before its application hears of it.
class EvictionModel {
 public:
  EvictionModel(const Environment& environment, const MessageLog& log, std::size_t sender_count)
      : environment_(environment), log_(log), senders_(sender_count) {}

  void record_commit(Tag tag) { commit_times_.try_emplace(tag, environment_.get_elapsed()); }
  void record_failover() { has_failover_ = true; }

  void record_start(std::uint32_t sender, RetentionSettings settings);
  void record_stop(std::uint32_t sender);
  /// `sender` continues from its state in `snapshot`.
  void revert_sender(std::uint32_t sender, const EvictionModel& snapshot);
  /// The outbox of `sender` has the outcome of `tag`.
  void record_outcome(std::uint32_t sender, Tag tag);
  void record_event(std::uint32_t sender, std::uint32_t flow, const Event& event);
  void record_loss_report(std::uint32_t sender, Tag tag);
  /// A receiver has accepted an attach, which may let `sender` evict before it reports `connected`.
  void record_accepted_attach(std::uint32_t sender);
  void begin_full_disk(std::uint32_t sender);
  void end_full_disk(std::uint32_t sender);
  /// The retained copy of `tag` was damaged.
  void record_damage(Tag tag) { causes_.try_emplace(tag, "damage"); }

  /// Whether an outbox has had the outcome of `tag` while it had no retention.
  bool was_unretained(Tag tag) const { return unretained_tags_.contains(tag); }
  bool may_lack(Tag tag) const { return was_unretained(tag) || causes_.contains(tag); }
  /// Returns the name of the reason, or null. The attach in progress does not count, because a
  /// replay precedes it.
  const char* find_cause(Tag tag) const;

 private:
  struct Sender {
    RetentionSettings settings;
    /// The flows between their `connected` and the end of that attach.
    std::set<std::uint32_t> attached_flows;
    /// Whether a receiver has accepted an attach since the process started.
    bool has_accepted_attach = false;
    std::uint32_t full_disk_count = 0;
    /// The latest time at which its disk was full.
    std::optional<Duration> full_disk_time;

    bool was_disk_full_since(Duration time) const {
      return full_disk_count != 0 || full_disk_time >= time;
    }
  };

  void mark_attached_flows(const Sender& sender);
  /// Marks all messages of `sender` if its disk is full and it may be attached.
  void mark_messages_on_full_disk(const Sender& sender);
  /// Marks the messages of `flow` that an attached `sender` may evict now.
  void mark_evictable_messages(const Sender& sender, std::uint32_t flow);

  const Environment& environment_;
  const MessageLog& log_;
  std::vector<Sender> senders_;
  /// The first commit of each message, before which no outbox has had its outcome.
  std::map<Tag, Duration> commit_times_;
  std::map<Tag, const char*> causes_;
  std::set<Tag> unretained_tags_;
  bool has_failover_ = false;
};

}  // namespace pullwire::sim
