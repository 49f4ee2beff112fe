#include "sender/connection/tag_ceiling_group.hpp"

namespace pullwire {

void TagCeilingGroup::add_connection(SenderConnection& connection) {
  connection.set_held(is_holding_ && connection.get_history().flags_resubmissions());
  connections_.push_back(&connection);
}

void TagCeilingGroup::add_possible_connection(SenderConnection& connection) {
  if (std::ranges::count(connections_, &connection) == 0 &&
      std::ranges::count(possible_connections_, &connection) == 0) {
    possible_connections_.push_back(&connection);
  }
}

void TagCeilingGroup::remove_connection(const SenderConnection& connection) {
  if (std::erase(connections_, &connection) + std::erase(possible_connections_, &connection) != 0) {
    reply_count_ = 0;
  }
  revert_guard_.remove_connection(connection);
}

std::optional<std::uint64_t> TagCeilingGroup::find_ceiling() const {
  std::optional<std::uint64_t> ceiling = missing_tag_;
  for (SenderConnection* connection : possible_connections_) {
    ceiling = std::max(ceiling, connection->get_history().get_missing_tag());
  }
  for (SenderConnection* connection : connections_) {
    ceiling = std::max(ceiling, connection->get_history().get_tag_ceiling());
  }
  return ceiling;
}

Instant TagCeilingGroup::update_state(Instant now, bool is_full_poll) {
  const bool flags_resubmissions = connections_.front()->get_history().flags_resubmissions();
  const Instant deadline =
      flags_resubmissions && !has_all_replies() ? check_first_replies(now) : kNever;
  // Until then `check_first_replies` shares the ceiling, and may have flagged all tags.
  if (is_full_poll && has_all_replies()) {
    share_ceiling(now);
    revert_guard_.start_verification(now, connections_);
  }
  return std::min(deadline, revert_guard_.update_state(now, connections_, is_full_poll));
}

Instant TagCeilingGroup::check_first_replies(Instant now) {
  std::size_t reply_count = 0;
  for (SenderConnection* connection : possible_connections_) {
    reply_count += connection->get_history().has_attached() ? 1 : 0;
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
  const std::optional<std::uint64_t> ceiling = find_ceiling();
  for (SenderConnection* connection : connections_) {
    connection->get_history().raise_tag_ceiling(now, ceiling);
    if (!is_complete && connection->get_history().has_reply()) {
      connection->get_ledger().flag_tags_through(UINT64_MAX);
    }
    connection->set_held(false);
  }
  return now;
}

void TagCeilingGroup::share_ceiling(Instant now) {
  const std::optional<std::uint64_t> ceiling = find_ceiling();
  for (SenderConnection* connection : connections_) {
    if (connection->get_history().get_tag_ceiling() < ceiling) {
      connection->get_history().raise_tag_ceiling(now, ceiling);
    }
  }
}

}  // namespace pullwire
