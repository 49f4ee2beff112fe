#include "lab/sim/configuration_oracle.hpp"

namespace pullwire::sim {

void ConfigurationOracle::record_submission(Submission submission, const MessageId& id,
                                            bool is_copy) {
  const std::size_t index = submissions_.size();
  for (std::size_t other = 0; other < index; ++other) {
    const Submission& earlier = submissions_[other];
    if (!belongs_to(other, submission.destination)) {
      continue;
    }
    if (earlier.tag == submission.tag) {
      submission.originals.push_back(other);
    }
    // Of two copies, either may commit a tag first.
    if (earlier.tag == submission.tag && earlier.has_rival && submission.has_rival) {
      submissions_[other].originals.push_back(index);
    }
    if (!is_copy && other >= rollback_index_ && history_.accepted.contains(other) &&
        earlier.priority == submission.priority &&
        (earlier.key == submission.key || submission.priority == Priority::high)) {
      submission.predecessors.push_back(other);
    }
  }
  if (!is_copy) {
    history_.accepted.insert(index);
  }
  indexes_[id] = index;
  submissions_.push_back(std::move(submission));
}

bool ConfigurationOracle::belongs_to(std::size_t index, const std::string& destination) const {
  return submissions_[index].destination == destination ||
         submissions_[index].later_owners.contains(destination) ||
         unsynced_owners_.contains({index, destination});
}

void ConfigurationOracle::record_sync() {
  for (const auto& [index, destination] : std::exchange(unsynced_owners_, {})) {
    submissions_[index].later_owners.insert(destination);
  }
}

void ConfigurationOracle::record_stored(const std::vector<StreamRange>& ranges) {
  record_sync();
  for (const auto& [stream_id, sequences] : ranges) {
    for (std::uint64_t sequence = sequences.begin; sequence < sequences.end; ++sequence) {
      history_.stored.insert(indexes_.at({stream_id, sequence}));
    }
  }
}

void ConfigurationOracle::record_owner(const std::string& destination,
                                       const std::string& connection_name) {
  for (const std::size_t index : history_.accepted) {
    Submission& submission = submissions_[index];
    if (submission.connection_name == connection_name && submission.destination != destination) {
      submission.possible_owners.insert(destination);
      unsynced_owners_.emplace(index, destination);
    }
  }
}

void ConfigurationOracle::record_rollback(OutboxHistory history) {
  unreported_index_.reset();
  for (const std::size_t index : history_.accepted) {
    if (submissions_[index].is_committed && !history.accepted.contains(index)) {
      unreported_index_ = index;
    }
  }
  history_ = std::move(history);
  rollback_index_ = submissions_.size();
  may_be_behind_ = true;
}

void ConfigurationOracle::record_outbox_behind() {
  unreported_index_.reset();
  if (!may_be_behind_) {
    environment_.report_violation("P5: outbox_behind without a rollback or a copy");
  }
}

void ConfigurationOracle::check_commit(std::size_t index, bool is_flagged) {
  Submission& submission = submissions_.at(index);
  if (std::exchange(submission.is_committed, true)) {
    report_violation("P3: committed twice", index);
  }
  if (is_flagged && submission.must_be_unflagged) {
    report_violation("P3: a new tag is flagged without a cause", index);
  }
  for (std::size_t other = 0; other < submissions_.size(); ++other) {
    const Submission& committed = submissions_[other];
    if (other == index || !committed.is_committed) {
      continue;
    }
    if (std::ranges::count(committed.predecessors, index) != 0) {
      report_violation(fmt::format("P4: committed after submission {}", other), index);
    }
    if (std::ranges::count(submission.originals, other) != 0 && !is_flagged &&
        has_increasing_tags_) {
      report_violation(fmt::format("P3: repeats submission {} without a flag", other), index);
    }
  }
}

void ConfigurationOracle::check_outcome(const MessageId& id, Outcome outcome) {
  const std::size_t index = indexes_.at(id);
  submissions_[index].has_outcome = true;
  if (outcome == Outcome::delivered ? !submissions_[index].is_committed
                                    : outcome != Outcome::unknown || !may_be_behind_) {
    report_violation(fmt::format("P2: the outcome {} is wrong", to_string(outcome)), index);
  }
}

void ConfigurationOracle::check_last_tag(const std::string& group_name,
                                         std::optional<std::uint64_t> tag,
                                         const std::set<Priority>& priorities) {
  bool is_own_tag = !tag;
  for (const std::size_t index : history_.accepted) {
    const Submission& submission = submissions_[index];
    if ((submission.destination == group_name || submission.possible_owners.contains(group_name)) &&
        priorities.contains(submission.priority)) {
      is_own_tag |= submission.tag == tag;
      if (submission.destination == group_name && history_.stored.contains(index) &&
          submission.tag > tag) {
        report_violation(fmt::format("P5: the last tag is only {}", tag.value_or(0)), index);
      }
    }
  }
  if (!is_own_tag) {
    environment_.report_violation(
        fmt::format("P5: the last tag {} of {} is another destination's", *tag, group_name));
  }
}

void ConfigurationOracle::check_listed_tag(const std::string& group_name,
                                           std::optional<std::uint64_t> tag) {
  for (const std::size_t index : history_.stored) {
    const Submission& submission = submissions_[index];
    if (submission.destination == group_name && submission.possible_owners.empty() &&
        submission.priority == Priority::normal && submission.tag > tag) {
      report_violation(fmt::format("P5: the listed last tag is only {}", tag.value_or(0)), index);
    }
  }
}

void ConfigurationOracle::check_end() {
  for (const std::size_t index : history_.stored) {
    const Submission& submission = submissions_[index];
    if (!submission.is_committed || !submission.has_outcome) {
      report_violation("P5: a stored message lacks its commit or its outcome", index);
    }
  }
  if (unreported_index_) {
    report_violation("P5: no outbox_behind has followed its loss", *unreported_index_);
  }
}

void ConfigurationOracle::report_violation(std::string_view rule, std::size_t index) {
  environment_.report_violation(fmt::format("{} (submission {}, tag {}, for {})", rule, index,
                                            submissions_[index].tag,
                                            submissions_[index].destination));
}

}  // namespace pullwire::sim
