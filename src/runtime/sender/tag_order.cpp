#include "runtime/sender/tag_order.hpp"

#include <fmt/core.h>

#include <utility>

namespace pullwire {
namespace {

/// Beyond this, the lower half of the offered tags is no longer checked.
constexpr std::size_t kMaxOfferedRangeCount = 4096;

std::optional<std::uint64_t> limit_tag(std::optional<std::uint64_t> last_tag,
                                       std::optional<std::uint64_t> passed_tag) {
  return passed_tag > 0U ? std::min(last_tag, std::optional(*passed_tag - 1)) : last_tag;
}

}  // namespace

std::optional<std::uint64_t> RecoveredTags::find_resume_tag() const {
  return std::max(limit_tag(last_normal_tag, normal_passed_tag),
                  limit_tag(last_high_tag, high_passed_tag));
}

std::uint64_t TagOrder::Series::find_lowest_tag() const {
  const auto lowest = std::ranges::upper_bound(reserved_tags, highest_tag);
  return lowest != reserved_tags.end() ? *lowest : UINT64_MAX;
}

void TagOrder::PriorityTags::add_refused_tag(std::uint64_t tag) {
  if (tag != UINT64_MAX) {
    refused_tags = {refused_tags.begin < refused_tags.end ? std::min(refused_tags.begin, tag) : tag,
                    std::max(refused_tags.end, tag + 1)};
  }
}

void TagOrder::PriorityTags::add_failed_tag(std::uint64_t tag) {
  add_refused_tag(tag);
  failed_end = std::max(failed_end, tag + 1);
}

std::optional<std::uint64_t> TagOrder::Series::find_passed_tag(const PriorityTags& passing,
                                                               const PriorityTags& passed) const {
  if (passed.has_refused_tag_below(passing.last_tag)) {
    return passed.refused_tags.begin;
  }
  return highest_tag < passing.recovered_tag ? std::optional(highest_tag + 1) : std::nullopt;
}

PassedTags TagOrder::Series::update_passed_tags() {
  const std::optional<std::uint64_t> normal_tag = find_passed_tag(normal, high);
  return {normal_tag, find_passed_tag(high, normal),
          std::exchange(had_normal_tag, normal_tag.has_value())};
}

void TagOrder::add_series(std::size_t end_index, const RecoveredTags& tags) {
  const std::lock_guard lock(mutex_);
  series_.push_back({.end_index = end_index,
                     .highest_tag = tags.find_resume_tag().value_or(0),
                     .normal = {tags.last_normal_tag.value_or(0)},
                     .high = {tags.last_high_tag.value_or(0)},
                     .had_normal_tag = true});
}

Interval TagOrder::get_connection_indexes(std::uint32_t connection_index) {
  const std::lock_guard lock(mutex_);
  const Series* series = &get_series(connection_index);
  return {series == series_.data() ? 0 : std::prev(series)->end_index, series->end_index};
}

void TagOrder::allow_late_tags() {
  const std::lock_guard lock(mutex_);
  unchecked_tag_ = UINT64_MAX;
}

TagOrder::Series& TagOrder::get_series(std::uint32_t connection_index) {
  return *std::ranges::upper_bound(series_, std::size_t{connection_index}, {}, &Series::end_index);
}

void TagOrder::erase_reservation(std::uint32_t connection_index, std::uint64_t tag) {
  std::vector<std::uint64_t>& tags = get_series(connection_index).reserved_tags;
  if (const auto entry = std::ranges::lower_bound(tags, tag);
      entry != tags.end() && *entry == tag) {
    tags.erase(entry);
  }
}

void TagOrder::release_retained_tags(const auto& predicate) {
  for (const RetainedTag& retained : retained_tags_) {
    if (predicate(retained)) {
      erase_reservation(retained.connection_index, retained.tag);
    }
  }
  std::erase_if(retained_tags_, predicate);
}

void TagOrder::add_offered_tag(std::uint64_t tag) {
  if (tag <= unchecked_tag_ || tag == UINT64_MAX) {
    return;
  }
  offered_tags_.insert_value(tag);
  if (offered_tags_.size() > kMaxOfferedRangeCount) {
    unchecked_tag_ = std::next(offered_tags_.begin(), kMaxOfferedRangeCount / 2)->begin - 1;
    offered_tags_.erase({0, unchecked_tag_});
  }
}

Result<bool> TagOrder::reserve_tag(std::uint32_t connection_index, std::uint64_t tag) {
  if (!is_enabled_) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  release_retained_tags(
      [](const RetainedTag& retained) { return retained.thread_id == std::this_thread::get_id(); });
  Series& series = get_series(connection_index);
  if (tag > series.highest_tag) {
    add_offered_tag(tag);
    series.reserved_tags.insert(std::ranges::upper_bound(series.reserved_tags, tag), tag);
    return true;
  }
  if (series.normal.is_refused(tag) || series.high.is_refused(tag)) {
    add_offered_tag(tag);
  }
  if (tag == series.highest_tag || tag <= unchecked_tag_ || offered_tags_.contains(tag)) {
    return false;
  }
  return Error{ErrorCode::invalid_argument,
               fmt::format("tag is {}, which was never sent, but tag {} has been accepted, so a "
                           "restart after last_stored_tag could skip it; assign each tag and send "
                           "it under one lock, or set increasing_tags to false",
                           tag, series.highest_tag)};
}

bool TagOrder::release_tag(std::uint32_t connection_index, std::uint64_t tag) {
  const std::lock_guard lock(mutex_);
  erase_reservation(connection_index, tag);
  // A wake without a change would make two calls that repeat `try_send` wake each other forever.
  const Series& series = get_series(connection_index);
  return has_blocked_call_ && tag > series.highest_tag && tag < series.find_lowest_tag();
}

void TagOrder::retain_tag(std::uint32_t connection_index, std::uint64_t tag, Instant expiry_time) {
  const std::lock_guard lock(mutex_);
  retained_tags_.push_back({connection_index, tag, expiry_time});
}

Instant TagOrder::release_expired_tags(Instant now) {
  const std::lock_guard lock(mutex_);
  release_retained_tags([now](const RetainedTag& retained) { return retained.expiry_time <= now; });
  return retained_tags_.empty()
             ? kNever
             : std::ranges::min(retained_tags_, {}, &RetainedTag::expiry_time).expiry_time;
}

std::optional<std::uint64_t> TagOrder::find_blocking_tag(std::uint32_t connection_index,
                                                         std::uint64_t tag) {
  if (!is_enabled_) {
    return std::nullopt;
  }
  const std::lock_guard lock(mutex_);
  const std::uint64_t lowest_tag = get_series(connection_index).find_lowest_tag();
  if (lowest_tag >= tag) {
    return std::nullopt;
  }
  has_blocked_call_ = true;
  return lowest_tag;
}

bool TagOrder::take_blocked_flag() {
  if (!is_enabled_) {
    return false;
  }
  const std::lock_guard lock(mutex_);
  return std::exchange(has_blocked_call_, false);
}

void TagOrder::mark_refused(std::uint32_t connection_index, std::uint64_t tag, Priority priority) {
  if (!is_enabled_) {
    return;
  }
  const std::lock_guard lock(mutex_);
  Series& series = get_series(connection_index);
  if (PriorityTags& tags = series.get_tags(priority);
      tag > series.highest_tag || tags.is_refused(tag)) {
    tags.add_failed_tag(tag);
  }
}

PassedTags TagOrder::mark_withdrawn(std::uint32_t connection_index, std::uint64_t tag,
                                    Priority priority) {
  if (!is_enabled_) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  Series& series = get_series(connection_index);
  series.get_tags(priority).add_failed_tag(tag);
  return series.update_passed_tags();
}

PassedTags TagOrder::accept_tag(std::uint32_t connection_index, std::uint64_t tag,
                                Priority priority) {
  if (!is_enabled_) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  Series& series = get_series(connection_index);
  PriorityTags& own = series.get_tags(priority);
  PriorityTags& other = priority == Priority::high ? series.normal : series.high;
  // Each priority comes in order, so the application has repeated or dropped the lower tags.
  for (PriorityTags* tags : {&own, &other}) {
    Interval& refused = tags->refused_tags;
    if (tag == refused.begin || (tag > refused.begin && tags == &own)) {
      refused = tag < refused.end ? Interval{tag + 1, refused.end} : Interval();
    }
  }
  // High messages may be rare, so the gaps of a series must not wait for the next one. Once no call
  // is left to repeat, a new tag shows that the application holds no more of them.
  if (tag > series.highest_tag && series.high.failed_end <= series.high.refused_tags.begin) {
    series.high.refused_tags = {};
  }
  own.last_tag = std::max(own.last_tag, tag);
  if (other.has_refused_tag_below(tag) && tag - 1 > series.highest_tag) {
    other.add_refused_tag(tag - 1);
  }
  series.highest_tag = std::max(series.highest_tag, tag);
  return series.update_passed_tags();
}

void TagOrder::forget_unstored_tags(std::uint64_t stored_tag) {
  const std::lock_guard lock(mutex_);
  for (Series& series : series_) {
    // An unstored message that has passed a refused one may yet be stored.
    if (!series.normal.has_refused_tag_below(series.high.last_tag) &&
        !series.high.has_refused_tag_below(series.normal.last_tag)) {
      series.highest_tag = std::min(series.highest_tag, std::max(stored_tag, recovered_tag_));
    }
  }
}

}  // namespace pullwire
