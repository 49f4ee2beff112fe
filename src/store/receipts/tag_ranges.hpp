// The tags that may have been handed over, by which a receiver flags resubmissions.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/interval_set.hpp"
#include "pullwire/types.hpp"

namespace pullwire {

/// Both bounds are inclusive.
struct TagRange {
  void widen(const TagRange& other) {
    min_tag = std::min(min_tag, other.min_tag);
    max_tag = std::max(max_tag, other.max_tag);
  }

  StreamId stream_id;
  std::uint64_t min_tag = 0;
  std::uint64_t max_tag = 0;
};

/// Tags that an owner may hand over without a further write. Only that owner knows which of them it
/// has not used.
struct TagReservation {
  UniqueId owner_token;
  TagRange range;
};

/// A stream whose every effect commits with its receipt. Its stream row therefore has its highest
/// tag, and the tag row only its lowest. See OpenStreams.
struct OpenStream {
  std::string outbox_name;
  StreamId stream_id;
};

/// Has one range for each of the latest streams. A range with an id of zeros covers all others.
struct TagRow {
  /// Widens the stream's range to include `range`.
  void add_range(TagRange range);
  /// Replaces the reservation of `owner_token` with `range`, or removes it.
  void set_reservation(const UniqueId& owner_token, const std::optional<TagRange>& range);
  /// Removes `open_stream`, and widens its range to `max_tag`.
  void close_stream(std::optional<std::uint64_t> max_tag);

  std::optional<TagRange> find_range(const StreamId& stream_id) const;
  /// Returns `ranges`, and those of `reservations`.
  std::vector<TagRange> list_ranges() const;
  std::optional<std::uint64_t> find_max_tag() const;
  /// Returns whether `tag` is in a range of the stream or in a merged one, or the stream is open.
  bool covers_tag(const StreamId& stream_id, std::uint64_t tag) const;

  /// In both, the most recently added one is the last.
  std::vector<TagRange> ranges;
  std::vector<TagReservation> reservations;
  std::optional<OpenStream> open_stream;
};

/// The tags of all streams but one. It only grows, so rows may be added in any order.
class ForeignTags {
 public:
  void add_row(const TagRow& row, const StreamId& own_stream_id);
  bool contains(std::uint64_t tag) const { return tags_.contains(clamp_tag(tag)); }

 private:
  /// The end of an interval cannot be above UINT64_MAX.
  static std::uint64_t clamp_tag(std::uint64_t tag) { return std::min(tag, UINT64_MAX - 1); }

  IntervalSet tags_;
};

}  // namespace pullwire
