// The lab starts its processes as the `pullwire` command does.
#pragma once

#include "tools/process/child_process.hpp"

namespace pullwire::lab {

using tool::ChildProcess;
using tool::list_children;
using tool::ProcessEnvironment;

}  // namespace pullwire::lab
