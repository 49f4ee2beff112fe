#include "store/pending_marks.hpp"

namespace pullwire {
namespace {

constexpr std::size_t kMaxMarkCount = 8;
constexpr std::size_t kMaxRangeCount = 16;

}  // namespace

void add_pending_mark(std::vector<PendingMark>& marks, PendingMark mark) {
  if (mark.sequences.size() > kMaxRangeCount) {
    mark.sequences.erase({mark.sequences.begin()[kMaxRangeCount].begin, UINT64_MAX});
  }
  if (marks.size() == kMaxMarkCount) {
    // Repeated attaches with the same pending messages displace no mark. A restore could bring that
    // one back, for an outbox that has never had its id.
    if (mark.sequences.subtract(marks.back().sequences).empty()) {
      return;
    }
    marks.erase(marks.begin());
  }
  marks.push_back(std::move(mark));
}

IntervalSet take_replaced_sequences(std::vector<PendingMark>& marks, const IntervalSet& confirmed,
                                    const std::set<std::uint32_t>& known_ids) {
  IntervalSet intact = confirmed;
  for (const PendingMark& mark : marks) {
    if (!known_ids.contains(mark.id)) {
      intact = intact.subtract(mark.sequences);
    }
  }
  IntervalSet replaced = confirmed.subtract(intact);
  for (PendingMark& mark : marks) {
    mark.sequences = mark.sequences.subtract(replaced);
  }
  std::erase_if(marks, [](const PendingMark& mark) { return mark.sequences.empty(); });
  return replaced;
}

}  // namespace pullwire
