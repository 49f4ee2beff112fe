#include "lab/sim/disk_models.hpp"

#include <algorithm>

namespace pullwire::sim {
namespace {

/// A stream id has its start time with this precision, and none before 1970.
constexpr Duration kStartTimeResolution = 10ms;

bool is_listed(std::span<const StreamRange> listed_streams, const StreamId& id) {
  return std::ranges::count(listed_streams, id, &StreamRange::stream_id) != 0;
}

}  // namespace

void NameModel::record_attach(std::span<const StreamRange> listed_streams,
                              const StreamOrigins& origins, Duration time, std::size_t kept_count) {
  for (const StreamRange& listed : listed_streams) {
    StreamUse& use =
        streams
            .try_emplace(listed.stream_id,
                         StreamUse{.first_attach_time = time,
                                   .min_detach_time = origins.at(listed.stream_id).start_time,
                                   .entry_time = time})
            .first->second;
    use.max_detach_time = time;
    if (std::exchange(use.is_evictable, false)) {
      use.entry_time = time;
      use.has_verdict = false;
    }
  }
  if (streams.size() <= kept_count + 1) {
    return;
  }
  std::vector<Duration> times;
  for (const auto& [id, use] : streams) {
    times.push_back(use.max_detach_time);
  }
  const auto newest_evictable = times.begin() + static_cast<std::ptrdiff_t>(kept_count + 1);
  std::ranges::nth_element(times, newest_evictable, std::greater());
  for (auto& [id, use] : streams) {
    use.is_evictable = use.min_detach_time <= *newest_evictable;
    use.was_evictable |= use.is_evictable;
  }
}

void NameModel::record_use(std::span<const StreamRange> listed_streams, Duration min_detach_time,
                           Duration max_detach_time) {
  for (const StreamRange& listed : listed_streams) {
    StreamUse& use = streams.at(listed.stream_id);
    use.min_detach_time = std::max(use.min_detach_time, min_detach_time);
    use.max_detach_time = std::max(use.max_detach_time, max_detach_time);
  }
}

void NameModel::record_session(std::span<const StreamRange> listed_streams, Duration time) {
  const auto session =
      std::make_shared<Session>(Session{time, {listed_streams.begin(), listed_streams.end()}});
  for (const StreamRange& listed : listed_streams) {
    if (StreamUse& use = streams.at(listed.stream_id); !use.has_verdict) {
      use.early_sessions.push_back(session);
    }
  }
}

Duration NameModel::get_first_session_time(const StreamId& stream_id) const {
  const auto use = streams.find(stream_id);
  return use == streams.end() || use->second.early_sessions.empty()
             ? Duration::max()
             : use->second.early_sessions.front()->start_time;
}

bool NameModel::can_detect_absence(std::span<const StreamRange> listed_streams,
                                   const MessageId& id) const {
  if (is_listed(listed_streams, id.stream_id)) {
    return true;
  }
  bool has_listed_verdict = false;
  for (const StreamRange& listed : listed_streams) {
    if (const auto use = streams.find(listed.stream_id); use != streams.end()) {
      // Such a session has had its own report, and has made the outbox the more recent of the two.
      const auto has_passed_stream = [&](const std::shared_ptr<const Session>& session) {
        const std::span later_streams(
            std::ranges::find(session->streams, listed.stream_id, &StreamRange::stream_id),
            session->streams.end());
        return session->start_time > streams.at(id.stream_id).first_attach_time &&
               !is_listed(later_streams, id.stream_id);
      };
      if (std::ranges::any_of(use->second.early_sessions, has_passed_stream)) {
        return false;
      }
      has_listed_verdict |= use->second.has_verdict;
    }
  }
  // Otherwise lower sequences look like those of finished streams that the outbox no longer lists.
  return has_listed_verdict || id.sequence >= listed_streams.front().sequences.begin;
}

std::vector<StreamId> NameModel::list_later_streams(
    std::span<const StreamRange> listed_streams) const {
  Duration first_time = Duration::max();
  for (const StreamRange& listed : listed_streams) {
    if (const auto use = streams.find(listed.stream_id); use != streams.end()) {
      first_time = std::min(first_time, use->second.first_attach_time);
    }
  }
  std::vector<StreamId> ids;
  for (const auto& [id, use] : streams) {
    if (use.entry_time > first_time && !is_listed(listed_streams, id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool NameModel::has_evicted_later_clock(const StreamId& stream_id,
                                        const StreamOrigins& origins) const {
  const StreamOrigin& origin = origins.at(stream_id);
  return std::ranges::any_of(streams, [&](const auto& entry) {
    const StreamOrigin& other = origins.at(entry.first);
    return entry.second.was_evictable && other.start_time <= origin.start_time &&
           std::max(other.wall_time, WallTime()) + kStartTimeResolution > origin.wall_time;
  });
}

bool NameModel::may_have_evicted(const StreamId& stream_id, const StreamOrigins& origins,
                                 std::size_t kept_count) const {
  const auto own = streams.find(stream_id);
  const Duration since =
      own == streams.end() ? origins.at(stream_id).start_time : own->second.min_detach_time;
  const auto is_later = [&](const auto& other) {
    return other.first != stream_id && other.second.max_detach_time >= since;
  };
  return static_cast<std::size_t>(std::ranges::count_if(streams, is_later)) > kept_count;
}

}  // namespace pullwire::sim
