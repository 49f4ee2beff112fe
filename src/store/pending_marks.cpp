#include "store/pending_marks.hpp"

#include <algorithm>

namespace pullwire {
namespace {

constexpr std::size_t kMaxMarkCount = 8;

void remove_sequences(std::vector<PendingMark>& marks, const IntervalSet& sequences) {
  for (PendingMark& mark : marks) {
    mark.sequences = mark.sequences.subtract(sequences);
    truncate_mark(mark);
  }
  std::erase_if(marks, [](const PendingMark& mark) { return mark.sequences.empty(); });
}

}  // namespace

void truncate_mark(PendingMark& mark) {
  if (mark.sequences.size() > kMaxMarkRangeCount) {
    mark.sequences.erase({0, std::prev(mark.sequences.end(), kMaxMarkRangeCount)->begin});
  }
}

void add_pending_mark(std::vector<PendingMark>& marks, PendingMark mark) {
  truncate_mark(mark);
  // So attaches without a verdict between them displace no mark. A restore could bring that one
  // back, for an outbox that has never had its id.
  remove_sequences(marks, mark.sequences);
  if (marks.size() == kMaxMarkCount) {
    marks.erase(marks.begin());
  }
  marks.push_back(std::move(mark));
}

IntervalSet take_replaced_sequences(std::vector<PendingMark>& marks, const IntervalSet& confirmed,
                                    const AttachRequest& request) {
  if (!request.mark_ids) {
    return {};
  }
  // Had the store ever had the outbox's latest mark, no earlier one would have its sequences.
  const std::optional<PendingMark>& latest = request.latest_mark;
  const bool lacks_latest = latest && std::ranges::count(marks, latest->id, &PendingMark::id) == 0;
  IntervalSet intact = confirmed;
  for (const PendingMark& mark : marks) {
    if (!request.mark_ids->contains(mark.id)) {
      intact = intact.subtract(mark.sequences);
    } else if (lacks_latest) {
      intact = intact.subtract(mark.sequences.subtract(mark.sequences.subtract(latest->sequences)));
    }
  }
  IntervalSet replaced = confirmed.subtract(intact);
  remove_sequences(marks, replaced);
  return replaced;
}

}  // namespace pullwire
