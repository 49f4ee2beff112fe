// Where `receive` puts messages.
#pragma once

#include <deque>
#include <filesystem>

#include "common/output.hpp"
#include "pullwire/receiver.hpp"

namespace pullwire::tool {

/// Called from several threads, but from one at a time for each sender name.
class Sink {
 public:
  virtual ~Sink() = default;
  /// Settles and removes at least one message from the front of `messages`, which are from one
  /// sender. If it throws std::runtime_error, it is called again later with those that are left.
  virtual void take_messages(std::deque<Message>& messages) = 0;
};

/// Stores each file as `directory`/<sender name>/<file name>. A message is consumed after its
/// data, and with the last part the file's name, are synced.
std::unique_ptr<Sink> create_directory_sink(const std::filesystem::path& directory, bool overwrites,
                                            const Output& output);

/// Runs `arguments`, without a shell, with each complete file as its standard input.
/// `spool_directory` holds the files that span several messages.
std::unique_ptr<Sink> create_program_sink(std::vector<std::string> arguments,
                                          const std::filesystem::path& spool_directory,
                                          const Output& output);

}  // namespace pullwire::tool
