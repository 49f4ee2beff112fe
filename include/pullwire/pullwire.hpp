// The whole C++ API.
#pragma once

#include "pullwire/fleet.hpp"
#include "pullwire/group.hpp"
#include "pullwire/receiver.hpp"
#include "pullwire/sender.hpp"
