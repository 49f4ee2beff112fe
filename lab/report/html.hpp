// report.html: one page with no script and no external resource.
#pragma once

#include <string>

#include "lab/report/summary.hpp"

namespace pullwire::lab {

std::string render_html_report(const SummaryInput& input, const Json& summary);

}  // namespace pullwire::lab
