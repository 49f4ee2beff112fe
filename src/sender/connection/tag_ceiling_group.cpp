#include "sender/connection/tag_ceiling_group.hpp"

namespace pullwire {

void TagCeilingGroup::add_connection(SenderConnection& connection) {
  connections_.push_back(&connection);
  // An urgent lane may be free although another copy of the outbox has all other connections.
  connection.set_held(is_holding_ && (flags_resubmissions() ||
                                      connection.get_ledger().get_priority() == Priority::high));
  update_contest_roles();
}

void TagCeilingGroup::add_possible_connection(SenderConnection& connection) {
  if (std::ranges::count(connections_, &connection) == 0 &&
      std::ranges::count(possible_connections_, &connection) == 0) {
    possible_connections_.push_back(&connection);
  }
}

bool TagCeilingGroup::remove_connection(SenderConnection& connection) {
  update_ceiling();
  revert_guard_.remove_connection(connection);
  if (std::erase(connections_, &connection) + std::erase(possible_connections_, &connection) == 0) {
    return false;
  }
  reply_count_ = 0;
  return true;
}

void TagCeilingGroup::update_ceiling() {
  for (SenderConnection* connection : possible_connections_) {
    ceiling_ = std::max(ceiling_, connection->get_history().get_missing_tag());
  }
  for (SenderConnection* connection : connections_) {
    ceiling_ = std::max(ceiling_, connection->get_history().get_tag_ceiling());
  }
}

Instant TagCeilingGroup::update_state(Instant now, bool is_full_poll) {
  // Each reply and each refusal causes a full poll.
  const bool was_superseded = is_superseded_;
  Instant deadline = is_full_poll && update_contest_roles() ? now : kNever;
  if (was_superseded && !is_superseded_) {
    restart_holds(now);
  }
  if (!has_all_replies()) {
    deadline = std::min(deadline, check_first_replies(now));
  }
  if (is_full_poll && flags_resubmissions() && !is_holding_ && !flags_all_tags_) {
    share_ceiling(now);
    revert_guard_.start_verification(now, connections_);
  }
  return std::min(deadline, revert_guard_.update_state(now, connections_, is_full_poll));
}

bool TagCeilingGroup::update_contest_roles() {
  // Both copies have this order, whatever the order of their members.
  const auto get_rank = [](SenderConnection* connection) {
    return std::tuple(connection->is_report_only(), connection->get_ledger().get_priority(),
                      std::string_view(connection->get_name()));
  };
  SenderConnection* first_refused = nullptr;
  for (SenderConnection* connection : connections_) {
    if (connection->is_superseded() && !connection->is_report_only() &&
        (first_refused == nullptr || get_rank(connection) < get_rank(first_refused))) {
      first_refused = connection;
    }
  }
  is_superseded_ = first_refused != nullptr;
  bool has_changed = false;
  for (SenderConnection* connection : connections_) {
    has_changed |= connection->set_contest_role(first_refused == nullptr ? ContestRole::none
                                                : get_rank(first_refused) < get_rank(connection)
                                                    ? ContestRole::yielding
                                                    : ContestRole::paused);
  }
  return has_changed;
}

void TagCeilingGroup::restart_holds(Instant now) {
  revert_guard_.restart_hold();
  if (!has_all_replies()) {
    is_holding_ = true;
    hold_deadline_ = now + kMaxTagHoldTime;
    for (SenderConnection* connection : connections_) {
      connection->set_held(true);
    }
  }
}

Instant TagCeilingGroup::check_first_replies(Instant now) {
  std::size_t reply_count = 0;
  for (SenderConnection* connection : possible_connections_) {
    reply_count += connection->get_history().has_reply() ? 1 : 0;
  }
  for (SenderConnection* connection : connections_) {
    reply_count += connection->get_history().has_reply() ? 1 : 0;
  }
  const bool has_new_reply = std::exchange(reply_count_, reply_count) != reply_count;
  const bool is_complete = has_all_replies();
  if (has_new_reply) {
    hold_deadline_ = std::min(hold_deadline_, now + kMaxTagHoldTime);
  }
  if (is_holding_ ? !is_complete && now < hold_deadline_ : !has_new_reply) {
    return is_holding_ ? hold_deadline_ : kNever;
  }
  is_holding_ = false;
  flags_all_tags_ = !is_complete;
  update_ceiling();
  for (SenderConnection* connection : connections_) {
    if (flags_resubmissions()) {
      connection->get_history().raise_tag_ceiling(now, ceiling_);
      if (flags_all_tags_ && connection->get_history().has_reply()) {
        connection->get_ledger().flag_tags_through(UINT64_MAX);
      }
    }
    connection->set_held(false);
  }
  return now;
}

void TagCeilingGroup::share_ceiling(Instant now) {
  update_ceiling();
  for (SenderConnection* connection : connections_) {
    if (connection->get_history().get_tag_ceiling() < ceiling_) {
      connection->get_history().raise_tag_ceiling(now, ceiling_);
    }
  }
}

}  // namespace pullwire
