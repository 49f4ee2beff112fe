// messages.csv and timeline.csv.
#pragma once

#include <ostream>
#include <span>

#include "lab/check/checker.hpp"

namespace pullwire::lab {

void write_messages_csv(std::ostream& output, const Scenario& scenario,
                        std::span<const MessageRow> messages);
void write_timeline_csv(std::ostream& output, std::span<const TimelineSample> timeline);

}  // namespace pullwire::lab
