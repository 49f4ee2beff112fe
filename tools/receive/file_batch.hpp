// Takes messages through the steps that both sinks need: assemble, verify, sync, record, settle.
#pragma once

#include <deque>

#include "receive/file_history.hpp"
#include "receive/partial_file_writers.hpp"
#include "receive/sender_clocks.hpp"
#include "receive/sinks.hpp"
#include "receive/storage_monitor.hpp"

namespace pullwire::tool {

struct BatchContext {
  /// Opened for each batch, so that it may be replaced.
  std::filesystem::path root;
  FileHistory& history;
  PartialFileWriters& writers;
  SenderClocks& clocks;
  StorageMonitor& storage;
  Sink& sink;
  /// Bounds the descriptors that one batch holds.
  std::size_t max_message_count;
  const Output& output;
};

/// Whether `message` has not expired, and its sender is still authorized.
bool may_take_message(const Message& message);

/// Settles and removes messages from the front of `messages`, which are from one sender: at least
/// one, unless the first may not be taken. Throws std::runtime_error if the first that is left has
/// failed.
void take_batch(const BatchContext& context, std::deque<Message>& messages);

}  // namespace pullwire::tool
