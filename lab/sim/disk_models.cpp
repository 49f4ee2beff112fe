#include "lab/sim/disk_models.hpp"

#include <algorithm>
#include <ranges>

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
  attach_time = time;
  // A stream ranks no later than its successors.
  Duration first_time = time;
  for (const StreamRange& listed : std::views::reverse(listed_streams)) {
    const StreamUse new_use{.first_attach_time = first_time,
                            .min_detach_time = origins.at(listed.stream_id).start_time,
                            .entry_time = time};
    StreamUse& use = streams.try_emplace(listed.stream_id, new_use).first->second;
    first_time = std::min(first_time, use.first_attach_time);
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

void NameModel::record_use(std::span<const StreamRange> listed_streams, Duration packet_time,
                           Duration max_detach_time) {
  for (const StreamRange& listed : listed_streams) {
    StreamUse& use = streams.at(listed.stream_id);
    use.max_detach_time = std::max(use.max_detach_time, max_detach_time);
    // A receiver orders the streams of a name only when one of them is attached.
    if (packet_time >= attach_time) {
      use.min_detach_time = attach_time;
      use.has_had_packet = true;
      use.is_suspect &= &listed != &listed_streams.back();
    }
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

bool NameModel::can_detect_absence(std::span<const StreamRange> listed_streams, const MessageId& id,
                                   const StreamOrigins& origins) const {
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
      has_listed_verdict |= use->second.has_verdict && !use->second.is_evictable;
    }
  }
  // Otherwise lower sequences and earlier start times look like those of finished streams that the
  // outbox no longer lists.
  const StreamRange& first = listed_streams.front();
  return has_listed_verdict || id.sequence >= first.sequences.begin ||
         origins.at(id.stream_id).wall_time >=
             std::max(origins.at(first.stream_id).wall_time, WallTime(kStartTimeResolution)) +
                 kStartTimeResolution;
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

bool NameModel::is_suspect(const StreamId& stream_id, const StreamOrigins& origins,
                           std::size_t kept_count) const {
  const StreamOrigin& origin = origins.at(stream_id);
  const auto found = streams.find(stream_id);
  const StreamUse own =
      found == streams.end() ? StreamUse{.min_detach_time = origin.start_time} : found->second;
  std::size_t later_count = 0;
  bool is_clock_behind = false;
  for (const auto& [id, use] : streams) {
    const StreamOrigin& other = origins.at(id);
    later_count += id != stream_id && use.max_detach_time >= own.min_detach_time ? 1 : 0;
    is_clock_behind |=
        use.was_evictable && other.start_time <= origin.start_time &&
        std::max(other.wall_time, WallTime()) + kStartTimeResolution > origin.wall_time;
  }
  return own.is_suspect || later_count > kept_count || (is_clock_behind && !own.has_had_packet);
}

}  // namespace pullwire::sim
