// Keeps a directory outbox from storing a tag ahead of a lower one that the application still has
// to send. An application that continues after `last_stored_tag` would skip that one.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "base/interval_set.hpp"
#include "base/time.hpp"
#include "pullwire/result.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// What an outbox held for a connection or a group when it was opened.
struct RecoveredTags {
  std::optional<std::uint64_t> last_normal_tag;
  std::optional<std::uint64_t> last_high_tag;
  /// The StoredPassedTag of the connection that has each of those.
  std::optional<std::uint64_t> normal_passed_tag;
  std::optional<std::uint64_t> high_passed_tag;

  /// Returns `last_stored_tag` for increasing tags.
  std::optional<std::uint64_t> find_resume_tag() const;
};

/// The StoredPassedTag for the connections of each priority in a series.
struct PassedTags {
  std::optional<std::uint64_t> normal_tag;
  std::optional<std::uint64_t> high_tag;
  /// Whether a normal connection may have had one until now.
  bool had_normal_tag = false;
};

/// A *series* is the tags of one connection or group, in both priorities. A tag is *new* if it is
/// above all that its series has accepted.
///
/// - A new tag waits while a call with a lower new tag is waiting.
/// - A tag that is not new is refused, unless it may be a resubmission or a retry.
/// - If a message passes a tag of the other priority whose call has failed, the outbox records that
///   tag. The tags that it skips may be messages that the application holds behind that one.
///
/// Thread-safe. Each method takes the index of any connection that `add_series` has covered.
class TagOrder {
 public:
  /// `recovered_tag` is the highest tag in the outbox. Without `is_enabled`, all tags are accepted
  /// in any order.
  TagOrder(bool is_enabled, std::uint64_t recovered_tag)
      : is_enabled_(is_enabled), recovered_tag_(recovered_tag) {}

  /// Starts a series for the connections below `end_index` that have none.
  void add_series(std::size_t end_index, const RecoveredTags& tags);
  Interval get_connection_indexes(std::uint32_t connection_index);
  /// Ends the refusals, because a report may make the application resubmit any tag.
  void allow_late_tags();

  /// Returns whether `tag` is new. If so, it blocks higher ones until it is accepted or released.
  /// Errors: `invalid_argument`.
  Result<bool> reserve_tag(std::uint32_t connection_index, std::uint64_t tag);
  /// Ends one reservation. Returns whether a blocked call must be woken.
  bool release_tag(std::uint32_t connection_index, std::uint64_t tag);
  /// Ends one reservation at `expiry_time`, or when the calling thread reserves again.
  void retain_tag(std::uint32_t connection_index, std::uint64_t tag, Instant expiry_time);
  /// Returns when it should next be called.
  Instant release_expired_tags(Instant now);

  /// Returns a reserved tag that `tag` must wait for.
  std::optional<std::uint64_t> find_blocking_tag(std::uint32_t connection_index, std::uint64_t tag);
  /// Returns whether `find_blocking_tag` has found one since the previous call.
  bool take_blocked_flag();

  /// Notes that a message has found no room, and that the application may repeat it.
  void mark_refused(std::uint32_t connection_index, std::uint64_t tag, Priority priority);
  /// The same for one that has been accepted.
  PassedTags mark_withdrawn(std::uint32_t connection_index, std::uint64_t tag, Priority priority);
  /// Returns the series' passed tags from this message on.
  PassedTags accept_tag(std::uint32_t connection_index, std::uint64_t tag, Priority priority);
  /// Makes the tags above `stored_tag` new again, because the message of one has been withdrawn.
  void forget_unstored_tags(std::uint64_t stored_tag);

 private:
  /// The tags of one priority in a series.
  struct PriorityTags {
    /// The highest stored tag of earlier starts, which exceeds `highest_tag` after a passed tag.
    std::uint64_t recovered_tag = 0;
    /// The highest accepted one, including `recovered_tag`.
    std::uint64_t last_tag = recovered_tag;
    /// Covers the refused, withdrawn and held tags that the application may still send.
    Interval refused_tags;
    /// One past the highest of those that a call has had.
    std::uint64_t failed_end = 0;

    void add_refused_tag(std::uint64_t tag);
    void add_failed_tag(std::uint64_t tag);
    bool is_refused(std::uint64_t tag) const {
      return tag >= refused_tags.begin && tag < refused_tags.end;
    }
    bool has_refused_tag_below(std::uint64_t tag) const {
      return refused_tags.begin < std::min(refused_tags.end, tag);
    }
  };
  struct Series {
    /// One past its last connection.
    std::size_t end_index = 0;
    std::uint64_t highest_tag = 0;
    PriorityTags normal;
    PriorityTags high;
    /// As in PassedTags.
    bool had_normal_tag = false;
    /// Sorted.
    std::vector<std::uint64_t> reserved_tags;

    PriorityTags& get_tags(Priority priority) { return priority == Priority::high ? high : normal; }
    /// Returns the lowest reserved tag that is still new, or UINT64_MAX.
    std::uint64_t find_lowest_tag() const;
    std::optional<std::uint64_t> find_passed_tag(const PriorityTags& passing,
                                                 const PriorityTags& passed) const;
    PassedTags update_passed_tags();
  };
  struct RetainedTag {
    std::uint32_t connection_index = 0;
    std::uint64_t tag = 0;
    Instant expiry_time;
    std::thread::id thread_id = std::this_thread::get_id();
  };

  Series& get_series(std::uint32_t connection_index);
  void erase_reservation(std::uint32_t connection_index, std::uint64_t tag);
  void release_retained_tags(const auto& predicate);
  void add_offered_tag(std::uint64_t tag);

  const bool is_enabled_;
  const std::uint64_t recovered_tag_;
  std::mutex mutex_;
  std::vector<Series> series_;
  std::vector<RetainedTag> retained_tags_;
  /// These and all tags up to `unchecked_tag_` may come again, on any connection.
  IntervalSet offered_tags_;
  std::uint64_t unchecked_tag_ = recovered_tag_;
  bool has_blocked_call_ = false;
};

}  // namespace pullwire
