// Where `receive` puts complete files.
#pragma once

#include <atomic>

#include "receive/partial_files.hpp"

namespace pullwire::tool {

/// A file whose last part has arrived.
struct IncomingFile {
  const UniqueDescriptor& root;
  const PartialFiles& partial_files;
  const Message& message;
  const IncomingPart& part;
  /// Whether it may have been handed over before.
  bool is_repeat;
  /// `take_file` and `has_file` may set it.
  std::string& reply;
  /// Whether another run of `send` still needs the partial file.
  bool is_shared;
};

/// Called from several threads, but from one at a time for each sender name. The methods throw
/// Rejection if a file can never be taken, and std::runtime_error if it must be tried again.
class Sink {
 public:
  virtual ~Sink() = default;

  /// Whether `take_file` keeps the partial file itself. That is then synced first, and several
  /// files share their syncs. Otherwise each file is settled before the next is taken.
  virtual bool stores_files() const = 0;
  /// Takes the partial file, whose digest has been verified.
  virtual void take_file(const IncomingFile& file) = 0;
  /// Called instead if the partial file is gone. Returns whether the sink has this file already.
  virtual bool has_file(const IncomingFile& /*file*/) { return false; }
  /// Returns whether the file's directory has the entry `part.probe_name`.
  virtual bool has_probe_entry(const IncomingFile& /*file*/) { return false; }
  /// Whether `take_file` may be waiting for the reader of standard output.
  virtual bool is_output_full() const { return false; }
  /// Makes the taking of `files`, which are of one sender, durable.
  virtual void sync_files(const std::vector<IncomingFile>& /*files*/) {}
};

/// Stores each file as <root>/<sender name>/<file name>. `overwrites` must outlive the sink.
std::unique_ptr<Sink> create_directory_sink(const std::atomic<bool>& overwrites);

/// Runs `arguments`, without a shell, with each file as its standard input.
std::unique_ptr<Sink> create_program_sink(std::vector<std::string> arguments, bool sends_replies,
                                          const Output& output);

/// Runs `step`, and turns an error that the file's name or size causes into a Rejection.
void reject_permanent_errors(const std::function<void()>& step);

}  // namespace pullwire::tool
