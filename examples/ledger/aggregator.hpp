// An aggregator that stores each batch exactly once, in PostgreSQL or in SQLite.
#pragma once

#include <pullwire/consumer.hpp>

using ConsumerFactory = pullwire::Result<pullwire::Consumer> (*)(const char* database,
                                                                 pullwire::ConsumerOptions options);

/// Runs until SIGINT or SIGTERM, and returns the exit status.
int run_aggregator(std::span<char*> arguments, ConsumerFactory open_consumer);
