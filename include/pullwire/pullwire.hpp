// The whole C++ API.
#pragma once

#include "pullwire/group.hpp"
#include "pullwire/receiver.hpp"
#include "pullwire/sender.hpp"
