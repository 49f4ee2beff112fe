// The whole C++ API.
#pragma once

#include "pullwire/receiver.hpp"
#include "pullwire/sender.hpp"
