// Checks a gateway whose configuration changes between starts, from what its applications see.
#pragma once

#include <map>
#include <set>

#include "lab/sim/environment.hpp"
#include "pullwire/sender.hpp"

namespace pullwire::sim {

/// One accepted `send`. A resubmission is another submission with the same tag.
struct Submission {
  /// The name of a group, or of a direct connection.
  std::string destination;
  /// The direct connection, member or lane that took it. Empty for a group's urgent lane.
  std::string connection_name;
  std::uint64_t tag = 0;
  std::uint64_t key = 0;
  Priority priority = Priority::normal;
  /// Whether a second copy of the outbox was running.
  bool has_rival = false;
  /// Whether nothing justifies a flag on it.
  bool must_be_unflagged = false;

  // The oracle sets the rest.
  /// The other destinations that later starts have given its connection to. A start that is killed
  /// before its first sync may or may not have done so.
  std::set<std::string> later_owners;
  std::set<std::string> possible_owners;
  /// The earlier submissions of the same tag whose effect requires a flag on this one.
  std::vector<std::size_t> originals;
  /// The earlier submissions that must not commit after it.
  std::vector<std::size_t> predecessors;
  bool is_committed = false;
  bool has_outcome = false;
};

/// The submissions that one state of the outbox has accepted, and those it has reported as stored.
struct OutboxHistory {
  std::set<std::size_t> accepted;
  std::set<std::size_t> stored;
};

/// A submission is identified by its index.
class ConfigurationOracle {
 public:
  ConfigurationOracle(Environment& environment, bool has_increasing_tags)
      : environment_(environment), has_increasing_tags_(has_increasing_tags) {}

  const std::vector<Submission>& get_submissions() const { return submissions_; }
  const OutboxHistory& get_history() const { return history_; }

  /// With `is_copy`, the submission is not part of `get_history`.
  void record_submission(Submission submission, const MessageId& id, bool is_copy);
  void record_stored(const std::vector<StreamRange>& ranges);
  void record_start() { unsynced_owners_.clear(); }
  /// The outbox has synced what the running start has connected.
  void record_sync();
  /// A start has opened the connection `connection_name` for the new messages of `destination`.
  void record_owner(const std::string& destination, const std::string& connection_name);
  /// The outbox is replaced with a backup that has `history`.
  void record_rollback(OutboxHistory history);
  void record_copy() { may_be_behind_ = true; }
  void record_outbox_behind();

  void check_commit(std::size_t index, bool is_flagged);
  void check_outcome(const MessageId& id, Outcome outcome);
  /// `tag` is what `connect_group` has returned for the classes in `priorities`.
  void check_last_tag(const std::string& group_name, std::optional<std::uint64_t> tag,
                      const std::set<Priority>& priorities);
  /// `tag` is the highest normal one in `Group::get_connections`.
  void check_listed_tag(const std::string& group_name, std::optional<std::uint64_t> tag);
  /// Call it once every destination has been drained.
  void check_end();

 private:
  /// Returns whether `destination` continues the order and the tags of a submission.
  bool belongs_to(std::size_t index, const std::string& destination) const;
  void report_violation(std::string_view rule, std::size_t index);

  Environment& environment_;
  bool has_increasing_tags_;
  std::vector<Submission> submissions_;
  std::map<MessageId, std::size_t> indexes_;
  OutboxHistory history_;
  /// What `record_sync` adds to `Submission::later_owners`.
  std::set<std::pair<std::size_t, std::string>> unsynced_owners_;
  /// The first submission after the latest rollback.
  std::size_t rollback_index_ = 0;
  bool may_be_behind_ = false;
  /// A committed submission that the latest rollback has lost, until `outbox_behind`.
  std::optional<std::size_t> unreported_index_;
};

}  // namespace pullwire::sim
