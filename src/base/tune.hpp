// Overrides of tuning constants from the environment, for parameter sweeps.
#pragma once

#include <cstdlib>

#define TUNE(name, default_value)                               \
  ([] {                                                         \
    static const double value = [] {                            \
      const char* text = std::getenv("PW_" #name);              \
      return text != nullptr ? std::atof(text) : default_value; \
    }();                                                        \
    return value;                                               \
  }())
